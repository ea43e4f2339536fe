#include "peer/admission_controller.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

// A full queue still takes the first request of a flow, so it rejects only flows with a backlog.
constexpr size_t kMaxLeaderQueueSize = 32'768;
constexpr Duration kStatusPeriod = 1s;
constexpr size_t kMinSweepSize = 64;

FlowKey GetWindowKey(const FlowKey& key) {
  return {key.namespace_name, key.kind == RequestKind::kRead ? key.kind : RequestKind::kPublish};
}

}  // namespace

std::optional<FlowKey> ClassifyRequest(const pb::Request& request) {
  if (request.has_execute()) {
    const auto& mutations = request.execute().mutations();
    const bool is_publish = mutations.size() == 1 && mutations[0].type() == pb::Mutation::PUT;
    return FlowKey{request.namespace_name(),
                   is_publish ? RequestKind::kPublish : RequestKind::kTransaction};
  }
  if (request.has_resolve() || request.has_lookup() || request.has_list() ||
      request.has_history() || request.has_view_query() || request.has_find_operation_id() ||
      request.has_find_live_parts() ||
      (request.has_cut() && request.cut().round() == pb::CutRequest::DRAIN)) {
    return FlowKey{request.namespace_name(), RequestKind::kRead};
  }
  return std::nullopt;
}

AdmissionController::AdmissionController(PoolAccess& pool, const FlowTuning& tuning,
                                         uint64_t buffer_limit_bytes,
                                         std::function<bool(std::string_view)> is_split)
    : pool_(pool),
      tuning_(tuning),
      max_namespace_payload_bytes_(buffer_limit_bytes / 4),
      is_split_(std::move(is_split)),
      scheduler_(runtime_, tuning_, *pool.cpu_load,
                 std::bind_front(&AdmissionController::IsClientFlowBlocked, this)) {
  pool.controller->set_tuning(tuning);
}

Task<Status> AdmissionController::AdmitClientRequest(FlowKey key, TimePoint deadline,
                                                     std::function<bool()> has_caller_left) {
  RequestScheduler::Lane& lane = scheduler_.clients();
  if (!lane.TryStart(key)) {
    // Even a request with a timeout of zero outlasts a burst.
    deadline = std::max(deadline, runtime_.GetTime() + tuning_.interval);
    const double operation_count = key.kind == RequestKind::kRead ? 0 : 1;
    RecordArrival(key.namespace_name, operation_count);
    if (!co_await lane.WaitForTurn(key, /*size_bytes=*/0, deadline)) {
      co_return Status(
          StatusCode::kOverloaded,
          "timeout before the request started: the node or the namespace has a backlog");
    }
    // The submission counts it again.
    RecordArrival(key.namespace_name, -operation_count);
  }
  if (GetReason() != pb::Grant::NONE && has_caller_left()) {
    co_return Status(StatusCode::kOverloaded, "the client closed its connection during a backlog");
  }
  co_return Status();
}

auto AdmissionController::GetCallerState(const FlowKey& key)
    -> const std::shared_ptr<CallerState>& {
  if (states_.size() >= next_sweep_size_) {
    absl::erase_if(states_, [](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->IsIdle();
    });
    next_sweep_size_ = std::max(kMinSweepSize, 2 * states_.size());
  }
  std::shared_ptr<CallerState>& state = states_[GetWindowKey(key)];
  if (state == nullptr) {
    const auto on_drained = [this, name = key.namespace_name] { ResumeClients(name); };
    state = std::make_shared<CallerState>(runtime_, tuning_, on_drained);
  }
  return state;
}

void AdmissionController::ObeyGrant(const pb::Grant& grant, CreditWindow& window) {
  window.RecordGrant(grant);
  RecordReply(grant.reason() == pb::Grant::NONE ? grant.reason() : pb::Grant::LEADER);
}

// A slow link needs longer for a full log than its callers wait, and they would then send each
// operation again. A store that is slow or throttles for other reasons needs more in flight
// instead.
double AdmissionController::ComputeLogFraction(double byte_fraction) const {
  if (pool_.controller->GetLinkState() != LinkState::kCongested ||
      pool_.controller->writes().IsLimited()) {
    return byte_fraction;
  }
  return std::max(byte_fraction, tuning_.target_log_fraction * pool_.controller->log_delay() /
                                     tuning_.target_log_delay);
}

bool AdmissionController::TryStartAsLeader(const FlowKey& key, double log_fraction) {
  const bool is_started = scheduler_.leader().TryStart(key);
  if (key.kind != RequestKind::kRead) {
    // A pack costs a store request, which is scarcer than the leader while the store is throttling.
    inline_limit_.RecordOperation(
        (!is_started || ComputeLogFraction(log_fraction) > tuning_.target_log_fraction / 2) &&
            !pool_.controller->writes().IsLimited(),
        runtime_.GetTime());
  }
  return is_started;
}

Task<Status> AdmissionController::WaitAsLeader(FlowKey key, size_t size_bytes, TimePoint deadline) {
  RequestScheduler::Lane& lane = scheduler_.leader();
  const FairQueue& queue = lane.queue();
  const bool is_full = (queue.size() >= kMaxLeaderQueueSize ||
                        queue.size_bytes() >= tuning_.max_leader_queue_bytes) &&
                       queue.HasFlow(key);
  const TimePoint now = runtime_.GetTime();
  if (is_full || !co_await lane.WaitForTurn(key, size_bytes, now + (deadline - now) / 2)) {
    runtime_.Count<"admission.rejected_requests">();
    co_return MakeError(StatusCode::kOverloaded, "the leader of namespace {} has a backlog",
                        QuoteText(key.namespace_name));
  }
  co_return Status();
}

pb::Grant AdmissionController::GrantCredits(const FlowKey& key, uint64_t used_count,
                                            double log_fraction) {
  const TimePoint now = runtime_.GetTime();
  // Transactions share the credits of publishes, whose queue is usually the longer one.
  const FairQueue& queue = scheduler_.leader().queue();
  const Duration delay = std::max(queue.GetDelay(key, now), queue.GetDelay(GetWindowKey(key), now));
  const Duration service_time = pool_.control_writes.latency.median() * 3 / 2;
  // Near an overload, callers have a backlog and use every new credit at once.
  double factor = GetReason() == pb::Grant::NONE && delay == Duration::zero()
                      ? kMaxCreditFactor
                      : ComputeQueueFactor(delay, tuning_.target_delay, service_time);
  pb::Grant grant;
  const bool is_standing = delay > tuning_.target_delay && pool_.cpu_load->IsScarce(now);
  grant.set_reason(is_standing ? pb::Grant::CPU : pb::Grant::NONE);
  if (key.kind != RequestKind::kRead) {
    if (const double fraction = ComputeLogFraction(log_fraction);
        fraction > tuning_.target_log_fraction) {
      grant.set_reason(pb::Grant::LOG);
      factor = std::min(factor, tuning_.target_log_fraction / fraction);
    }
    if (const std::optional<uint64_t> limit_bytes = inline_limit_.GetLimitBytes()) {
      grant.set_inline_limit_bytes(*limit_bytes);
    }
  }
  grant.set_credit_count(ComputeCreditCount(used_count, factor));
  RecordReply(grant.reason());
  return grant;
}

AdmissionStatus AdmissionController::GetStatus() {
  AdmissionStatus status{.queue_delay_ms = static_cast<uint64_t>(pool_.cpu_load->queue_delay / 1ms),
                         .queued_request_count = scheduler_.clients().queue().size() +
                                                 scheduler_.leader().queue().size()};
  for (const auto& [key, state] : states_) {
    status.queued_request_count += state->waiter_count();
  }
  if (const pb::Grant::Reason reason = GetReason(); reason != pb::Grant::NONE) {
    status.reason = absl::AsciiStrToLower(pb::Grant::Reason_Name(reason));
    status.requests_per_second = replies_per_second_;
  }
  return status;
}

// A request without a credit would only hold memory that other namespaces need. The window of a
// split namespace is that of its root, whose backlog does not delay new requests.
bool AdmissionController::IsClientFlowBlocked(const FlowKey& key) const {
  const auto entry = states_.find(GetWindowKey(key));
  return entry != states_.end() &&
         (entry->second->payload_bytes > max_namespace_payload_bytes_ ||
          (entry->second->waiter_count() > 0 && !is_split_(key.namespace_name)));
}

void AdmissionController::RecordReply(pb::Grant::Reason reason) {
  const TimePoint now = runtime_.GetTime();
  if (reason != pb::Grant::NONE) {
    reason_ = reason;
    reason_end_time_ = now + kStatusPeriod;
  }
  if (const Duration elapsed = now - period_start_time_; elapsed >= kStatusPeriod) {
    replies_per_second_ = std::exchange(reply_count_, 0) * 1000 / (elapsed / 1ms);
    period_start_time_ = now;
  }
  ++reply_count_;
}

pb::Grant::Reason AdmissionController::GetReason() const {
  const TimePoint now = runtime_.GetTime();
  if (pool_.cpu_load->IsScarce(now)) {
    return pb::Grant::CPU;
  }
  return now < reason_end_time_ ? reason_ : pb::Grant::NONE;
}

}  // namespace deed
