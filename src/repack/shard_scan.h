// Scans of all parts of a shard at its leader, in bounded memory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <vector>

#include "leader/log_session.h"

namespace deed {

// Returns the size of one copy of all runs of `table`.
uint64_t GetRunBytes(const PartTable& table);

// Visits the bound, retained and staged parts in name order. Each part that stays throughout is
// visited once; one that is added or removed meanwhile may be visited or not.
Task<Status> ScanLedParts(CatalogReader& reader, const ShardLeader& shard,
                          CatalogReader::BatchVisitor visit);

struct UsedRange {
  std::string object_id;
  uint64_t object_size = 0;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
};

// Returns the ranges of packs and packed blobs that the files of `part` use. Thread-safe.
std::vector<UsedRange> ListUsedRanges(const SerializedPart& part);

// Finds the objects that parts use without filling them, in bounded memory. If the ranges do not
// fit, it keeps only a checksum of each object's ranges, and forgets the objects that they fill. A
// second scan then measures the others. If those do not fit either, it covers only a range of the
// hashes of their ids.
class CoverageMap {
 public:
  static constexpr uint64_t kHashCount = uint64_t{1} << 32;

  CoverageMap(uint64_t first_hash, size_t max_range_count)
      : first_hash_(first_hash), max_range_count_(max_range_count) {}

  void AddRange(const UsedRange& range);

  // Ends a scan. Returns true if the caller must add all ranges once more.
  bool StartNextScan();

  // Returns true if the ranges of a covered object are less than `min_fraction` of it.
  bool IsSparse(std::string_view object_id, double min_fraction) const;
  bool HasSparseObject(double min_fraction) const;

  uint64_t end_hash() const { return end_hash_; }

 private:
  enum class Mode { kAllRanges, kChecksums, kRangesOfKnownObjects };

  struct Coverage {
    bool IsFilled() const;
    bool IsSparse(double min_fraction) const;

    uint64_t object_size = 0;
    uint64_t checksum = 0;
    absl::InlinedVector<std::pair<uint64_t, uint64_t>, 1> ranges;  // Sorted, and not adjacent.
  };

  void MergeRange(const UsedRange& range, Coverage& coverage);
  void ReduceMemory();

  Mode mode_ = Mode::kAllRanges;
  const uint64_t first_hash_;
  const size_t max_range_count_;
  uint64_t end_hash_ = kHashCount;
  size_t range_count_ = 0;
  absl::flat_hash_map<std::string, Coverage> objects_;
};

}  // namespace deed
