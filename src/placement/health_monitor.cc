#include "placement/health_monitor.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr size_t kWitnessCount = 3;
// Brownouts make single requests a few times slower than others, but hardly by this factor.
constexpr int kOutlierFactor = 5;
constexpr Duration kCheckTimeout = 3s;
// While all nodes are slow, the checks become rare.
constexpr Duration kMinCheckDelay = 100ms;
constexpr Duration kMaxCheckDelay = 3s;
// A leader with a backlog has a late segment at least this often.
constexpr Duration kBacklogLifetime = 5s;
constexpr int kMaxRelapseFactor = 16;
// A lowered capacity doubles in about two minutes.
constexpr double kCapacityGrowthPerSample = 1.0006;

// Another node would share the limit of the bucket.
bool IsLimited(PoolAccess& pool) {
  return pool.controller->writes().IsLimited() && !pool.controller->writes().IsAtMinLimit();
}

}  // namespace

Task<> HealthMonitor::Run() {
  uint64_t work_count = dependencies_.traffic.work_count();
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    const TimePoint due_time =
        start_time +
        runtime_.AddJitter(congestion_.is_late() ? kSampleInterval / 2 : kSampleInterval);
    co_await SleepUntil(due_time);
    const TimePoint now = runtime_.GetTime();
    dependencies_.pool.delay.set_log_delay(GetStoreDelay());
    const bool was_congested = is_congested();
    const uint64_t previous_count = std::exchange(work_count, dependencies_.traffic.work_count());
    congestion_.AddSample(now - due_time, now - start_time, work_count - previous_count,
                          tuning_.get_thread_cpu_time());
    surge_.AddSample(now - start_time, work_count - previous_count);
    capacity_ = std::min(tuning_.capacity, capacity_ * kCapacityGrowthPerSample);
    if (dependencies_.pool.controller->repeat_budget().GetBytes(now) <
        RepeatBudget::kMaxBytes / 4) {
      last_queue_time_ = now;
    }
    if (GetStoreDelay() > tuning_.slow_store_delay) {
      backlog_end_time_ = now + kBacklogLifetime;
    }
    if (is_congested() && !was_congested) {
      capacity_ = std::min(capacity_,
                           std::max(tuning_.busy_load, dependencies_.traffic.GetTotalLoad() / 2));
      changed_.NotifyAll();
    }
    if (checks_.size() > 0) {
      continue;
    }
    if (!dependencies_.policy.degradation().empty()
            ? now >= recovery_time_
            : congestion_.HasSlowedDown() || GetStoreDelay() > tuning_.slow_store_delay) {
      checks_.Spawn(CheckSuspicion());
    } else if (GetStoreDelay() < tuning_.slow_store_delay) {
      check_delay_ = check_delay_ * 9 / 10;
    }
  }
}

bool HealthMonitor::HasSpareBandwidth() const {
  return runtime_.GetTime() - last_queue_time_ >= tuning_.min_uncongested_duration;
}

bool HealthMonitor::HasBacklog() const {
  return is_congested() || runtime_.GetTime() < backlog_end_time_;
}

bool HealthMonitor::IsStoreTroubled() const {
  return GetStoreDelay() > tuning_.slow_store_delay || IsLimited(dependencies_.pool);
}

bool HealthMonitor::AreWritesThrottled() const {
  return dependencies_.pool.controller->writes().IsLimited();
}

Task<> HealthMonitor::CheckSuspicion() {
  const bool was_degraded = !dependencies_.policy.degradation().empty();
  if (congestion_.HasSlowedDown() && co_await IsThreadAnOutlier()) {
    Degrade(congestion_.IsStarved() ? "its thread is saturated and gets almost no CPU time"
                                    : "its thread is saturated by no more than its usual work");
  } else if ((is_store_path_slow_ ||
              (GetStoreDelay() > tuning_.slow_store_delay && !surge_.IsRecent())) &&
             co_await IsStorePathAnOutlier()) {
    is_store_path_slow_ = true;
    Degrade("its requests to the store are far slower than those of its peers");
  } else if (was_degraded) {
    GetLogger().info("this node is no longer degraded");
    is_store_path_slow_ = false;
    dependencies_.policy.SetDegradation({});
  } else {
    check_delay_ = std::clamp(2 * check_delay_, kMinCheckDelay, kMaxCheckDelay);
    co_await Sleep(runtime_, check_delay_);
  }
}

// A node that has lost its work cannot show that its thread is fast again, so it has to try.
void HealthMonitor::Degrade(std::string reason) {
  const TimePoint now = runtime_.GetTime();
  const bool was_healthy = dependencies_.policy.degradation().empty();
  if (was_healthy) {
    runtime_.Count<"node.degradations">();
    GetLogger().warn("this node is degraded, and gives up its namespaces: {}", reason);
    degraded_duration_ =
        std::clamp(now < recovery_time_ + degraded_duration_ ? 2 * degraded_duration_ : Duration(),
                   tuning_.degraded_duration, kMaxRelapseFactor * tuning_.degraded_duration);
  }
  recovery_time_ = now + (was_healthy ? degraded_duration_ : tuning_.degraded_duration / 4);
  dependencies_.policy.SetDegradation(std::move(reason));
  changed_.NotifyAll();
}

Task<bool> HealthMonitor::IsThreadAnOutlier() {
  const std::vector<std::string> witnesses = DrawWitnesses();
  TaskScope exchanges(runtime_);
  for (const std::string& address : witnesses) {
    exchanges.Spawn(dependencies_.gossip.Exchange(address));
  }
  co_await exchanges.Join();
  co_return AreMostPeersHealthy();
}

// While the fleet has a backlog, an evacuation would only move it, and add the loads of the shards.
bool HealthMonitor::AreMostPeersHealthy() const {
  const auto peers = dependencies_.members.ListLivePeers();
  const size_t healthy_count = std::ranges::count_if(peers, [](const pb::MemberRecord* peer) {
    return !peer->is_congested() && !peer->is_draining();
  });
  return healthy_count > 0 && 3 * healthy_count >= 2 * peers.size();
}

// The node and its witnesses write objects at the same time.
Task<bool> HealthMonitor::IsStorePathAnOutlier() {
  const std::vector<std::string> witnesses = DrawWitnesses();
  if (witnesses.empty() || IsLimited(dependencies_.pool)) {
    co_return false;
  }
  runtime_.Count<"node.store_path_checks">();
  const TimePoint start_time = runtime_.GetTime();
  size_t success_count = 0;
  Condition succeeded;
  const auto ask = [&](std::string address) -> Task<> {
    PeerRequest request;
    request.message.set_probe_store(true);
    const Result<pb::Reply> reply =
        co_await dependencies_.peers.Call(std::move(address), request, start_time + kCheckTimeout);
    success_count += reply.ok() && reply->code() == pb::Reply::OK ? 1 : 0;
    succeeded.NotifyAll();
  };
  TaskScope scope(runtime_);
  const Future<Status> own_write;  // The first to end, so that one lost request does not count.
  scope.Spawn(SetFuture(dependencies_.store_check.Write(kNoDeadline), own_write));
  for (const std::string& address : witnesses) {
    scope.Spawn(ask(address));
  }
  if (!co_await succeeded.WaitUntil([&] { return 2 * success_count >= witnesses.size(); },
                                    start_time + kCheckTimeout)) {
    co_return false;
  }
  const Duration timeout = std::max(kOutlierFactor * (runtime_.GetTime() - start_time),
                                    tuning_.slow_store_delay * 3 / 4);
  // A witness makes one write. Further ones at once would make an equal link look slower.
  if (!co_await own_write.Wait(start_time + timeout / 2)) {
    for (size_t index = 1; index < kWitnessCount; ++index) {
      scope.Spawn(SetFuture(dependencies_.store_check.Write(kNoDeadline), own_write));
    }
  }
  const bool is_timely = co_await own_write.Wait(start_time + timeout) && own_write.Get().ok();
  co_return !is_timely && AreMostPeersHealthy() && !IsLimited(dependencies_.pool) &&
      (is_store_path_slow_ || GetStoreDelay() > tuning_.slow_store_delay);
}

// Prefers other zones, since a fault may affect several neighbors.
std::vector<std::string> HealthMonitor::DrawWitnesses() {
  std::vector<std::tuple<bool, uint64_t, std::string>> ranks;
  for (const pb::MemberRecord* peer : dependencies_.members.ListLivePeers()) {
    if (!peer->is_draining()) {
      ranks.emplace_back(peer->zone() == dependencies_.members.own_record().zone(),
                         runtime_.GenerateBelow(UINT32_MAX), peer->address());
    }
  }
  std::ranges::sort(ranks);
  std::vector<std::string> addresses;
  for (size_t index = 0; index < std::min(ranks.size(), kWitnessCount); ++index) {
    addresses.push_back(std::move(std::get<2>(ranks[index])));
  }
  return addresses;
}

Duration HealthMonitor::GetStoreDelay() const {
  const SessionPointer session = dependencies_.own_log.GetSession();
  return session == nullptr ? Duration::zero() : session->GetStallDuration();
}

}  // namespace deed
