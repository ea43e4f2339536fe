#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "attempt/pool_access.h"
#include "deed/node.h"
#include "flow/credit_policy.h"
#include "peer/credit_window.h"
#include "peer/demand_meter.h"
#include "peer/request_scheduler.h"

namespace deed {

// Returns the flow of `request`, or nullopt for a probe or another request that never waits.
std::optional<FlowKey> ClassifyRequest(const pb::Request& request);

// Decides all backpressure of one node: when the requests of its clients start, when it executes
// requests as a leader, which credits it grants, and which it obeys. See journal/admission.md.
class AdmissionController {
 public:
  // The operations of one namespace may hold a quarter of `buffer_limit_bytes` before its clients
  // wait. `is_split` returns true for a namespace that is known to have several shards.
  AdmissionController(PoolAccess& pool, const FlowTuning& tuning, uint64_t buffer_limit_bytes,
                      std::function<bool(std::string_view)> is_split);

  // --- The node of the caller.

  // Waits until a client's request may read its body. Fails with kOverloaded at `deadline`, or if
  // the node is overloaded and `has_caller_left` returns true.
  Task<Status> AdmitClientRequest(FlowKey key, TimePoint deadline,
                                  std::function<bool()> has_caller_left);

  // The payload of an operation counts until the result is destroyed. `namespace_name` must outlive
  // the result.
  [[nodiscard]] auto TrackPayload(const std::string& namespace_name, uint64_t size_bytes) {
    const std::shared_ptr<CallerState> state = GetCallerState({namespace_name});
    state->payload_bytes += size_bytes;
    return absl::Cleanup([=, this, &namespace_name] {
      state->payload_bytes -= size_bytes;
      if (state->payload_bytes + size_bytes > max_namespace_payload_bytes_) {
        ResumeClients(namespace_name);
      }
    });
  }

  // Call it after `is_split` may have become true for the namespace.
  void ResumeClients(const std::string& namespace_name) {
    scheduler_.clients().ResumeFlows(namespace_name);
  }

  // See DemandMeter.
  double RecordArrival(const std::string& namespace_name, double operation_count) {
    return GetCallerState({namespace_name})
        ->demand.RecordArrival(operation_count, runtime_.GetTime());
  }

  // All operations of a namespace share one window, and its reads another.
  std::shared_ptr<CreditWindow> GetWindow(const FlowKey& key) { return GetCallerState(key); }

  // Applies the grant of a leader on another node.
  void ObeyGrant(const pb::Grant& grant, CreditWindow& window);

  // --- The leader.

  // Returns true if a request may be executed at once. Otherwise call WaitAsLeader.
  // `log_fraction` is the share of the log's capacity that is unproven.
  bool TryStartAsLeader(const FlowKey& key, double log_fraction);
  // Fails with kOverloaded, early enough for the reply to reach a caller that leaves at `deadline`.
  Task<Status> WaitAsLeader(FlowKey key, size_t size_bytes, TimePoint deadline);

  // Returns the grant for a caller that had `used_count` requests in flight.
  pb::Grant GrantCredits(const FlowKey& key, uint64_t used_count, double log_fraction);

  AdmissionStatus GetStatus();

 private:
  struct CallerState : CreditWindow {
    using CreditWindow::CreditWindow;

    DemandMeter demand;
    uint64_t payload_bytes = 0;
  };

  const std::shared_ptr<CallerState>& GetCallerState(const FlowKey& key);
  bool IsClientFlowBlocked(const FlowKey& key) const;
  void RecordReply(pb::Grant::Reason reason);
  pb::Grant::Reason GetReason() const;

  // Returns the greater of `byte_fraction` and the share of the log that its delay amounts to.
  double ComputeLogFraction(double byte_fraction) const;

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const FlowTuning tuning_;
  const uint64_t max_namespace_payload_bytes_;
  const std::function<bool(std::string_view)> is_split_;
  InlineLimit inline_limit_{tuning_, runtime_.GetTime()};

  absl::flat_hash_map<FlowKey, std::shared_ptr<CallerState>> states_;
  size_t next_sweep_size_ = 0;  // Of `states_`.

  pb::Grant::Reason reason_ = pb::Grant::NONE;
  TimePoint reason_end_time_ = TimePoint::min();
  // The replies of the current period, and their rate in the previous one.
  TimePoint period_start_time_ = runtime_.GetTime();
  uint64_t reply_count_ = 0;
  uint64_t replies_per_second_ = 0;

  RequestScheduler scheduler_;
};

}  // namespace deed
