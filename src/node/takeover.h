#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "node/namespace_loader.h"
#include "node/own_log.h"
#include "node/peer_client.h"

namespace deed {

// The search for a working leader of one namespace. If there is none, or if this node must lead,
// it ends the current term by a release or a seal and binds the next (S10).
class Takeover {
 public:
  // The address of a remote leader, or nullopt if this node leads.
  using Leadership = std::optional<std::string>;

  Takeover(NodeContext& context, OwnLog& own_log, PeerClient& peers, LogTailCache& tails,
           std::string name);

  // Makes Run take the namespace from a working leader too.
  // With `defers_to_rank`, a leader that has a higher gather rank than this node keeps it.
  void RequireLocalLeader(bool defers_to_rank) {
    defers_to_rank_ = defers_to_rank && (defers_to_rank_ || !must_lead_);
    must_lead_ = true;
  }

  // Makes Run load the namespace before it asks a working leader for a release. That takes longer,
  // but the namespace is without a leader only while the last segments are read.
  void RequirePreload() { must_preload_ = true; }

  // Lets Run continue until `deadline`.
  void ExtendDeadline(TimePoint deadline) { deadline_ = std::max(deadline_, deadline); }

  Task<Result<Leadership>> Run();

  // Returns the latest transient error, which explains a timeout.
  const Status& last_error() const { return last_error_; }

 private:
  enum class LeaderHealth { kServing, kStalled, kAbsent };

  // What this node has observed of one term.
  struct Watch {
    uint64_t term = 0;
    uint64_t claimant_log_id = 0;
    TimePoint claim_seen_time;
    bool has_claimed = false;
    std::optional<TimePoint> request_time;
    std::optional<uint64_t> end_position;
    TimePoint progress_time;
    bool has_log_advanced = false;
  };

  // Each returns nullopt if the search continues.
  Task<Result<std::optional<Leadership>>> Step(TimePoint deadline);
  Task<Result<std::optional<Leadership>>> WaitForClaimant(std::string address);
  Task<Result<std::optional<Leadership>>> Contest(LeaderPointer leader, LeaderHealth health,
                                                  TimePoint deadline);
  Task<Result<std::optional<Leadership>>> Bind(LeaderPointer leader, TimePoint deadline);

  Task<LeaderHealth> ProbeLeader(TimePoint deadline);
  Task<Result<bool>> LoadUnlessRecovered(LeaderHealth health, TimePoint deadline);
  Task<Status> ReplaceClaim(uint64_t old_log_id, uint64_t new_log_id, TimePoint deadline);
  Task<Status> AskForRelease(LeaderHealth health, TimePoint deadline);
  bool IsSealDue(LeaderHealth health, TimePoint refresh_start_time);
  Duration GetSealGrace() const;

  NodeContext& context_;
  OwnLog& own_log_;
  PeerClient& peers_;
  const std::string name_;
  NamespaceLoader loader_;
  bool must_lead_ = false;
  bool defers_to_rank_ = false;
  bool must_preload_ = false;
  TimePoint deadline_;
  Status last_error_;
  std::optional<BindingRevision> binding_;  // Unset if it must be read again.
  Watch watch_;
};

}  // namespace deed
