#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "flow/flow_tuning.h"
#include "format/peer.pb.h"
#include "peer/fair_queue.h"

namespace deed {

// The credits of one node for the operations, or for the reads, of one namespace. A request holds
// one while it is at the leader, so a backlog waits at its callers and is sent only once.
class CreditWindow {
 public:
  // One credit, or the wait for it.
  class Credit {
   public:
    Credit(std::shared_ptr<CreditWindow> window, RequestKind kind);
    Credit(const Credit&) = delete;
    Credit& operator=(const Credit&) = delete;
    ~Credit();

    bool IsGranted() const { return !entry_ || entry_->IsStarted(); }
    // Requires that it is not granted. Returns false if `deadline` passes first.
    Task<bool> WaitUntilGranted(TimePoint deadline) {
      return entry_->WaitUntilStarted(deadline);  // NOLINT(bugprone-unchecked-optional-access)
    }

   private:
    const std::shared_ptr<CreditWindow> window_;
    std::optional<FairQueue::Entry> entry_;
  };

  // Calls `on_drained` when the last waiter has its credit or has left.
  CreditWindow(Runtime& runtime, const FlowTuning& tuning, std::function<void()> on_drained)
      : runtime_(runtime), tuning_(tuning), on_drained_(std::move(on_drained)) {}

  // Applies the `grant` of a reply. A leader that is not overloaded only raises the credits.
  void RecordGrant(const pb::Grant& grant);

  // Call it before a request to the leader of `term` takes its credit. After a failover, the
  // backlogs of all callers together would delay the other shards of the new leader. So the window
  // then starts again with one credit. It does not if it has just done so, because the short terms
  // of a partition would never drain its backlog.
  void EnterTerm(uint64_t term);

  // Returns true if a payload of this size should bypass the leader.
  bool ExceedsInlineLimit(uint64_t payload_bytes) const;

  // Returns true if a recent grant has lowered the credits.
  bool IsLeaderOverloaded() const;

  // Returns true if the window is unused, and no different from a new one.
  bool IsIdle() const { return used_count_ == 0 && IsGrantExpired(); }
  size_t credit_count() const { return credit_count_; }
  size_t used_count() const { return used_count_; }
  size_t waiter_count() const { return waiters_.size(); }

 private:
  bool IsGrantExpired() const;
  void StartWaiters();

  Runtime& runtime_;
  const FlowTuning& tuning_;
  const std::function<void()> on_drained_;
  size_t credit_count_ = tuning_.initial_credit_count;
  size_t used_count_ = 0;
  FairQueue waiters_;
  bool has_had_waiter_ = false;  // Since the last call of `on_drained_`.
  TimePoint last_grant_time_ = TimePoint::min();
  uint64_t term_ = 0;
  TimePoint slow_start_time_ = TimePoint::min();
  TimePoint last_overload_time_ = TimePoint::min();
  std::optional<uint64_t> inline_limit_bytes_;
};

}  // namespace deed
