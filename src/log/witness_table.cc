#include "log/witness_table.h"

#include <algorithm>

namespace deed {

pb::WitnessState WitnessTable::ExecuteCall(const pb::WitnessCall& call) {
  if (call.kind() != pb::WitnessCall::CHECK) {
    entries_.erase(call.log_id());
  }
  if (call.kind() == pb::WitnessCall::CREATE) {
    const uint64_t token = create_token_();
    if (entries_.size() >= kMaxEntryCount) {  // Evicts a random entry.
      const auto victim = entries_.lower_bound(token);
      entries_.erase(victim == entries_.end() ? entries_.begin() : victim);
    }
    entries_[call.log_id()].set_token(token);
  }
  const auto entry = entries_.find(call.log_id());
  if (entry == entries_.end()) {
    return {};
  }
  pb::WitnessState& state = entry->second;
  state.set_checkpoint_number(std::max(state.checkpoint_number(), call.checkpoint_number()));
  state.set_min_epoch(std::max(state.min_epoch(), call.min_epoch()));
  return state;
}

}  // namespace deed
