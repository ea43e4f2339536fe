#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/catalog_run.h"

namespace deed {

using CatalogRunMessages = google::protobuf::RepeatedPtrField<pb::CatalogRun>;

// At least one run, with disjoint and rising ranges of names.
struct CatalogTier {
  uint64_t GetNumber() const { return runs.front()->tier(); }

  std::vector<CatalogRunPointer> runs = {};
  uint64_t size_bytes = 0;  // Of one copy.
};

// Returns the tiers of `runs`, newest first.
std::vector<CatalogTier> GroupIntoTiers(std::vector<CatalogRunPointer> runs);

// The runs of a shard. A copy takes constant time.
class CatalogRunList {
 public:
  // Fails with kCorrupt, and has no effect, if a removed run is absent or the result is malformed.
  Status ApplyEdit(const CatalogRunMessages& removed, const CatalogRunMessages& added);

  // Newest first. The result is valid until the next edit.
  std::span<const CatalogTier> tiers() const {
    return tiers_ == nullptr ? std::span<const CatalogTier>() : *tiers_;
  }

  std::vector<CatalogRunPointer> GetRuns() const;
  bool empty() const { return tiers_ == nullptr; }

 private:
  std::shared_ptr<const std::vector<CatalogTier>> tiers_;  // Null if there is none.
};

}  // namespace deed
