#include "placement/balancer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/queries.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kMoveTimeout = 20s;
// A move makes one store request at a time, on connections that it shares with the receiver's log.
constexpr size_t kMaxMovesPerReceiver = 128;
constexpr size_t kMaxBusyReceiverCount = 8;
// A receiver reads the tail of each sender, with up to 64 of those connections.
constexpr size_t kMaxSenderCount = 4;
constexpr size_t kMaxPublishedRouteCount = 256;
// Smaller changes are not published, so that the gossip of a steady fleet is quiet.
constexpr double kMinLoadChangeFraction = 0.15;
constexpr double kMinLoadChange = 10;
constexpr double kMinNewRouteLoad = 1.5;
// An evacuation needs the store, so it is pointless to delay the exit during an outage.
constexpr Duration kMemberListTimeout = 2s;
// Each receiver of an evacuation reads the tail, so a checkpoint is worth a short delay.
constexpr Duration kCheckpointTimeout = 1s;
constexpr size_t kMinKnownPeerCount = 16;
// Each try avoids the receivers that the one before found to be down or draining.
constexpr int kMaxFailedEvacuationCount = 3;

// Each publish needs the indexes of the runs, which are up to twice as large in memory.
uint64_t GetStateBytes(const ShardLeader& shard) {
  const PartTable& table = shard.state().part_table();
  uint64_t size_bytes = table.serialized_bytes();
  for (const CatalogTier& tier : table.runs().tiers()) {
    for (const CatalogRunPointer& run : tier.runs) {
      size_bytes += 2 * run->index_size();
    }
  }
  return size_bytes;
}

// Returns the name of a shard with a TTL, or an empty one. Another than `previous` causes gossip.
std::string SelectExpiringShard(LogSession& session, const std::string& previous) {
  const auto has_ttl = [&](const ShardId& id) {
    return session.Find(id) != nullptr && !IsInternalNamespace(id.namespace_name());
  };
  const std::set<ShardId>& shards = session.expiring_shards();
  if (const ShardId id(previous); shards.contains(id) && has_ttl(id)) {
    return previous;
  }
  const auto shard = std::ranges::find_if(shards, has_ttl);
  return shard == shards.end() ? std::string() : shard->namespace_name();
}

bool IsConsolidation(const PlannedMove& move) { return move.request.is_consolidation(); }

bool IsChangeSignificant(double previous, double current) {
  return std::abs(current - previous) > kMinLoadChange + kMinLoadChangeFraction * previous;
}

}  // namespace

Task<> Balancer::Run() {
  for (TimePoint time = runtime_.GetTime();;) {
    PublishRecord();
    if (rebalancing_.size() == 0 && !dependencies_.policy.is_leaving()) {
      rebalancing_.Spawn(Rebalance());
    }
    const bool was_draining = dependencies_.policy.is_draining();
    co_await dependencies_.health.WaitForChange(runtime_.GetTime() +
                                                runtime_.AddJitter(tuning_.planning_interval));
    if (!was_draining && dependencies_.policy.is_draining()) {
      rebalancing_.CancelAll();
    }
    const TimePoint now = runtime_.GetTime();
    dependencies_.traffic.Advance(now - std::exchange(time, now));
  }
}

void Balancer::PublishRecord(bool is_exact) {
  pb::MemberRecord record;
  record.set_is_draining(dependencies_.policy.is_draining());
  record.set_is_congested(dependencies_.health.HasBacklog());
  record.set_is_bandwidth_scarce(dependencies_.health.GetBandwidth() == Bandwidth::kScarce);
  record.set_load(std::lround(dependencies_.traffic.GetTotalLoad()));
  record.set_capacity(std::lround(dependencies_.health.capacity()));
  std::vector<std::tuple<double, uint64_t, uint64_t>> routes;
  record.set_log_id(dependencies_.members.own_record().log_id());
  if (const SessionPointer session = dependencies_.own_log.GetSession()) {
    record.set_log_id(session->log().value);
    record.set_shard_count(session->shards().size());
    record.set_expiring_shard(
        SelectExpiringShard(*session, dependencies_.members.own_record().expiring_shard()));
    for (const auto& [id, traffic] : dependencies_.traffic.shards()) {
      if (const ShardLeaderPointer shard = session->Find(id)) {
        routes.emplace_back(traffic.GetLoad(), HashShard(id), shard->term());
      }
    }
  }
  // Among very many shards, the busiest change all the time.
  const bool is_complete = routes.size() <= kMaxPublishedRouteCount;
  std::ranges::sort(routes, std::greater());
  routes.resize(std::min(routes.size(), kMaxPublishedRouteCount));
  const pb::MemberRecord& previous = dependencies_.members.own_record();
  bool has_new_route = false;
  for (const auto& [load, hash, term] : routes) {
    has_new_route = has_new_route || (load >= kMinNewRouteLoad &&
                                      std::ranges::count(previous.shard_hashes(), hash) == 0);
    record.add_shard_hashes(hash);
    record.add_shard_terms(term);
  }
  const bool has_other_load =
      record.load() != previous.load() || record.shard_count() != previous.shard_count();
  if ((has_new_route && is_complete) || (is_exact && has_other_load) ||
      record.log_id() != previous.log_id() || record.is_draining() != previous.is_draining() ||
      record.is_congested() != previous.is_congested() ||
      record.expiring_shard() != previous.expiring_shard() ||
      record.is_bandwidth_scarce() != previous.is_bandwidth_scarce() ||
      IsChangeSignificant(previous.load(), record.load()) ||
      IsChangeSignificant(previous.capacity(), record.capacity()) ||
      IsChangeSignificant(previous.shard_count(), record.shard_count())) {
    dependencies_.members.Publish(std::move(record));
  }
}

MovePlanner Balancer::CreatePlanner() const {
  return {tuning_, dependencies_.members, dependencies_.members.own_record().process_id(),
          dependencies_.health.GetBandwidth()};
}

LedShard Balancer::DescribeShard(const ShardLeader& shard) const {
  LedShard description{.id = shard.id(),
                       .tenure = runtime_.GetTime() - shard.adoption_time(),
                       .state_bytes = GetStateBytes(shard)};
  const auto& traffic = dependencies_.traffic.shards();
  if (const auto entry = traffic.find(shard.id()); entry != traffic.end()) {
    description.load = entry->second.GetLoad();
    description.operation_counts = entry->second.operation_counts;
  }
  return description;
}

std::vector<LedShard> Balancer::ListActiveShards() const {
  std::vector<LedShard> shards;
  for (const auto& [id, traffic] : dependencies_.traffic.shards()) {
    if (const ShardLeaderPointer shard = dependencies_.own_log.Find(id)) {
      shards.push_back(DescribeShard(*shard));
    }
  }
  return shards;
}

// After a start, all leaders find at the same instant that they can merge their logs.
bool Balancer::IsMergeDue(const std::vector<PlannedMove>& moves) {
  const TimePoint now = runtime_.GetTime();
  if (std::ranges::none_of(moves, IsConsolidation)) {
    merge_time_ = kNoDeadline;
  } else if (merge_time_ == kNoDeadline) {
    merge_time_ = now + Duration(runtime_.GenerateBelow(tuning_.max_merge_delay.count() + 1));
  }
  return now >= merge_time_;
}

Task<> Balancer::Rebalance() {
  const TimePoint deadline = runtime_.GetTime() + kMoveTimeout;
  if (dependencies_.policy.is_draining()) {
    co_await Evacuate(deadline);
    co_return;
  }
  if (dependencies_.health.WouldMovesAddLoad() || dependencies_.traffic.shards().empty()) {
    co_return;
  }
  MovePlanner planner = CreatePlanner();
  std::vector<PlannedMove> moves = planner.PlanImprovement(ListActiveShards());
  if (!IsMergeDue(moves)) {
    std::erase_if(moves, IsConsolidation);
  }
  is_consolidating_ = !moves.empty() && !planner.is_own_log_needed();
  const absl::Cleanup on_end = [this] { is_consolidating_ = false; };
  const TimePoint start_time = runtime_.GetTime();
  if (!moves.empty() && co_await RunMoves(std::move(moves), deadline) == 0) {
    // A refusal is immediate. A move that fails later, as for damage, may have loaded the shard.
    is_consolidating_ = false;
    co_await Sleep(runtime_,
                   runtime_.GetTime() - start_time + runtime_.AddJitter(tuning_.planning_interval));
  }
}

Task<> Balancer::Evacuate(TimePoint deadline) {
  const SessionPointer session = dependencies_.own_log.GetSession();
  if (session == nullptr || session->shards().empty()) {
    co_return;
  }
  TaskScope announcement(runtime_);
  if (dependencies_.policy.is_leaving()) {
    rebalancing_.CancelAll();
    PublishRecord();
    // In a large fleet, some peer is always slow or down, and a refusal corrects an outdated view.
    const bool knows_few_peers = dependencies_.members.ListLivePeers().size() < kMinKnownPeerCount;
    announcement.Spawn(dependencies_.gossip.ExchangeWithMany(
        std::min(deadline, runtime_.GetTime() + kMemberListTimeout),
        /*includes_strangers=*/knows_few_peers));
    co_await dependencies_.own_log.ShortenTail(
        std::min(deadline, runtime_.GetTime() + kCheckpointTimeout));
    if (knows_few_peers) {
      co_await announcement.Join();
    }
  }
  for (int failure_count = 0; failure_count < kMaxFailedEvacuationCount && session->IsServing() &&
                              !session->shards().empty() && runtime_.GetTime() < deadline;) {
    std::vector<LedShard> shards;
    for (const auto& [id, shard] : session->shards()) {
      shards.push_back(DescribeShard(*shard));
    }
    std::vector<PlannedMove> moves = CreatePlanner().PlanEvacuation(std::move(shards));
    if (moves.empty()) {
      co_return;
    }
    const bool abandons_log = dependencies_.health.is_store_path_slow();
    for (PlannedMove& move : moves) {
      move.request.set_is_log_abandoned(abandons_log);
    }
    // A receiver loads a shard before it asks for the release, so damage leaves the shard here.
    if (co_await RunMoves(std::move(moves), deadline) == 0 &&
        !(dependencies_.policy.is_leaving() &&
          co_await dependencies_.own_log.RewriteDamagedCheckpoint(deadline))) {
      ++failure_count;
    }
  }
}

Task<size_t> Balancer::RunMoves(std::vector<PlannedMove> moves, TimePoint deadline) {
  std::set<std::string> receivers;
  for (const PlannedMove& move : moves) {
    receivers.insert(move.address);
  }
  size_t moved_count = 0;
  std::set<std::string> failed_receivers;
  const auto run = [&](size_t index) -> Task<Status> {
    if (failed_receivers.contains(moves[index].address)) {
      co_return Status();
    }
    if (co_await MoveShard(moves[index], deadline)) {
      ++moved_count;
    } else {
      failed_receivers.insert(moves[index].address);
    }
    co_return Status();
  };
  std::ignore = co_await RunInParallel(
      runtime_, moves.size(),
      std::clamp<size_t>(receivers.size(), 1, kMaxBusyReceiverCount) * kMaxMovesPerReceiver, run);
  TaskScope exchanges(runtime_);
  for (const std::string& address : failed_receivers) {
    exchanges.Spawn(dependencies_.gossip.Exchange(address));
  }
  co_await exchanges.Join(0, deadline);
  co_return moved_count;
}

Task<bool> Balancer::MoveShard(PlannedMove move, TimePoint deadline) {
  const SessionPointer session = dependencies_.own_log.GetSession();
  PeerRequest request;
  request.message.set_namespace_name(move.shard.namespace_name());
  move.request.set_leader_address(dependencies_.members.own_record().address());
  *request.message.mutable_move() = move.request;
  const Result<pb::Reply> reply =
      co_await dependencies_.peers.Call(move.address, request, deadline);
  if (!reply.ok() || reply->code() != pb::Reply::OK) {
    runtime_.Count<"node.moves_refused">();
    co_return false;
  }
  runtime_.Count<"node.moves">();
  dependencies_.policy.RecordChange(
      {runtime_.GetWallTimeMs(), "move", FormatShardName(move.shard.namespace_name()),
       fmt::format("from {} to {}", move.request.leader_address(), move.address),
       std::string(move.reason)});
  dependencies_.directory.AddHint(move.shard, reply->route());
  dependencies_.traffic.Erase(move.shard);
  if (session != nullptr && session->Find(move.shard) != nullptr &&
      session->Find(move.shard)->term() < reply->route().term()) {
    session->writer().End();  // It is sealed, and its callers should not wait for it to find out.
  }
  co_return true;
}

bool Balancer::HasMemoryFor(uint64_t state_bytes) const {
  uint64_t total_bytes = incoming_state_bytes_ + state_bytes;
  if (const SessionPointer session = dependencies_.own_log.GetSession()) {
    for (const auto& [id, shard] : session->shards()) {
      total_bytes += GetStateBytes(*shard);
    }
  }
  return total_bytes <= tuning_.max_state_bytes;
}

Task<pb::Reply> Balancer::ServeMove(const pb::Request& request, TimePoint deadline) {
  const pb::Request::Move& move = request.move();
  const ShardId shard(request.namespace_name());
  TrafficMeter& traffic = dependencies_.traffic;
  if (dependencies_.policy.is_draining() || !(move.load() >= 0 && move.load() < 1e9) ||
      (move.is_consolidation() &&
       (is_consolidating_ || dependencies_.health.GetBandwidth() != Bandwidth::kSpare)) ||
      (move.has_max_load() && (dependencies_.health.is_congested() ||
                               traffic.GetTotalLoad() + move.load() > move.max_load()))) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  if (move.has_max_load() && !HasMemoryFor(move.state_bytes())) {
    runtime_.Count<"node.moves_without_memory">();
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  if (move.has_max_load() && !incoming_counts_.contains(move.leader_address()) &&
      incoming_counts_.size() >= kMaxSenderCount) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const auto sender = incoming_counts_.try_emplace(move.leader_address()).first;
  ++sender->second;
  incoming_state_bytes_ += move.state_bytes();
  const absl::Cleanup on_end = [&] {
    incoming_state_bytes_ -= move.state_bytes();
    if (--sender->second == 0) {
      incoming_counts_.erase(sender);
    }
  };
  traffic.AddExpectedLoad(shard, move.load());
  LeaderDirectory& directory = dependencies_.directory;
  Status status;
  if (move.is_log_abandoned()) {
    status = co_await directory.Establish(shard, Takeover::Goal::kSealLeader, deadline,
                                          move.leader_address());
  } else {
    // A merge of logs is not urgent, and a probe may save the load.
    status = co_await directory.AcceptMove(
        shard, move.is_consolidation() ? "" : move.leader_address(), deadline);
  }
  if (dependencies_.own_log.Find(shard) == nullptr) {
    traffic.Erase(shard);
  }
  co_return status.ok() ? dependencies_.directory.DescribeRoute(shard) : MakeErrorReply(status);
}

}  // namespace deed
