#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "catalog/namespace_state.h"
#include "format/peer.pb.h"
#include "log/checkpoint.h"
#include "log/head_monitor.h"
#include "log/log_writer.h"
#include "node/node_context.h"
#include "node/recent_removals.h"
#include "node/unproven_edits.h"

namespace deed {

// One term of a namespace, at its leader.
struct LedNamespace {
  std::string name;
  uint64_t term = 0;
  TimePoint adoption_time;
  // Includes the records that are appended but not yet proven.
  NamespaceState state;
  UnprovenEdits unproven_edits;
  uint64_t appended_position = 0;
  RecentRemovals recent_removals;

  // Transactions that wait for other namespaces defer a release (S12).
  int lock_count = 0;
  bool is_release_requested = false;
  bool is_released = false;
  bool is_release_deferred = false;
  bool is_frozen = false;  // The large record that is in progress reads or changes it.
  TimePoint last_peer_request_time = TimePoint::min();
};

using LedNamespacePointer = std::shared_ptr<LedNamespace>;

// Returns a change of `led`'s term that has no effect yet.
Change CreateChange(const LedNamespace& led);

// One open log and the namespaces that it leads. Once the log has ended it leads none.
class Leader {
 public:
  Leader(NodeContext& context, LogId log, Revision<pb::Head> head, Epoch min_epoch);

  // Returns null unless the namespace is being served.
  LedNamespacePointer Find(std::string_view name) const;

  // Starts serving a term whose binding is proven to name this log (S10).
  void Adopt(std::string name, uint64_t term, NamespaceState state);

  // Applies `record` to its namespaces and appends it. Returns its position. Requires that
  // CanAppend holds for each of them.
  uint64_t Append(Record record);

  // The same for the record of an operation. Returns its receipt, with the slot that holds it.
  pb::Receipt AppendOperation(Record record);
  bool CanAppend(std::string_view name) const;

  // Runs `plan`, which reads the `frozen` namespaces, on a worker thread, and appends its record in
  // steps, so that the node keeps answering pings. Meanwhile the leader is busy. Its other
  // namespaces are read throughout, and changed until the first step. Requires that it is not busy.
  void StartLargeAppend(std::vector<LedNamespacePointer> frozen,
                        std::move_only_function<Record()> plan);
  bool is_busy() const { return is_busy_; }
  Task<Status> WaitUntilIdle(TimePoint deadline);

  // `observer` is called after each change is applied to its namespace. It may be null.
  using ChangeObserver = std::function<void(const LedNamespace&, const Change&)>;
  void SetChangeObserver(ChangeObserver observer) { change_observer_ = std::move(observer); }

  // Answers a query after the proofs that S15 requires. With `shared_part`, a resolved part is
  // stored there instead of being copied into the reply.
  Task<pb::Reply> Query(LedNamespacePointer led, const pb::Request& request, TimePoint deadline,
                        PartPointer* shared_part = nullptr);

  // Returns the position that must be proven for `reply`, a result of FindOutcome on `led`.
  uint64_t GetOutcomePosition(const LedNamespace& led, const pb::Reply& reply) const;

  // Releases `term` as soon as it is not locked. Does nothing unless it is being served.
  void RequestRelease(std::string_view name, uint64_t term);
  void Unlock(LedNamespace& led);
  // Requests the release and waits until it is in effect.
  Task<Status> Release(LedNamespacePointer led, TimePoint deadline);
  bool HasReleased(const std::string& name, uint64_t term) const;

  // Serves no further request. Appended records are still proven and answered.
  void StopServing() { is_stopped_ = true; }
  bool IsServing() const { return !is_stopped_ && !writer_.is_ended(); }

  // Returns the time for which a write or a head read has been waiting for the store.
  Duration GetStallDuration() const;

  // Returns the least of `epoch` and the members of `active_pins`.
  Epoch LimitEpoch(Epoch epoch) const;
  void SetMinEpoch(Epoch epoch) { min_epoch_ = epoch; }
  Epoch min_epoch() const { return min_epoch_; }
  // The pins of this leader's own reads for copies, which would otherwise become stale.
  std::multiset<Epoch>& active_pins() { return active_pins_; }

  // Returns the terms adopted since the previous call, including those already released.
  std::vector<LedNamespacePointer> TakeAdoptedTerms();
  // Returns the time of the oldest adoption that TakeAdoptedTerms has not returned.
  TimePoint first_adoption_time() const { return first_adoption_time_; }

  const std::map<std::string, LedNamespacePointer, std::less<>>& namespaces() const {
    return namespaces_;
  }
  LogId log() const { return writer_.log(); }
  LogWriter& writer() { return writer_; }
  HeadMonitor& head() { return head_; }

 private:
  Task<> RunLargeAppend(std::vector<LedNamespacePointer> frozen,
                        std::move_only_function<Record()> plan);
  uint64_t AppendRecord(Record& record, LogWriter::ChangeVisitor visit);
  void ApplyChange(const Change& change, const pb::Slot& slot);
  void HandleHeadRequest(const pb::NamespaceTerm& request);
  Task<> ReleaseIfStillClaimed(LedNamespacePointer led);
  void ReleaseIfUnlocked(LedNamespace& led);

  NodeContext& context_;
  Epoch min_epoch_;
  std::multiset<Epoch> active_pins_;
  bool is_stopped_ = false;
  bool is_busy_ = false;
  bool is_record_open_ = false;
  Condition idle_;
  ChangeObserver change_observer_;
  std::map<std::string, LedNamespacePointer, std::less<>> namespaces_;
  std::vector<LedNamespacePointer> adopted_terms_;
  TimePoint first_adoption_time_ = kNoDeadline;
  // The newest released term of each namespace.
  std::map<std::string, uint64_t> released_terms_;
  Condition released_;
  LogWriter writer_;
  HeadMonitor head_;
  TaskScope large_append_;
  TaskScope deferred_releases_;
};

using LeaderPointer = std::shared_ptr<Leader>;

}  // namespace deed
