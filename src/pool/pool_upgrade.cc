#include "pool/pool_upgrade.h"

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "base/logging.h"
#include "base/names.h"
#include "format/collector.pb.h"
#include "pool/binding.h"
#include "pool/namespace_listing.h"
#include "pool/old_logs.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 64;

// A process on a copy of the pool has the same secret and may have the same address, but another
// log.
Task<Status> CheckNoOldProcess(PoolAccess& pool, uint32_t member_shard_count,
                               const OldLogQuery& find_old_log, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const MemberMap members,
                           co_await ReadOldMembers(pool, member_shard_count, deadline));
  auto next = members.begin();
  const auto check = [&](size_t /*index*/) -> Task<Status> {
    const auto& [log, member] = *next++;
    if (co_await find_old_log(member.peer_address()) == log) {
      co_return MakeError(
          StatusCode::kMisconfigured,
          "server {} at {} still runs an earlier version; stop all processes of that version first",
          QuoteText(member.server_id()), member.peer_address());
    }
    co_return Status();
  };
  co_return co_await RunInParallel(pool.runtime, members.size(), kMaxRequestsInFlight, check);
}

template <typename Message>
Task<Status> RewriteRegister(PoolAccess& pool, std::string key, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Revision<Message> revision,
                           co_await ReadRegister<Message>(pool, key, deadline));
  if (!revision.stored.contents.pool_id().empty()) {
    co_return Status();
  }
  const auto keep_value = [](Message&) { return true; };
  co_return (co_await UpdateRegister<Message>(pool, key, keep_value, deadline, revision)).status();
}

// A process of an earlier version may be paused or cut off. It can read neither a rewritten
// register nor a corrupt one, so it neither collects nor opens a log.
Task<Status> FenceOldProcesses(PoolAccess& pool, uint32_t member_shard_count, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(IgnoreDamage(
      pool, co_await RewriteRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline)));
  const auto rewrite = [&](size_t index) -> Task<Status> {
    co_return IgnoreDamage(
        pool, co_await RewriteRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline));
  };
  co_return co_await RunInParallel(pool.runtime, member_shard_count, kMaxRequestsInFlight, rewrite);
}

// S72: it replaces no marker, because another process may have finished the upgrade and unloaded
// the shard since any read. `marker` has what the logs show of the shard.
Task<Status> CreateMarker(PoolAccess& pool, ShardId shard, pb::BindingMarker marker,
                          TimePoint deadline) {
  const Result<BindingRevision> binding = co_await ReadBinding(pool, shard, deadline);
  DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool, binding.status()));
  if (binding.ok() && StartsUnloaded(binding->value)) {
    co_return Status();
  }
  marker.set_term(std::max<uint64_t>(1, binding.ok() ? GetOldestTermNumber(binding->value) : 0));
  const std::string key = GetBindingMarkerKey(shard.namespace_name());
  co_return IgnoreDamage(pool, (co_await CreateRegister(pool, key, marker, deadline)).status());
}

// A namespace that only `markers` names has lost its binding, and must not look new (S26).
Task<Status> CreateBindingMarkers(PoolAccess& pool, MarkerMap markers, Duration step_timeout) {
  const auto get_deadline = [&] { return pool.runtime.GetTime() + step_timeout; };
  for (ListOptions options;;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await ListBoundNamespaces(pool, options, get_deadline()));
    for (const std::string& name : page.namespace_names) {
      markers.try_emplace(name);
    }
    if (!page.is_truncated) {
      break;
    }
    options.start_after = page.namespace_names.back();
  }
  auto next = markers.begin();
  const auto create = [&](size_t /*index*/) {
    const auto& [name, marker] = *next++;
    return CreateMarker(pool, ShardId(name), marker, get_deadline());
  };
  co_return co_await RunInParallel(pool.runtime, markers.size(), kMaxRequestsInFlight, create);
}

// A read-back that shows the earlier object counts as a conflict, so only a read ends the loop.
Task<Status> StoreSettings(PoolAccess& pool, const pb::Pool& settings, TimePoint deadline) {
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const ObjectMetadata stored,
                             co_await ReadMetadata(pool, kPoolKey, deadline));
    if (stored.trailer.format_version == kFormatVersion) {
      co_return Status();
    }
    Attempt attempt = Attempt::Create(kPoolKey, {ObjectKind::kPool, settings.SerializeAsString()},
                                      pool.CreateAttemptId());
    attempt.request.if_match = stored.token;
    const AttemptOutcome outcome = co_await ResolveAttempt(pool, std::move(attempt), deadline);
    if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
      co_return unresolved->cause;
    }
  }
}

}  // namespace

Task<Status> CreatePoolRegisters(PoolAccess& pool, uint32_t member_shard_count, bool is_new_pool,
                                 TimePoint deadline) {
  pb::CollectorState state;
  if (is_new_pool) {
    state.set_min_claimed_timestamp_ms(0);
  }
  const auto create = [&](size_t index) -> Task<Status> {
    if (index == member_shard_count) {
      co_return IgnoreDamage(
          pool, (co_await CreateRegister(pool, kCollectorStateKey, state, deadline)).status());
    }
    co_return IgnoreDamage(
        pool, (co_await CreateRegister(pool, GetMemberShardKey(index), pb::MemberShard(), deadline))
                  .status());
  };
  co_return co_await RunInParallel(pool.runtime, member_shard_count + 1, kMaxRequestsInFlight,
                                   create);
}

void UpgradeSettings(pb::Pool& settings) { settings.set_format_version(kFormatVersion); }

Task<Status> UpgradePool(PoolAccess& pool, pb::Pool settings, OldLogQuery find_old_log,
                         TimePoint deadline) {
  // The whole upgrade grows with the number of namespaces, so each step gets the timeout.
  const Duration step_timeout = std::min<Duration>(deadline - pool.runtime.GetTime(), 10min);
  const auto get_deadline = [&] { return pool.runtime.GetTime() + step_timeout; };
  const uint32_t shard_count = settings.member_shard_count();
  DEED_CO_RETURN_IF_ERROR(
      co_await CheckNoOldProcess(pool, shard_count, find_old_log, get_deadline()));
  pool.guard->BeginUpgrade();
  GetLogger().warn("upgrading the pool to format version {}", kFormatVersion);
  DEED_CO_RETURN_IF_ERROR(
      co_await CreatePoolRegisters(pool, shard_count, /*is_new_pool=*/false, get_deadline()));
  DEED_CO_RETURN_IF_ERROR(co_await FenceOldProcesses(pool, shard_count, get_deadline()));
  DEED_CO_ASSIGN_OR_RETURN(MarkerMap markers, co_await SealOldLogs(pool, settings, step_timeout));
  DEED_CO_RETURN_IF_ERROR(co_await CreateBindingMarkers(pool, std::move(markers), step_timeout));
  DEED_CO_RETURN_IF_ERROR(co_await StoreSettings(pool, settings, get_deadline()));
  pool.guard->SetPool(settings.pool_id(), /*is_upgraded=*/true);
  co_return Status();
}

Task<Status> DetectFinishedUpgrade(PoolAccess& pool, TimePoint deadline) {
  if (pool.guard->is_upgraded()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Pool stored, co_await ReadMessage<pb::Pool>(
                                                      pool, kPoolKey, ObjectKind::kPool, deadline));
  if (stored.format_version() > 0 && stored.pool_id() == pool.guard->pool_id()) {
    pool.guard->SetPool(stored.pool_id(), /*is_upgraded=*/true);
  }
  co_return Status();
}

}  // namespace deed
