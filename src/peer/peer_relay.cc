// The paths of a PeerClient that pass through a third node. A relay forwards bytes in one hop, and
// the two ends verify each other as on a direct path (S25). See journal/peer-relay.md.
#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "catalog/queries.h"
#include "peer/peer_client.h"

namespace deed {
namespace {

// If two zones cannot reach each other, one of any three zones reaches both.
constexpr size_t kRelayCandidateCount = 3;
constexpr Duration kDirectProbeInterval = 1s;

}  // namespace

Task<pb::Reply> PeerClient::ServeRelay(const PeerRequest& request, TimePoint deadline) {
  const std::string& address = request.message.relay_to_address();
  const auto entry = peers_.find(address);
  // S25: only a process of this pool gets requests.
  if (entry == peers_.end() || entry->second->verified_process_id == 0 ||
      !entry->second->relay_address.empty()) {
    co_return MakeErrorReply(
        MakeError(StatusCode::kUnavailable, "the relay has no direct path to {}", address));
  }
  const PeerPointer peer = entry->second;
  runtime_.Count<"peer.relay_requests_served">();
  CountTransfer(*peer, request.payload.size());
  const Result<Cord> bytes = co_await transport_->Call(address, request.payload, deadline);
  if (!bytes.ok()) {
    co_return MakeErrorReply({StatusCode::kUnavailable, bytes.status().message()});
  }
  CountTransfer(*peer, bytes->size());
  pb::Reply reply = MakeReply(pb::Reply::OK);
  reply.set_relayed_reply(std::string(*bytes));
  co_return reply;
}

Task<Result<Cord>> PeerClient::CallThroughRelay(std::string relay_address, std::string address,
                                                Cord request, TimePoint deadline) {
  const PeerPointer relay = GetPeer(relay_address);
  if (!relay->relay_address.empty()) {  // Two peers could otherwise relay for each other.
    co_return MakeError(StatusCode::kUnavailable, "no direct path leads to the relay at {}",
                        relay_address);
  }
  PeerRequest envelope{.payload = std::move(request)};
  envelope.message.set_relay_to_address(std::move(address));
  const TimePoint now = runtime_.GetTime();
  // It rounds up, so that the relay does not fail before `deadline`.
  envelope.message.set_timeout_ms((std::max(deadline, now) - now) / 1ms + 1);
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await SendVerified(relay, envelope, deadline));
  DEED_CO_RETURN_IF_ERROR(GetReplyError(reply));
  co_return Cord(std::move(*reply.mutable_relayed_reply()));
}

Task<Result<Cord>> PeerClient::CallThroughSelectedRelay(PeerPointer peer, Cord request,
                                                        TimePoint deadline) {
  if (runtime_.GetTime() >= peer->direct_probe_time) {
    peer->direct_probe_time = runtime_.GetTime() + kDirectProbeInterval;
    pings_.Spawn(ProbeDirectPath(peer));
  }
  runtime_.Count<"peer.relayed_calls">();
  const std::string relay_address = peer->relay_address;
  Result<Cord> reply =
      co_await CallThroughRelay(relay_address, peer->address, std::move(request), deadline);
  if (reply.ok() || runtime_.GetTime() >= deadline) {
    co_return reply;
  }
  // The failure of a relay says nothing about the peer. The ping that follows finds another path.
  if (peer->relay_address == relay_address) {
    peer->relay_address.clear();
  }
  co_return MakeError(StatusCode::kOverloaded, "the relay at {} has failed: {}", relay_address,
                      reply.status().message());
}

Task<> PeerClient::ProbeDirectPath(PeerPointer peer) {
  if ((co_await transport_->Call(peer->address, EncodePeerRequest({}), peer->direct_probe_time))
          .ok()) {
    peer->relay_address.clear();
  }
}

// The search ends well within the timeout of the ping, so it delays no takeover.
Task<> PeerClient::SearchRelay(PeerPointer peer, Future<bool> ping_reply) {
  const TimePoint start_time = runtime_.GetTime();
  const auto is_silent = [&] {
    return !ping_reply.IsReady() && peer->last_reply_time <= start_time;
  };
  // A relay would pass the queue of a slow path, and the calls in it would be sent twice.
  const Duration timeout = tuning_.ping_timeout + GetPingSlack(*peer);
  co_await ping_reply.Wait(start_time + timeout / 3);
  if (!is_silent() || IsNetworkCongested()) {
    co_return;
  }
  const auto try_relay = [&](std::string relay_address) -> Task<> {
    const TimePoint deadline = runtime_.GetTime() + timeout;
    if (!(co_await CallThroughRelay(relay_address, peer->address, EncodePeerRequest({}), deadline))
             .ok()) {
      co_return;
    }
    // A peer that was only slow answers on both paths.
    co_await Sleep(runtime_, timeout / 8);
    if (is_silent()) {
      runtime_.Count<"peer.relays_selected">();
      peer->relay_address = std::move(relay_address);
      ++peer->relay_selection_count;
      peer->last_reply_time = runtime_.GetTime();
      peer->failed_until = TimePoint::min();
      ping_reply.Set(true);
    }
  };
  TaskScope tries(runtime_);
  for (std::string& address : SelectRelayCandidates(*peer)) {
    tries.Spawn(try_relay(std::move(address)));
  }
  co_await tries.Join();
}

// Returns the verified nodes that have replied last, from different zones where possible.
std::vector<std::string> PeerClient::SelectRelayCandidates(const Peer& peer) const {
  std::vector<const Peer*> nodes;
  for (const PeerPointer& other : std::views::values(peers_)) {
    if (other.get() != &peer && other->address != peer.relay_address &&
        other->relay_address.empty() && other->verified_process_id != 0 && !other->is_refusing &&
        runtime_.GetTime() >= other->failed_until) {
      nodes.push_back(other.get());
    }
  }
  std::ranges::sort(nodes, std::greater(), [](const Peer* node) {
    return std::tie(node->last_reply_time, node->address);
  });
  std::set<std::string_view> zones;
  std::vector<std::string> addresses;
  std::vector<std::string> spare_addresses;
  for (const Peer* node : nodes) {
    auto& list = zones.insert(node->zone).second ? addresses : spare_addresses;
    if (list.size() < kRelayCandidateCount) {
      list.push_back(node->address);
    }
  }
  addresses.insert(addresses.end(), spare_addresses.begin(), spare_addresses.end());
  addresses.resize(std::min(addresses.size(), kRelayCandidateCount));
  return addresses;
}

}  // namespace deed
