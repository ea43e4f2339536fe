#include "placement/gossip.h"

#include <algorithm>
#include <utility>

#include "catalog/queries.h"
#include "log/members.h"

namespace deed {
namespace {

constexpr Duration kExchangeTimeout = 2s;
constexpr Duration kSeedInterval = 30min;
constexpr Duration kDownMemberLifetime = 2min;
constexpr int kMaxIntervalFactor = 10;
constexpr size_t kMaxStrangerCount = 16;
constexpr size_t kMaxPreviousAddressCount = 8;

// Returns addresses under which other processes have registered the server id of `record`.
std::vector<std::string> ListPreviousAddresses(const std::vector<pb::Member>& members,
                                               const pb::MemberRecord& record) {
  std::vector<std::string> addresses;
  const auto own = std::ranges::find(members, record.process_id(), &pb::Member::process_id);
  if (own == members.end()) {
    return addresses;
  }
  for (const pb::Member& member : members) {
    if (member.has_retention_ms() && member.server_id() == own->server_id() &&
        member.peer_address() != record.address() && addresses.size() < kMaxPreviousAddressCount) {
      addresses.push_back(member.peer_address());
    }
  }
  return addresses;
}

}  // namespace

Task<> Gossip::Run() {
  TaskScope exchanges(runtime_);
  TimePoint seed_time = runtime_.GetTime() + runtime_.AddJitter(kSeedInterval);
  Duration interval = tuning_.gossip_interval;
  for (uint64_t round = 0;; ++round) {
    co_await Sleep(runtime_, runtime_.AddJitter(tuning_.gossip_interval));
    co_await news_.WaitUntil([this] { return has_news_; },
                             runtime_.GetTime() + interval - tuning_.gossip_interval);
    interval = std::exchange(has_news_, false)
                   ? tuning_.gossip_interval
                   : std::min(interval * 3 / 2, kMaxIntervalFactor * tuning_.gossip_interval);
    members_.ExpireDownMembers(runtime_.GetTime() - kDownMemberLifetime);
    if (const std::vector<std::string> neighbors = ListNeighbors(); !neighbors.empty()) {
      exchanges.Spawn(Exchange(neighbors[round % neighbors.size()]));
    }
    // This joins the views again after a partition.
    for (std::string& address : DrawStrangers(1)) {
      exchanges.Spawn(Exchange(std::move(address)));
    }
    if (runtime_.GetTime() >= seed_time) {
      seed_time = runtime_.GetTime() + runtime_.AddJitter(kSeedInterval);
      exchanges.Spawn(ReadSeeds(seed_time));
    }
  }
}

Task<> Gossip::Exchange(std::string address) {
  PeerRequest request;
  *request.message.mutable_gossip() = members_.CreateDigest();
  AddPositions(*request.message.mutable_gossip());
  const Result<pb::Reply> reply =
      co_await peers_.Call(address, request, runtime_.GetTime() + kExchangeTimeout);
  const bool is_answered = reply.ok() && reply->code() == pb::Reply::OK;
  if (is_answered) {
    for (const pb::MemberRecord& record : reply->members()) {
      Merge(record);
    }
  } else if (!peers_.HasFailed(address) && co_await peers_.IsReachable(address)) {
    co_return;
  }
  for (const pb::MemberRecord* peer : members_.ListLivePeers()) {
    if (peer->address() == address &&
        (!is_answered || peer->process_id() != request.message.callee_process_id())) {
      // S143: only a leader ends a TTL. Once this takeover has sealed the log of the process,
      // a read gives its other shards a leader too.
      if (!peer->expiring_shard().empty() && peers_.IsRefusing(address)) {
        runtime_.Count<"node.takeovers_for_ttls">();
        directory_.EstablishInBackground(ShardId(peer->expiring_shard()));
      }
      members_.MarkDown(peer->process_id(), runtime_.GetTime());
    }
  }
}

Task<> Gossip::ExchangeWithMany(TimePoint deadline, bool includes_strangers) {
  TaskScope exchanges(runtime_);
  for (std::string& address : ListNeighbors()) {
    exchanges.Spawn(Exchange(std::move(address)));
  }
  if (includes_strangers) {
    co_await ReadSeeds(deadline);
    for (std::string& address : DrawStrangers(kMaxStrangerCount)) {
      exchanges.Spawn(Exchange(std::move(address)));
    }
  }
  co_await exchanges.Join(0, deadline);
}

pb::Reply Gossip::Serve(const pb::Request::Gossip& digest) {
  Merge(digest.sender());
  MergePositions(digest);
  pb::Reply reply = MakeReply(pb::Reply::OK);
  members_.CopyNewerRecords(digest, reply);
  return reply;
}

void Gossip::Merge(const pb::MemberRecord& record) {
  if (record.address().empty() || !members_.Merge(record, runtime_.GetTime())) {
    return;
  }
  has_news_ = true;
  news_.NotifyAll();
  if (record.is_down()) {
    return;
  }
  peers_.AddVerifiedProcess(record.address(), record.process_id());
  for (int index = 0; index < std::min(record.shard_hashes_size(), record.shard_terms_size());
       ++index) {
    routes_.AddHint(record.shard_hashes(index), record.address(), record.shard_terms(index));
  }
}

// Positions change all the time, so they accompany the digests and cause no exchange (S97).
void Gossip::AddPositions(pb::Request::Gossip& digest) const {
  for (const auto& [id, record] : members_.records()) {
    digest.add_acknowledged_positions(pool_.guard->GetAcknowledgedPosition({record.log_id()}));
  }
}

void Gossip::MergePositions(const pb::Request::Gossip& digest) {
  const int count = std::min(
      {digest.process_ids_size(), digest.versions_size(), digest.acknowledged_positions_size()});
  for (int index = 0; index < count; ++index) {
    // Another version of the record may name another log.
    if (const pb::MemberRecord* record = members_.Find(digest.process_ids(index));
        record != nullptr && record->version() == digest.versions(index)) {
      pool_.guard->RecordAcknowledgedPosition({record->log_id()},
                                              digest.acknowledged_positions(index));
    }
  }
}

Task<> Gossip::ReadSeeds(TimePoint deadline) {
  const auto members = co_await ReadMembers(pool_, member_shard_count_, deadline);
  if (!members.ok()) {
    co_return;
  }
  seeds_.clear();
  for (const pb::Member& member : *members) {
    if (member.has_retention_ms()) {
      seeds_.insert(member.peer_address());
    }
  }
  members_.SetPreviousAddresses(ListPreviousAddresses(*members, members_.own_record()));
}

std::vector<std::string> Gossip::ListNeighbors() const {
  const std::vector<const pb::MemberRecord*> peers = members_.ListLivePeers();
  std::vector<std::string> addresses;
  for (size_t distance = 1; distance <= peers.size(); distance *= 2) {
    addresses.push_back(peers[distance - 1]->address());
  }
  return addresses;
}

// A stranger is a registered or former member that the view does not show as live. A former member
// may be behind a partition, so its address outlasts its record, until ReadSeeds omits it.
std::vector<std::string> Gossip::DrawStrangers(size_t count) {
  for (const auto& [id, record] : members_.records()) {
    if (record.is_down()) {
      seeds_.insert(record.address());
    }
  }
  for (const auto& [id, record] : members_.records()) {
    if (!record.is_down() && !seeds_.empty()) {
      seeds_.erase(record.address());
    }
  }
  std::vector<std::string> strangers(seeds_.begin(), seeds_.end());
  while (strangers.size() > count) {
    std::swap(strangers[runtime_.GenerateBelow(strangers.size())], strangers.back());
    strangers.pop_back();
  }
  return strangers;
}

}  // namespace deed
