#include "peer/request_scheduler.h"

#include <algorithm>
#include <utility>

#include "flow/standing_delay.h"

namespace deed {

RequestScheduler::Lane::Lane(RequestScheduler& scheduler, size_t requests_per_round,
                             Predicate is_blocked)
    : scheduler_(scheduler),
      requests_per_round_(requests_per_round),
      is_blocked_(std::move(is_blocked)) {}

bool RequestScheduler::Lane::TryStart(const FlowKey& key) {
  if (queue_.HasReadyFlow() || is_blocked_(key)) {
    return false;
  }
  // A thread that keeps up needs no timer for its rounds.
  if (const uint64_t count = scheduler_.runtime_.idle_count(); count != idle_count_) {
    idle_count_ = count;
    started_count_ = 0;
  }
  return ++started_count_ <= requests_per_round_;
}

Task<bool> RequestScheduler::Lane::WaitForTurn(FlowKey key, size_t size_bytes, TimePoint deadline) {
  scheduler_.runtime_.Count<"admission.queued_requests">();
  FairQueue::Entry entry(queue_, std::move(key), scheduler_.runtime_.GetTime(), size_bytes);
  scheduler_.flow_ready_.NotifyAll();
  co_return co_await entry.WaitUntilStarted(deadline);
}

void RequestScheduler::Lane::ResumeFlows(const std::string& namespace_name) {
  if (queue_.size() > 0) {
    queue_.ResumeFlows(namespace_name);
    scheduler_.flow_ready_.NotifyAll();
  }
}

Duration RequestScheduler::Lane::StartRound(TimePoint now) {
  Duration max_delay{};
  for (started_count_ = 0; started_count_ < requests_per_round_; ++started_count_) {
    const std::optional<Duration> delay = queue_.StartNext(now, is_blocked_);
    if (!delay) {
      break;
    }
    max_delay = std::max(max_delay, *delay);
  }
  return max_delay;
}

RequestScheduler::RequestScheduler(Runtime& runtime, const FlowTuning& tuning, CpuLoad& load,
                                   Lane::Predicate is_client_flow_blocked)
    : runtime_(runtime),
      tuning_(tuning),
      load_(load),
      clients_(*this, tuning.client_requests_per_round, std::move(is_client_flow_blocked)),
      leader_(*this, tuning.leader_requests_per_round, [](const FlowKey&) { return false; }) {
  tasks_.Spawn(RunRounds());
}

bool RequestScheduler::HasReadyFlow() const {
  return clients_.queue_.HasReadyFlow() || leader_.queue_.HasReadyFlow();
}

Task<> RequestScheduler::RunRounds() {
  while (true) {
    co_await flow_ready_.WaitUntil([this] { return HasReadyFlow(); });
    const TimePoint start_time = runtime_.GetTime();
    StandingDelay delay(tuning_.target_delay, tuning_.interval);
    TimePoint round_start_time = start_time;
    Duration mean_round_duration{};
    while (HasReadyFlow()) {
      co_await Sleep(runtime_, Duration::zero());  // Lets all running requests and all I/O advance.
      const TimePoint now = runtime_.GetTime();
      const Duration leader_delay = leader_.StartRound(now);
      // The time in which a flow was blocked says nothing about this thread.
      load_.queue_delay =
          std::min(std::max(leader_delay, clients_.StartRound(now)), now - start_time);
      if (delay.RecordSample(load_.queue_delay, now)) {
        load_.scarcity_end_time = now + tuning_.queue_lifetime;
      }
      // The age of the queue would show a flood only after much more of it had arrived.
      mean_round_duration += (now - std::exchange(round_start_time, now) - mean_round_duration) / 8;
      const size_t round_count = clients_.queue_.size() / tuning_.client_requests_per_round;
      load_.is_saturated = clients_.queue_.HasReadyFlow() && load_.IsScarce(now) &&
                           mean_round_duration * round_count > tuning_.max_client_queue_delay;
    }
    load_.queue_delay = {};
    load_.is_saturated = false;
  }
}

}  // namespace deed
