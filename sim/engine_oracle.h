#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deed/transaction.h"
#include "sim/reporter.h"

namespace deed::sim {

// Checks the answers about one table whose delimiter is "/". Its properties change one at a time,
// so their states are numbered. No part name is bound twice.
class EngineOracle {
 public:
  struct State {
    std::optional<NamespaceProperties> properties;  // Unset if the table is deleted.
    std::string version = {};                       // Empty until the change is acknowledged.
  };

  // What was proven when a call started.
  struct Start {
    TimePoint time;
    size_t state_index = 0;
    size_t listing_count = 0;
    std::map<std::string, uint64_t> max_sequences;  // By shard key.
  };

  EngineOracle(Reporter& reporter, const Scheduler& scheduler)
      : reporter_(reporter), scheduler_(scheduler) {}

  Start StartCall() const;
  const std::vector<State>& states() const { return states_; }

  void StartChange(std::optional<NamespaceProperties> properties);
  void ConfirmChange(std::string version);

  void StartWrite(const std::vector<Mutation>& mutations);
  // `required_index` is the state whose version the transaction requires.
  void CheckWrite(const Start& start, const std::vector<Mutation>& mutations,
                  std::optional<size_t> required_index, const Outcome& outcome);
  void CheckProperties(const Start& start, const std::optional<VersionedProperties>& read);
  void CheckNamespaceListing(const Start& start, bool is_listed);
  void CheckParts(const Start& start, const std::vector<PartInfo>& parts);

 private:
  // The bounds of the period in which a name is bound.
  struct Lifetime {
    TimePoint bound_time = kNoDeadline;        // It has been bound by then.
    TimePoint min_removal_time = kNoDeadline;  // Except by a deletion.
    TimePoint absent_time = kNoDeadline;       // It is absent from then on.
    size_t min_state_index = 0;
    size_t max_state_index = SIZE_MAX;
    uint64_t sequence = 0;
  };

  bool HasStateSince(size_t first_index, bool is_deleted, size_t end_index = SIZE_MAX) const;
  void CheckSequences(const Start& start, const std::vector<PartInfo>& parts);

  Reporter& reporter_;
  const Scheduler& scheduler_;
  std::vector<State> states_;
  size_t confirmed_index_ = 0;
  std::map<std::string, uint64_t> max_sequences_;
  std::map<std::string, Lifetime> lifetimes_;                        // By name.
  std::vector<std::map<std::string, std::set<uint64_t>>> listings_;  // The sequences, by shard key.
};

}  // namespace deed::sim
