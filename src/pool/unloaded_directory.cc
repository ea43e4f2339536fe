#include "pool/unloaded_directory.h"

#include <algorithm>
#include <utility>

#include "attempt/replacement.h"
#include "base/names.h"
#include "catalog/view_parts.h"
#include "format/keys.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// Covers the steps of expiry, and the service that a restarted leader needs before it.
constexpr uint64_t kWakeMarginDivisor = 8;

UnloadedEntryMap GetEntryMap(pb::UnloadedDirectory directory) {
  UnloadedEntryMap entries;
  for (UnloadedEntry& entry : *directory.mutable_entries()) {
    std::string name = entry.namespace_name();
    entries.try_emplace(entries.end(), std::move(name), std::move(entry));
  }
  return entries;
}

}  // namespace

uint32_t GetUnloadedDirectoryIndex(const ShardId& shard) {
  return ComputeCrc32c(shard.namespace_name()) % kUnloadedDirectoryCount;
}

std::optional<UnloadedEntry> CreateUnloadedEntry(const ShardId& shard, uint64_t term,
                                                 const NamespaceState& state,
                                                 uint64_t receipt_retention_ms, uint64_t now_ms) {
  const std::optional<uint64_t> newest_ms = state.receipts().FindNewestTimeMs();
  if (!newest_ms && state.parts().empty() && state.part_table().runs().empty()) {
    return std::nullopt;
  }
  UnloadedEntry entry;
  entry.set_namespace_name(shard.namespace_name());
  entry.set_term(term);
  if (newest_ms) {  // An id that is ahead of the clock does not delay the others (S33).
    entry.set_wake_time_ms(std::max(std::min(*newest_ms, now_ms) + receipt_retention_ms, now_ms) +
                           receipt_retention_ms / kWakeMarginDivisor);
  }
  VisitViews(state.part_table(), [&](const PartPointer& /*part*/, const pb::View& view) {
    const uint64_t time_ms = view.time_ms() + view.lease_ms();
    entry.set_wake_time_ms(entry.wake_time_ms() == 0 ? time_ms
                                                     : std::min(entry.wake_time_ms(), time_ms));
  });
  if (const uint64_t expiry_time_ms = state.GetMinExpiryTimeMs();
      expiry_time_ms != UINT64_MAX && !IsInternalNamespace(shard.namespace_name())) {
    const uint64_t time_ms =
        state.expiry_index().pending_entries().empty()
            ? std::max(now_ms, GetExpiryWakeTimeMs(expiry_time_ms, receipt_retention_ms))
            : now_ms;
    entry.set_wake_time_ms(entry.wake_time_ms() == 0 ? time_ms
                                                     : std::min(entry.wake_time_ms(), time_ms));
  }
  entry.set_has_retained_parts(HasRetainedContent(state.part_table()));
  return entry;
}

Task<Result<UnloadedEntryMap>> ReadUnloadedDirectory(PoolAccess& pool, uint32_t directory_index,
                                                     TimePoint deadline) {
  auto directory = co_await FindRegister<pb::UnloadedDirectory>(
      pool, GetUnloadedDirectoryKey(directory_index), deadline);
  DEED_CO_RETURN_IF_ERROR(IsDamage(directory.code()) ? pool.guard->status() : directory.status());
  co_return directory.ok() ? GetEntryMap(std::move(directory->value)) : UnloadedEntryMap();
}

Task<Status> UpdateUnloadedDirectory(PoolAccess& pool, uint32_t directory_index,
                                     std::function<bool(UnloadedEntryMap&)> edit,
                                     TimePoint deadline) {
  const auto edit_message = [&](pb::UnloadedDirectory& directory) {
    UnloadedEntryMap entries = GetEntryMap(std::exchange(directory, {}));
    const bool is_changed = edit(entries);
    for (auto& [name, entry] : entries) {
      *directory.add_entries() = std::move(entry);
    }
    return is_changed;
  };
  const std::string key = GetUnloadedDirectoryKey(directory_index);
  auto base = co_await FindRegister<pb::UnloadedDirectory>(pool, key, deadline);
  if (base.code() == StatusCode::kCorrupt) {
    co_return co_await RepairRegister<pb::UnloadedDirectory>(pool, key, edit_message, deadline);
  }
  DEED_CO_RETURN_IF_ERROR(base.status());
  const Status status = (co_await UpdateRegister<pb::UnloadedDirectory>(pool, key, edit_message,
                                                                        deadline, *std::move(base)))
                            .status();
  // The object is still missing after an unresolved creation.
  co_return status.code() == StatusCode::kCorrupt&& pool.guard->status().ok()
      ? Status(StatusCode::kUnavailable, status.message())
      : status;
}

}  // namespace deed
