#include "pool/pool_upgrade.h"

#include <utility>
#include <vector>

#include "attempt/reader.h"
#include "base/logging.h"
#include "base/names.h"
#include "format/collector.pb.h"
#include "log/log_tail.h"
#include "log/members.h"
#include "pool/binding.h"
#include "pool/namespace_listing.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 64;

Task<Status> CheckNoOldProcess(PoolAccess& pool, uint32_t member_shard_count,
                               const OldProcessCheck& is_old_process, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members,
                           co_await ReadMembers(pool, member_shard_count, deadline));
  const auto check = [&](size_t index) -> Task<Status> {
    const pb::Member& member = members[index];
    if (member.process_id() == 0 && co_await is_old_process(member.peer_address())) {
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

// A process of an earlier version may be paused or cut off. It cannot read the rewritten registers,
// so it neither collects nor opens a log, and the log that it has is sealed.
Task<Status> FenceOldProcesses(PoolAccess& pool, uint32_t member_shard_count, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(
      co_await RewriteRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      pool.runtime, member_shard_count, kMaxRequestsInFlight, [&](size_t index) {
        return RewriteRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline);
      }));
  DEED_CO_ASSIGN_OR_RETURN(std::vector<pb::Member> members,
                           co_await ReadMembers(pool, member_shard_count, deadline));
  std::erase_if(members, [](const pb::Member& member) { return member.process_id() != 0; });
  const auto seal = [&](size_t index) -> Task<Status> {
    LogTail tail(pool, {members[index].log_id()});
    const Status status = (co_await tail.Seal(deadline)).status();
    // Damage must not prevent the upgrade, which a repair needs.
    co_return status.code() == StatusCode::kCorrupt ? Status() : status;
  };
  co_return co_await RunInParallel(pool.runtime, members.size(), 8, seal);
}

Task<Status> CreateMarkerFromBinding(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  const Result<BindingRevision> binding = co_await ReadBinding(pool, shard, deadline);
  DEED_CO_RETURN_IF_ERROR(binding.code() == StatusCode::kCorrupt ? Status() : binding.status());
  const uint64_t term = binding.ok() ? GetOldestTermNumber(binding->value) : 1;
  co_return co_await RaiseBindingMarker(pool, shard, term, deadline);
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
      co_return (co_await CreateRegister(pool, kCollectorStateKey, pb::CollectorState(), deadline))
          .status();
    }
    co_return (co_await CreateRegister(pool, GetMemberShardKey(index), pb::MemberShard(), deadline))
        .status();
  };
  co_return co_await RunInParallel(pool.runtime, member_shard_count + 1, kMaxRequestsInFlight,
                                   create);
}

void UpgradeSettings(pb::Pool& settings) { settings.set_format_version(kFormatVersion); }

Task<Status> UpgradePool(PoolAccess& pool, pb::Pool settings, OldProcessCheck is_old_process,
                         TimePoint deadline) {
  // The whole upgrade grows with the number of namespaces, so each step gets the timeout.
  const Duration step_timeout = std::min<Duration>(deadline - pool.runtime.GetTime(), 10min);
  const auto get_deadline = [&] { return pool.runtime.GetTime() + step_timeout; };
  const uint32_t shard_count = settings.member_shard_count();
  DEED_CO_RETURN_IF_ERROR(
      co_await CheckNoOldProcess(pool, shard_count, is_old_process, get_deadline()));
  GetLogger().warn("upgrading the pool to format version {}", kFormatVersion);
  DEED_CO_RETURN_IF_ERROR(co_await CreatePoolRegisters(pool, shard_count, get_deadline()));
  DEED_CO_RETURN_IF_ERROR(co_await FenceOldProcesses(pool, shard_count, get_deadline()));
  DEED_CO_RETURN_IF_ERROR(co_await CreateBindingMarkers(pool, step_timeout));
  DEED_CO_RETURN_IF_ERROR(co_await StoreSettings(pool, settings, get_deadline()));
  pool.guard->SetPool(settings.pool_id(), /*is_upgraded=*/true);
  co_return Status();
}

}  // namespace deed
