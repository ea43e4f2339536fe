#include "routing/reads/cut_publisher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "catalog/internal_parts.h"
#include "format/shard_name.h"
#include "sharding/participant.h"

namespace deed {
namespace {

constexpr int kChecksPerInterval = 24;
constexpr Duration kPublicationTimeout = 5s;
// A running transaction needs up to this many median write latencies to end.
constexpr int kWritesPerLease = 5;
constexpr int kMaxCutLeaseFactor = 12;

// Returns once the record is in effect.
Task<Status> StoreCut(LogSession& session, const ShardLeaderPointer& shard,
                      const pb::PublishedCut& cut, const pb::Cut* logged_cut, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilAppendable(session, shard, deadline));
  Change change = shard->CreateChange();
  change.header.set_is_relocation(true);
  if (logged_cut != nullptr && logged_cut->positions_size() > 1) {
    *change.header.mutable_cut() = *logged_cut;
  }
  if (PartPointer previous = shard->state().FindPart(kCutPartName)) {
    change.removed.push_back(std::move(previous));
  }
  change.added.push_back(CreateControlPart(kCutPartName, cut));
  const uint64_t position = session.Append({.changes = {std::move(change)}});
  co_return co_await session.writer().WaitUntilEffective(position, deadline);
}

// A reader of the store finds an instant of a sole shard whenever that has no intent.
bool NeedsPublication(const ShardControl& control) {
  return !control.IsSoleShard() || !control.locks().locks().empty();
}

}  // namespace

Task<> CutPublisher::Run() {
  TaskScope publications(runtime_);
  std::map<ShardId, uint64_t> indexes;
  while (true) {
    co_await Sleep(runtime_, tuning_.publication_interval / kChecksPerInterval);
    const std::map<ShardId, uint64_t> previous_indexes = std::exchange(indexes, {});
    const SessionPointer session = own_log_.GetSession();
    if (session == nullptr) {
      continue;
    }
    const TimePoint now = runtime_.GetTime();
    for (const auto& [id, shard] : session->active_shards()) {
      const ShardControl& control = shard->control();
      std::optional<TimePoint>& last_time = shard->gate().last_publication_time();
      if (!NeedsPublication(control) ||
          !control.IsInGeneration(GetCurrentGeneration(control.map()))) {
        continue;
      }
      const uint64_t index = indexes[id] = shard->state().last_index();
      const auto previous = previous_indexes.find(id);
      const bool is_new = previous == previous_indexes.end();
      // S262: a split namespace needs a cut after its last change too.
      const bool needs_cut = control.IsSoleShard() ? !is_new && index != previous->second
                                                   : index != shard->gate().published_index();
      if (!last_time || (is_new && !control.IsSoleShard())) {
        last_time = now;
      } else if (needs_cut && now - *last_time >= GetInterval(*shard) &&
                 publishing_shards_.insert(id).second) {
        last_time = now;
        publications.Spawn(RunPublication(session, shard));
      }
    }
  }
}

// The other shards publish only if the first is idle or has just moved, and at different times.
Duration CutPublisher::GetInterval(const ShardLeader& shard) const {
  const int check_count =
      shard.control().IsFirstShard() ? 0 : 4 + static_cast<int>(shard.control().number() % 8);
  return tuning_.publication_interval * (kChecksPerInterval + check_count) / kChecksPerInterval;
}

Task<> CutPublisher::RunPublication(SessionPointer session, ShardLeaderPointer shard) {
  const Status status = co_await PublishCut(*session, shard);
  runtime_.Count<"shard.published_cuts">(status.ok() ? 1 : 0);
  runtime_.Count<"shard.failed_publications">(status.ok() ? 0 : 1);
  if (!status.ok()) {
    shard->gate().published_index() = 0;
  }
  publishing_shards_.erase(shard->id());
}

// There is only one try, with leases that fit this node's store latency. Longer ones would let one
// slow shard stop the writes to all others.
Task<Status> CutPublisher::PublishCut(LogSession& session, const ShardLeaderPointer& shard) {
  const Duration needed_lease = kWritesPerLease * pool_.control_writes.latency.median();
  const int lease_factor = static_cast<int>(
      std::min<int64_t>(needed_lease / tuning_.pause_lease + 1, kMaxCutLeaseFactor));
  const TimePoint deadline = runtime_.GetTime() + lease_factor * kPublicationTimeout;
  const std::string namespace_name(GetNamespaceOfShard(shard->namespace_name()));
  maps_.Update(namespace_name, shard->control().map());
  pb::PublishedCut cut;
  cut.set_id(ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1);
  DEED_CO_RETURN_IF_ERROR(co_await StoreCut(session, shard, cut, nullptr, deadline));  // S46
  DEED_CO_ASSIGN_OR_RETURN(
      std::optional<pb::Cut> found,
      co_await reader_.TryCutForPublication(namespace_name, lease_factor, deadline));
  if (!found) {
    co_return Status(StatusCode::kUnavailable, "the shards changed during the search for a cut");
  }
  *cut.mutable_revision() = GetCutRevision(*found);
  // The time of an idle shard may be from a fast clock.
  found->set_time_ms(std::min(found->time_ms(), pool_.clocks.GetMaxTimeMs()));
  co_return co_await StoreCut(session, shard, cut, &*found, deadline);
}

}  // namespace deed
