#include "placement/binding_cache.h"

#include <optional>

#include "base/names.h"

namespace deed {
namespace {

constexpr Duration kReadTimeout = 30s;

}  // namespace

Task<Result<BindingRevision>> BindingCache::Read(ShardId shard, TimePoint deadline) {
  const TimePoint start_time = pool_.runtime.GetTime();
  // Only the first read that a call joins can have started before the call.
  for (bool is_read_older = reads_.Find(shard).has_value();; is_read_older = false) {
    if (const auto entry = entries_.find(shard);
        entry != entries_.end() && start_time < entry->second.expiry_time) {
      co_return entry->second.binding;
    }
    const Future<Status> read = reads_.Join(shard, [&] { return ReadFromStore(shard); });
    if (!co_await read.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while reading the binding of {}",
                          QuoteText(shard.namespace_name()));
    }
    if (read.Get().code() != StatusCode::kNotFound) {
      DEED_CO_RETURN_IF_ERROR(read.Get());
    } else if (!is_read_older) {
      co_return BindingRevision();
    }
  }
}

void BindingCache::Add(const ShardId& shard, const BindingRevision& binding) {
  const TimePoint now = pool_.runtime.GetTime();
  if (entries_.size() >= sweep_size_) {
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time < now; });
    sweep_size_ = 2 * entries_.size() + 1;
  }
  if (!binding.exists()) {
    return;
  }
  Entry& entry = entries_[shard];
  entry.expiry_time = now + kMaxAge;
  if (binding.stored.contents.revision() >= entry.binding.stored.contents.revision()) {
    entry.binding = binding;
  }
}

Task<Status> BindingCache::ReadFromStore(ShardId shard) {
  pool_.runtime.Count<"node.binding_lookups">();
  DEED_CO_ASSIGN_OR_RETURN(
      const BindingRevision binding,
      co_await ReadBinding(pool_, shard, pool_.runtime.GetTime() + kReadTimeout));
  Add(shard, binding);
  co_return binding.exists() ? Status() : Status(StatusCode::kNotFound, "");
}

}  // namespace deed
