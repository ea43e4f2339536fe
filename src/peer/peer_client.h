#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "flow/link_monitor.h"
#include "format/peer.pb.h"
#include "peer/pause_detector.h"
#include "peer/peer_tuning.h"
#include "peer/peer_verifier.h"
#include "pool/node_identity.h"
#include "runtime/peer_transport.h"
#include "runtime/single_flight.h"
#include "runtime/task_scope.h"

namespace deed {

class Caller;

// A request and the file bytes that its contents refer to.
struct PeerRequest {
  pb::Request message;
  Cord payload = {};
  Caller* caller = nullptr;  // S92: if set, the request is sent only while it waits. Not encoded.
};

Cord EncodePeerRequest(const PeerRequest& request);
Result<PeerRequest> DecodePeerRequest(const Cord& bytes);

// Calls other nodes. A call may wait for the store for a long time, so pings and not timeouts tell
// a slow leader from one that is paused or cut off.
//
// A peer is unreachable only if no path leads to it. While a ping is overdue, it is repeated
// through a few other nodes, and the calls then follow the relay that has answered, until the
// direct path answers again. So a partial partition moves no shard. peer_relay.cc has that part.
class PeerClient {
 public:
  // `transport` is null for a node that calls no peer.
  PeerClient(PoolAccess& pool, const NodeIdentity& identity, const PeerTuning& tuning,
             PeerVerifier& verifier, PeerTransport* transport);
  PeerClient(const PeerClient&) = delete;
  PeerClient& operator=(const PeerClient&) = delete;
  ~PeerClient();

  // Fails as soon as the peer is unreachable or reports that it is stalled.
  Task<Result<pb::Reply>> Call(std::string address, PeerRequest& request, TimePoint deadline);

  // Serves a request with `relay_to_address`, whose sender is verified (S25).
  Task<pb::Reply> ServeRelay(const PeerRequest& request, TimePoint deadline);

  // Returns true if the peer answers a ping.
  Task<bool> IsReachable(std::string address);

  // Returns true if the peer has not replied since a recent ping failed.
  bool HasFailed(const std::string& address);

  // Returns true if the replies of several peers have lately been late. A missing reply then
  // suggests a full link, to which a takeover would add load.
  bool IsNetworkCongested() const { return GetTailTransit() > tuning_.ping_timeout; }
  // Returns the state of the path to the leader at `address`, which is empty for this node.
  LinkState GetPathState(const std::string& address);
  // Returns false if this node's link has any queue that fewer bytes would shorten.
  bool HasSpareBandwidth() const;

  // Records a process that a verified peer has verified in turn (S25).
  void AddVerifiedProcess(const std::string& address, uint64_t process_id);

  // Returns true if the peer is reachable and reported that it cannot reach the store. The report
  // does not count while this node recovers from a delay of the store itself.
  bool IsStalled(const std::string& address);
  // Returns true if the last reply of the node stated that the store throttles its writes.
  bool AreWritesLimited(const std::string& address) { return GetPeer(address)->are_writes_limited; }
  // Returns the repeated store error that the last reply of the node named, or nothing.
  std::string GetStoreError(const std::string& address);

  // Returns true if the peer has refused the latest connection. So does a firewall.
  bool IsRefusing(const std::string& address);
  // Returns true if the peer has closed a connection lately, and refuses new ones.
  bool AppearsExited(const std::string& address);
  // Tells the successor of the leader at `address` what this node has seen of that leader.
  void AddLeaderReport(const std::string& address, pb::Request& request);
  // Records that another node has seen the peer exit, and waits until the peer has refused this
  // node too, or has not.
  Task<> ConfirmReportedExit(std::string address);

  const PeerTuning& tuning() const { return tuning_; }

  // Returns true if a reply of the writer of `log` has stated its position.
  bool HasReplyFromWriter(LogId log) const;

 private:
  struct Peer {
    std::string address;
    LinkMonitor::Path path;
    uint64_t verified_process_id = 0;
    TimePoint last_reply_time = TimePoint::min();
    TimePoint close_time = TimePoint::min();  // Of a connection with this node or another.
    // Until this time, calls fail without waiting for another ping timeout.
    TimePoint failed_until = TimePoint::min();
    LogId log;
    bool is_stalled = false;
    bool are_writes_limited = false;
    std::string store_error;
    bool is_refusing = false;
    std::string zone;
    std::optional<Future<bool>> ping;
    std::string relay_address;  // Set while the calls pass through that node.
    uint64_t relay_selection_count = 0;
    TimePoint direct_probe_time = TimePoint::min();  // The earliest for the next one.
  };
  using PeerPointer = std::shared_ptr<Peer>;

  PeerPointer GetPeer(const std::string& address);
  Task<Result<pb::Reply>> SendVerified(PeerPointer peer, PeerRequest& request, TimePoint deadline);
  Task<Status> VerifyCallee(const Peer& peer, const pb::Process& callee, TimePoint deadline);
  Task<Result<pb::Reply>> Send(PeerPointer peer, Cord request, TimePoint deadline,
                               bool samples_link = true);
  // Returns the serialized reply, like PeerTransport::Call.
  Task<Result<Cord>> CallThroughRelay(std::string relay_address, std::string address, Cord request,
                                      TimePoint deadline);
  Task<Result<Cord>> CallThroughSelectedRelay(PeerPointer peer, Cord request, TimePoint deadline);
  Task<> ProbeDirectPath(PeerPointer peer);
  // Sets `ping_reply` if it is overdue and a relay reaches `peer`.
  Task<> SearchRelay(PeerPointer peer, Future<bool> ping_reply);
  std::vector<std::string> SelectRelayCandidates(const Peer& peer) const;
  Task<Result<pb::Reply>> WaitForFailure(PeerPointer peer);
  Future<bool> StartPing(const PeerPointer& peer);
  Task<bool> SendPing(PeerPointer peer);
  Task<> RunPing(PeerPointer peer, Future<bool> result);
  void RecordPosition(Peer& peer, const pb::Request& request, const pb::Reply& reply);
  Duration GetTailTransit() const;
  Duration GetMaxPingWait() const;
  Duration GetPingSlack(const Peer& peer) const;
  void CountTransfer(const Peer& peer, size_t size_bytes);

  PoolAccess& pool_;
  Runtime& runtime_;
  PoolGuard& guard_ = *pool_.guard;
  const NodeIdentity& identity_;
  const PeerTuning tuning_;
  PeerVerifier& verifier_;
  PeerTransport* transport_;
  absl::flat_hash_map<std::string, PeerPointer> peers_;
  PauseDetector pauses_{runtime_};
  TaskScope pings_;
  SingleFlight<uint64_t> verifications_{runtime_};  // By process id.
};

}  // namespace deed
