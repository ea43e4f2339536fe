// Derives the content of each zonal slot from the writes to its four buckets, and checks that it
// never changes (S50). It shares no code with src/zonal.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "sim/store_oracle.h"

namespace deed::sim {

class ZonalOracle {
 public:
  // `store_oracle` sees each zonal slot as one key.
  ZonalOracle(Reporter& reporter, StoreOracle& store_oracle)
      : reporter_(reporter), store_oracle_(store_oracle) {}

  void ObserveStandard(const AppliedChange& change);
  void ObserveZonal(size_t bucket_index, const AppliedChange& change);

  // The bucket has returned empty, so its copies count only for the sets that it joins later.
  void RecordLoss(size_t bucket_index) { joined_directories_.at(bucket_index).clear(); }
  // Returns true if the bucket has the identity of the set whose directory holds `stored_key`
  // (S51).
  bool IsMember(size_t bucket_index, const std::string& stored_key) const;

 private:
  struct Slot {
    std::array<std::optional<AttemptId>, 3> first_copies;
    std::optional<AttemptId> content;
    bool is_collected = false;
  };

  void RecordContent(Slot& slot, const AppliedChange& change);

  Reporter& reporter_;
  StoreOracle& store_oracle_;
  std::map<std::string, Slot> slots_;
  std::array<std::set<std::string>, 3> joined_directories_;
};

}  // namespace deed::sim
