#include "sim/feed_oracle.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "catalog/version.h"
#include "sim/transaction_oracle.h"

namespace deed::sim {

void FeedOracle::ApplyChange(const pb::Change& change, int64_t time_ns) {
  for (const pb::Part& part : change.removed()) {
    open_effects_[change.namespace_name()].removed[part.name()] = FormatVersion(part.version());
  }
  for (const pb::Part& part : change.added()) {
    open_effects_[change.namespace_name()].added[part.name()] = FormatVersion(part.version());
  }
  if (!change.has_receipt()) {
    return;
  }
  const OperationId id = GetCanonicalId({CopyBytes<16>(change.receipt().operation_id())});
  for (auto& [namespace_name, effect] : std::exchange(open_effects_, {})) {
    VersionMap changed = effect.added;
    changed.insert(effect.removed.begin(), effect.removed.end());
    for (const std::string& name : std::views::keys(changed)) {
      const auto [writer, is_first] = last_writers_.try_emplace({namespace_name, name});
      if (!is_first) {
        effect.previous_writers[name] = writer->second;
      }
      writer->second = {id, time_ns};
    }
    effects_[{namespace_name, id}] = std::move(effect);
  }
}

void FeedOracle::ApplyShardChange(const pb::Change& change) {
  if (change.last_index() > 0) {
    change_times_ms_[change.namespace_name()].emplace(change.last_index(), change.time_ms());
  }
}

const FeedOracle::Effect* FeedOracle::FindEffect(const std::string& namespace_name,
                                                 const OperationId& id) const {
  const auto entry = effects_.find({namespace_name, GetCanonicalId(id)});
  return entry == effects_.end() ? nullptr : &entry->second;
}

std::optional<uint64_t> FeedOracle::FindMinTimeMs(const std::string& shard_name,
                                                  uint64_t index) const {
  const auto shard = change_times_ms_.find(shard_name);
  if (shard == change_times_ms_.end() || shard->second.rbegin()->first <= index) {
    return std::nullopt;
  }
  return std::ranges::min(std::views::values(
      std::ranges::subrange(shard->second.upper_bound(index), shard->second.end())));
}

}  // namespace deed::sim
