#include "peer/peer_client.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "base/errors.h"
#include "catalog/queries.h"
#include "format/envelope.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A request is the size of its message, the message, and the payload.
constexpr size_t kSizeBytes = 4;
// A failed ping counts for this many ping timeouts, which covers a takeover, unless a reply comes.
constexpr int kFailureLifetimeFactor = 10;
// A reply counts up to this many ping timeouts late.
constexpr int kMaxPingTimeoutFactor = 24;
constexpr Duration kMaxCongestedPingWait = 30s;
constexpr Duration kMaxExtraPingDelay = 1s;
// A new process may take the address of one that has exited, and a firewall may then refuse for it.
constexpr Duration kExitDetectionPeriod = 5s;
constexpr Duration kVerificationTimeout = 10s;
constexpr size_t kMaxIdlePeerCount = 4096;

Status GetUnreachableError(const std::string& address) {
  return MakeError(StatusCode::kUnavailable, "the node at {} is unreachable", address);
}

// Returns a request that no process executes, since it has neither a callee nor a namespace. The
// reply is UNVERIFIED with `callee`.
Cord EncodeGreeting(const pb::Process& caller) {
  PeerRequest greeting;
  *greeting.message.mutable_caller() = caller;
  greeting.message.set_probe_log_id(0);
  return EncodePeerRequest(greeting);
}

}  // namespace

Cord EncodePeerRequest(const PeerRequest& request) {
  std::string head;
  AppendBigEndian(request.message.ByteSizeLong(), kSizeBytes, head);
  request.message.AppendToString(&head);
  Cord bytes(std::move(head));
  bytes.Append(request.payload);
  return bytes;
}

Result<PeerRequest> DecodePeerRequest(const Cord& bytes) {
  const size_t size = ParseBigEndian(std::string(bytes.Subcord(0, kSizeBytes)));
  if (bytes.size() < kSizeBytes + size) {
    return MakeError(StatusCode::kCorrupt, "truncated peer request of {} bytes", bytes.size());
  }
  PeerRequest request{.payload = bytes.Subcord(kSizeBytes + size, bytes.size())};
  Cord message = bytes.Subcord(kSizeBytes, size);
  DEED_RETURN_IF_ERROR(ParseMessage(ToStdView(message.Flatten()), request.message));
  return request;
}

PeerClient::PeerClient(PoolAccess& pool, const NodeIdentity& identity, const PeerTuning& tuning,
                       PeerVerifier& verifier, PeerTransport* transport)
    : pool_(pool),
      runtime_(pool.runtime),
      identity_(identity),
      tuning_(tuning),
      verifier_(verifier),
      transport_(transport),
      pings_(runtime_) {
  if (transport_ != nullptr) {
    transport_->SetCloseObserver([this](const std::string& address) {
      if (const auto entry = peers_.find(address); entry != peers_.end()) {
        entry->second->close_time = runtime_.GetTime();
      }
    });
  }
}

PeerClient::~PeerClient() {
  if (transport_ != nullptr) {
    transport_->SetCloseObserver(nullptr);
  }
}

Task<Result<pb::Reply>> PeerClient::Call(std::string address, PeerRequest& request,
                                         TimePoint deadline) {
  const PeerPointer peer = GetPeer(address);
  const TimePoint now = runtime_.GetTime();
  if (now < peer->failed_until) {
    StartPing(peer);
    co_return GetUnreachableError(address);
  }
  request.message.set_timeout_ms(deadline > now ? (deadline - now) / 1ms : 0);
  Result<pb::Reply> reply =
      co_await Race(runtime_, SendVerified(peer, request, deadline), WaitForFailure(peer));
  if (!reply.ok() && runtime_.GetTime() >= deadline && peer->last_reply_time <= now) {
    StartPing(peer);  // The call may have been shorter than the ping delay.
  }
  co_return reply;
}

Task<bool> PeerClient::IsReachable(std::string address) {
  const Future<bool> ping = StartPing(GetPeer(address));
  co_await ping.Wait();
  co_return ping.Get();
}

void PeerClient::AddVerifiedProcess(const std::string& address, uint64_t process_id) {
  verifier_.AddVerified(process_id);
  if (uint64_t& verified_id = GetPeer(address)->verified_process_id; verified_id == 0) {
    verified_id = process_id;
  }
}

bool PeerClient::HasFailed(const std::string& address) {
  return runtime_.GetTime() < GetPeer(address)->failed_until;
}

bool PeerClient::IsStalled(const std::string& address) { return GetPeer(address)->is_stalled; }

std::string PeerClient::GetStoreError(const std::string& address) {
  return GetPeer(address)->store_error;
}

bool PeerClient::IsRefusing(const std::string& address) { return GetPeer(address)->is_refusing; }

bool PeerClient::AppearsExited(const std::string& address) {
  const PeerPointer peer = GetPeer(address);
  return peer->is_refusing && runtime_.GetTime() < peer->close_time + kExitDetectionPeriod;
}

void PeerClient::AddLeaderReport(const std::string& address, pb::Request& request) {
  const LogId log = GetPeer(address)->log;
  request.set_has_leader_exited(AppearsExited(address));
  request.mutable_leader_position()->set_log_id(log.value);
  request.mutable_leader_position()->set_position(guard_.GetAcknowledgedPosition(log));  // S97
}

Task<> PeerClient::ConfirmReportedExit(std::string address) {
  GetPeer(address)->close_time = runtime_.GetTime();
  if (!IsRefusing(address)) {
    co_await IsReachable(std::move(address));
  }
}

PeerClient::PeerPointer PeerClient::GetPeer(const std::string& address) {
  if (const auto entry = peers_.find(address); entry != peers_.end()) {
    return entry->second;
  }
  if (peers_.size() >= kMaxIdlePeerCount) {
    absl::erase_if(peers_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  return peers_[address] =
             std::make_shared<Peer>(address, LinkMonitor::Path(pool_.controller->tuning()));
}

// S25: an address gets only greetings until a process of this pool has answered there.
Task<Result<pb::Reply>> PeerClient::SendVerified(PeerPointer peer, PeerRequest& request,
                                                 TimePoint deadline) {
  *request.message.mutable_caller() = verifier_.DescribeCaller();
  if (request.message.describe_node()) {  // It has no effect, and any process answers it.
    co_return co_await Send(peer, EncodePeerRequest(request), deadline);
  }
  for (bool has_verified = false;;) {
    const bool is_greeting = peer->verified_process_id == 0;
    request.message.set_callee_process_id(peer->verified_process_id);
    // The calls to a commit witness all take one path, and would outweigh the other samples.
    Result<pb::Reply> reply = co_await Send(
        peer, is_greeting ? EncodeGreeting(request.message.caller()) : EncodePeerRequest(request),
        deadline, /*samples_link=*/!request.message.has_witness_call());
    if (!reply.ok() || reply->code() == pb::Reply::FAILED) {
      co_return reply;
    }
    if (!is_greeting && reply->code() != pb::Reply::UNVERIFIED) {
      RecordPosition(*peer, request.message, *reply);
      co_return reply;
    }
    if (has_verified) {
      co_return MakeError(
          StatusCode::kUnavailable,
          "the node at {} does not find this process in its pool; one of them may use a copy",
          peer->address);
    }
    DEED_CO_RETURN_IF_ERROR(co_await VerifyCallee(*peer, reply->callee(), deadline));
    has_verified = true;
    peer->verified_process_id = reply->callee().id();
  }
}

Task<Status> PeerClient::VerifyCallee(const Peer& peer, const pb::Process& callee,
                                      TimePoint deadline) {
  const Future<Status> result = verifications_.Join(callee.id(), [&] {
    return verifier_.VerifyCallee(callee, runtime_.GetTime() + kVerificationTimeout);
  });
  if (!co_await result.Wait(deadline) || !result.Get().ok()) {
    co_return MakeError(StatusCode::kUnavailable, "cannot verify the node at {}: {}", peer.address,
                        result.IsReady() ? result.Get().message() : "timeout");
  }
  co_return Status();
}

Task<Result<pb::Reply>> PeerClient::Send(PeerPointer peer, Cord request, TimePoint deadline,
                                         bool samples_link) {
  const size_t request_bytes = request.size();
  runtime_.Count<"peer.sent_bytes">(request_bytes);
  CountTransfer(*peer, request_bytes);
  const TimePoint start_time = runtime_.GetTime();
  Result<Cord> bytes = co_await (
      peer->relay_address.empty() ? transport_->Call(peer->address, std::move(request), deadline)
                                  : CallThroughSelectedRelay(peer, std::move(request), deadline));
  peer->is_refusing = bytes.code() == StatusCode::kNotFound;
  if (bytes.code() == StatusCode::kOverloaded) {
    // The route is right, but the transport's rejection does not show that the node itself runs.
    runtime_.Count<"node.calls_rejected">();
    StartPing(peer);
    co_return MakeErrorReply(bytes.status());
  }
  if (!bytes.ok()) {
    // Whatever the cause, another leader or a later try may serve the request.
    co_return Status(StatusCode::kUnavailable, bytes.status().message());
  }
  pb::Reply reply;
  DEED_CO_RETURN_IF_ERROR(ParseMessage(ToStdView(bytes->Flatten()), reply));
  const TimePoint now = runtime_.GetTime();
  const bool was_connected = std::exchange(peer->last_reply_time, now) != TimePoint::min();
  peer->failed_until = TimePoint::min();
  // A ping waits in the same connection as the other calls, so each predicts its round trip.
  const Duration transit = std::min<Duration>(
      now - start_time - reply.service_time_us() * Duration(1us), GetMaxPingWait());
  // A handshake takes several round trips, so it shows only a long queue.
  if (samples_link && !pauses_.WasPausedSince(start_time) &&
      (was_connected || transit > tuning_.ping_timeout / 2)) {
    pool_.controller->link().RecordCall(now, peer->path, transit, request_bytes + bytes->size());
  }
  peer->zone = reply.zone();
  CountTransfer(*peer, bytes->size());
  if (reply.is_stalled() && !reply.has_report() && pool_.controller->IsRecovering()) {
    // After an outage, each node would otherwise load the logs of all others and seal them.
    runtime_.Count<"node.stall_reports_ignored">();
    reply.set_is_stalled(false);
  }
  peer->is_stalled = reply.is_stalled();
  peer->are_writes_limited = reply.are_writes_limited();
  peer->store_error = reply.store_error();
  co_return reply;
}

bool PeerClient::HasReplyFromWriter(LogId log) const {
  return std::ranges::any_of(peers_, [log](const auto& entry) { return entry.second->log == log; });
}

// A copy of the pool has the same log with fewer segments, and any process answers a ping. So a
// position counts only if its sender has found this process in its own pool (S25).
void PeerClient::RecordPosition(Peer& peer, const pb::Request& request, const pb::Reply& reply) {
  const bool is_ping =
      request.namespace_name().empty() && request.body_case() == pb::Request::BODY_NOT_SET;
  if (!is_ping && reply.has_own_position()) {
    peer.log = {reply.own_position().log_id()};
    guard_.RecordAcknowledgedPosition(peer.log, reply.own_position().position());
  }
}

bool PeerClient::HasSpareBandwidth() const {
  return pool_.cpu_load->IsScarce(runtime_.GetTime()) ||
         pool_.controller->GetLinkState() == LinkState::kSpare;
}

LinkState PeerClient::GetPathState(const std::string& address) {
  const TimePoint now = runtime_.GetTime();
  // The delays of this thread count as transit, and packs would add to its work.
  if (pool_.cpu_load->IsScarce(now)) {
    return LinkState::kSpare;
  }
  return pool_.controller->link().GetPathState(now,
                                               address.empty() ? nullptr : &GetPeer(address)->path);
}

Duration PeerClient::GetTailTransit() const {
  return pool_.controller->link().GetTailTransit(runtime_.GetTime());
}

// It grows with the delay of the network, so that a late reply can still extend the timeout.
Duration PeerClient::GetMaxPingWait() const {
  return std::max(kMaxPingTimeoutFactor * tuning_.ping_timeout,
                  std::min(4 * GetTailTransit(), kMaxCongestedPingWait));
}

Duration PeerClient::GetPingSlack(const Peer& peer) const {
  const Duration transit =
      std::max(peer.path.max_transit.Get(runtime_.GetTime()), GetTailTransit());
  return transit > tuning_.ping_timeout / 2 ? 2 * transit : Duration::zero();
}

void PeerClient::CountTransfer(const Peer& peer, size_t size_bytes) {
  const bool is_in_other_zone =
      peer.last_reply_time != TimePoint::min() && peer.zone != identity_.zone;
  runtime_.Count<"peer.cross_zone_bytes">(is_in_other_zone ? size_bytes : 0);
}

Task<Result<pb::Reply>> PeerClient::WaitForFailure(PeerPointer peer) {
  TimePoint silence_start_time = runtime_.GetTime();
  const uint64_t relay_selection_count = peer->relay_selection_count;
  do {
    // Otherwise the pings would grow with the delay of the network, and add to it.
    const Duration delay =
        tuning_.ping_delay + std::min(GetPingSlack(*peer) / 2, kMaxExtraPingDelay);
    {
      const PauseDetector::WatchedTimer timer(pauses_, silence_start_time + delay);
      co_await SleepUntil(silence_start_time + delay);
    }
    if (peer->last_reply_time <= silence_start_time && !co_await IsReachable(peer->address)) {
      co_return GetUnreachableError(peer->address);
    }
    if (peer->relay_selection_count != relay_selection_count) {  // The route is still right.
      co_return MakeErrorReply(
          MakeError(StatusCode::kOverloaded, "the path to {} has changed", peer->address));
    }
    silence_start_time = peer->last_reply_time;
  } while (!peer->is_stalled);
  co_return MakeError(StatusCode::kUnavailable, "the node at {} cannot reach the store",
                      peer->address);
}

Future<bool> PeerClient::StartPing(const PeerPointer& peer) {
  if (!peer->ping) {
    pings_.Spawn(RunPing(peer, peer->ping.emplace()));
  }
  return *peer->ping;
}

// Outlives the ping's timeout, because a late reply tells an overloaded peer from a dead one.
Task<bool> PeerClient::SendPing(PeerPointer peer) {
  const TimePoint start_time = runtime_.GetTime();
  const Duration max_wait = GetMaxPingWait();
  const bool was_relayed = !peer->relay_address.empty();
  Result<pb::Reply> reply = co_await Send(peer, EncodePeerRequest({}), start_time + max_wait);
  if (was_relayed && reply.ok() && reply->code() == pb::Reply::FAILED) {  // The relay has failed.
    reply = co_await Send(peer, EncodePeerRequest({}), start_time + max_wait);
  }
  const bool is_answered = reply.ok() && reply->code() == pb::Reply::OK;
  const TimePoint now = runtime_.GetTime();
  if (is_answered && now - start_time > tuning_.ping_timeout / 2) {
    runtime_.Count<"node.slow_pings">();
  }
  co_return is_answered;
}

Task<> PeerClient::RunPing(PeerPointer peer, Future<bool> result) {
  const TimePoint start_time = runtime_.GetTime();
  const Duration timeout = tuning_.ping_timeout;
  TimePoint deadline = start_time + timeout + GetPingSlack(*peer);
  const Future<bool> reply = SpawnFuture(pings_, SendPing(peer));
  pings_.Spawn(SearchRelay(peer, reply));
  // The slack ends with the late replies that justify it.
  while (deadline > runtime_.GetTime() + RecentDelay::kLifetime &&
         !co_await reply.Wait(runtime_.GetTime() + RecentDelay::kLifetime)) {
    deadline = std::min(deadline, start_time + timeout + GetPingSlack(*peer));
  }
  const PauseDetector::WatchedTimer timer(pauses_, deadline);
  if (!co_await reply.Wait(deadline) && runtime_.GetTime() > deadline + timeout / 8) {
    co_await reply.Wait(runtime_.GetTime() + timeout);  // This node's own thread was late.
  }
  // A reply to any other call is as good as the reply to the ping.
  const bool is_reachable = (reply.IsReady() && reply.Get()) || peer->last_reply_time > start_time;
  if (!is_reachable) {
    runtime_.Count<"node.ping_failures">();
    peer->failed_until = runtime_.GetTime() + kFailureLifetimeFactor * timeout;
    peer->is_stalled = false;
    peer->relay_address.clear();
    // An earlier refusal does not describe a process that has started since, and is paused.
    peer->is_refusing = peer->is_refusing && reply.IsReady();
  }
  peer->ping.reset();
  result.Set(is_reachable);
}

}  // namespace deed
