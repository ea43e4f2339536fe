#include "pool/pool_upgrade.h"

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "attempt/listing.h"
#include "attempt/reader.h"
#include "base/logging.h"
#include "base/names.h"
#include "format/collector.pb.h"
#include "log/log_tail.h"
#include "pool/binding.h"
#include "pool/namespace_listing.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 64;

// Damage must not prevent the upgrade, which a repair needs.
Status IgnoreDamage(const PoolAccess& pool, const Status& status) {
  return status.code() == StatusCode::kCorrupt ? pool.guard->status() : status;
}

struct OldMembers {
  std::map<LogId, pb::Member> by_log;
  bool is_complete = true;  // False if a member shard is corrupt.
};

// Reads the members that processes of an earlier version have registered.
Task<Result<OldMembers>> ReadOldMembers(PoolAccess& pool, uint32_t member_shard_count,
                                        TimePoint deadline) {
  OldMembers members;
  const auto read = [&](size_t index) -> Task<Status> {
    const auto shard =
        co_await ReadRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline);
    if (!shard.ok()) {
      members.is_complete = false;
      co_return IgnoreDamage(pool, shard.status());
    }
    for (const pb::Member& member : shard->value.members()) {
      if (member.process_id() == 0) {
        members.by_log[{member.log_id()}] = member;
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, member_shard_count, kMaxRequestsInFlight, read));
  co_return members;
}

// A process on a copy of the pool has the same secret and may have the same address, but another
// log.
Task<Status> CheckNoOldProcess(PoolAccess& pool, uint32_t member_shard_count,
                               const OldLogQuery& find_old_log, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const OldMembers members,
                           co_await ReadOldMembers(pool, member_shard_count, deadline));
  auto next = members.by_log.begin();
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
  co_return co_await RunInParallel(pool.runtime, members.by_log.size(), kMaxRequestsInFlight,
                                   check);
}

// Finds the logs of an earlier version by their heads. An open head that states the pool's id has
// a writer of this version, and a fenced one may be from an interrupted upgrade.
Task<Result<std::vector<LogId>>> ListOldLogs(PoolAccess& pool, Duration step_timeout) {
  std::vector<LogId> logs;
  const auto add_head = [&](const ListedObject& object) {
    if (const std::optional<LogId> log = ParseHeadKey(object.key)) {
      logs.push_back(*log);
    }
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ListAllObjects(pool, {.prefix = "logs/"}, add_head, step_timeout));
  std::vector<LogId> old_logs;
  const auto read = [&](size_t index) -> Task<Status> {
    const auto head = co_await ReadRegister<pb::Head>(pool, GetHeadKey(logs[index]),
                                                      pool.runtime.GetTime() + step_timeout);
    if (head.ok() &&
        (head->value.state() == pb::Head::FENCED ||
         (head->value.state() == pb::Head::OPEN && head->stored.contents.pool_id().empty()))) {
      old_logs.push_back(logs[index]);
    }
    co_return IgnoreDamage(pool, head.status());
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, logs.size(), kMaxRequestsInFlight, read));
  co_return old_logs;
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
// register nor a corrupt one, so it neither collects nor opens a log, and the log that it has is
// sealed.
Task<Status> FenceOldProcesses(PoolAccess& pool, uint32_t member_shard_count,
                               Duration step_timeout) {
  const TimePoint deadline = pool.runtime.GetTime() + step_timeout;
  DEED_CO_RETURN_IF_ERROR(IgnoreDamage(
      pool, co_await RewriteRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline)));
  const auto rewrite = [&](size_t index) -> Task<Status> {
    co_return IgnoreDamage(
        pool, co_await RewriteRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline));
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, member_shard_count, kMaxRequestsInFlight, rewrite));
  DEED_CO_ASSIGN_OR_RETURN(const OldMembers members,
                           co_await ReadOldMembers(pool, member_shard_count, deadline));
  std::vector<LogId> logs;
  if (!members.is_complete) {
    DEED_CO_ASSIGN_OR_RETURN(logs, co_await ListOldLogs(pool, step_timeout));
  }
  for (const auto& [log, member] : members.by_log) {
    logs.push_back(log);
  }
  const auto seal = [&](size_t index) -> Task<Status> {
    LogTail tail(pool, logs[index]);
    co_return IgnoreDamage(pool,
                           (co_await tail.Seal(pool.runtime.GetTime() + step_timeout)).status());
  };
  co_return co_await RunInParallel(pool.runtime, logs.size(), 8, seal);
}

// S72: it replaces no marker, because another process may have finished the upgrade and unloaded
// the shard since any read.
Task<Status> CreateMarkerFromBinding(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  const Result<BindingRevision> binding = co_await ReadBinding(pool, shard, deadline);
  DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool, binding.status()));
  if (binding.ok() && (!binding->exists() || StartsUnloaded(binding->value))) {
    co_return Status();
  }
  pb::BindingMarker marker;
  marker.set_term(binding.ok() ? GetOldestTermNumber(binding->value) : 1);
  const std::string key = GetBindingMarkerKey(shard.namespace_name());
  co_return IgnoreDamage(pool, (co_await CreateRegister(pool, key, marker, deadline)).status());
}

Task<Status> CreateBindingMarkers(PoolAccess& pool, Duration step_timeout) {
  ListOptions options;
  while (true) {
    const TimePoint deadline = pool.runtime.GetTime() + step_timeout;
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await ListBoundNamespaces(pool, options, deadline));
    const std::vector<std::string>& names = page.namespace_names;
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool.runtime, names.size(), kMaxRequestsInFlight, [&](size_t index) {
          return CreateMarkerFromBinding(pool, ShardId(names[index]), deadline);
        }));
    if (!page.is_truncated) {
      co_return Status();
    }
    options.start_after = names.back();
  }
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

Task<Status> CreatePoolRegisters(PoolAccess& pool, uint32_t member_shard_count,
                                 TimePoint deadline) {
  const auto create = [&](size_t index) -> Task<Status> {
    if (index == member_shard_count) {
      co_return IgnoreDamage(
          pool, (co_await CreateRegister(pool, kCollectorStateKey, pb::CollectorState(), deadline))
                    .status());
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
  DEED_CO_RETURN_IF_ERROR(co_await CreatePoolRegisters(pool, shard_count, get_deadline()));
  DEED_CO_RETURN_IF_ERROR(co_await FenceOldProcesses(pool, shard_count, step_timeout));
  DEED_CO_RETURN_IF_ERROR(co_await CreateBindingMarkers(pool, step_timeout));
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
