// The runs that hold the parts of a shard in the store, and their entries. See
// journal/catalog-runs.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog_options.h"
#include "format/serialized_part.h"
#include "sorted/sorted_run_builder.h"

namespace deed {

using CatalogRunPointer = std::shared_ptr<const pb::CatalogRun>;

// The sections of a run. The first two have the same entries, by part name.
inline constexpr size_t kContentSection = 0;
inline constexpr size_t kListingSection = 1;    // Its parts have no files and no spans.
inline constexpr size_t kOperationSection = 2;  // One entry: a filter of the operation ids.

// Describes a removed part that an older run still has.
struct Shadow {
  static Shadow Describe(const SerializedPart& part);
  static Shadow Describe(const pb::Part& part);
  static Shadow Decode(const pb::Shadow& message) {
    return {message.content_bytes(), message.bound_index()};
  }
  pb::Shadow Encode(std::string_view name) const;

  uint64_t content_bytes = 0;
  uint64_t bound_index = 0;
};

// What a tier, or the memory, states about one name. It has a part, a shadow or both.
struct CatalogEntry {
  std::string name;
  PartPointer part = nullptr;
  std::optional<Shadow> shadow = {};
};

// Sets the part and the shadow of `entry`, which has its name. Returns false if `value` is
// malformed. `buffer` saves allocations.
bool DecodeCatalogValue(const pb::CatalogRun& run, std::string_view value, pb::Part& buffer,
                        CatalogEntry& entry);

// Returns false for a name of `run` that a split has given to another shard (S116).
bool IsInHashRange(const pb::CatalogRun& run, std::string_view name);

// A run has only retained parts, or none.
bool HasRetainedNames(const pb::CatalogRun& run);

// These require a run of a CatalogRunList.
RunRange GetIndexRange(const pb::CatalogRun& run);
std::string GetCopyKey(const pb::CatalogRun& run, int copy_index);

struct BuiltCatalogRun {
  pb::CatalogRun run;  // Without its tier and its copies.
  std::string bytes;
  SortedRunIndexPointer index;
};

// Divides entries with rising names into runs.
class CatalogRunBuilder {
 public:
  explicit CatalogRunBuilder(const CatalogRunOptions& options);

  void AddEntry(const CatalogEntry& entry);

  // Makes the next entry start a run.
  void EndRun();

  std::vector<BuiltCatalogRun> TakeEndedRuns() { return std::exchange(ended_runs_, {}); }
  bool has_ended_runs() const { return !ended_runs_.empty(); }

 private:
  void AddToTotals(const SerializedPart& part);

  const CatalogRunOptions options_;
  SortedRunBuilder builder_;
  pb::CatalogRun run_;
  std::vector<uint64_t> operation_hashes_;
  std::string value_;
  std::vector<BuiltCatalogRun> ended_runs_;
};

}  // namespace deed
