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
constexpr double kMaxUsualLoadFactor = 3;
constexpr Duration kCheckTimeout = 3s;
// While all nodes are slow, the checks become rare.
constexpr Duration kMinCheckDelay = 100ms;
constexpr Duration kMaxCheckDelay = 3s;
constexpr int kRecoveryTestRunCount = 800;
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
  uint64_t submission_count = dependencies_.traffic.submission_count();
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    const TimePoint due_time =
        start_time +
        runtime_.AddJitter(congestion_.is_late() ? kSampleInterval / 2 : kSampleInterval);
    co_await SleepUntil(due_time);
    const TimePoint now = runtime_.GetTime();
    dependencies_.pool.controller->set_log_delay(GetStoreDelay());
    const bool was_congested = is_congested();
    const uint64_t previous_count = std::exchange(work_count, dependencies_.traffic.work_count());
    congestion_.AddSample(now - due_time, now - start_time, work_count - previous_count,
                          tuning_.get_thread_cpu_time(runtime_));
    congestion_.AddWorkDuration(tuning_.time_fixed_work(runtime_));
    bandwidth_.AddSample(now - start_time, dependencies_.pool.controller->GetLinkState(),
                         dependencies_.traffic.submission_count() - submission_count);
    submission_count = dependencies_.traffic.submission_count();
    const bool has_long_queue = dependencies_.pool.controller->link().HasLongQueue(now);
    if (has_long_queue || GetStoreDelay() > tuning_.slow_store_delay) {
      dependencies_.policy.RecordBacklog(now);
    }
    // The nodes of a machine take turns, since the first few may leave it enough capacity.
    if (!has_long_queue || bandwidth_.IsLoadSurging()) {
      network_check_time_ = kNoDeadline;
    } else if (network_check_time_ == kNoDeadline) {
      network_check_time_ = now + runtime_.AddJitter(tuning_.min_tenure);
    }
    UpdateCapacity(was_congested);
    // It must not wait for the test writes of the store path, which the same queue delays.
    if (now >= network_check_time_ && network_checks_.size() == 0 &&
        dependencies_.policy.degradation().empty()) {
      network_checks_.Spawn(CheckNetwork());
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

// The load of a shard and its backlog congest the thread too, but for less than `min_tenure`.
void HealthMonitor::UpdateCapacity(bool was_congested) {
  const TimePoint now = runtime_.GetTime();
  capacity_ = std::min(tuning_.capacity, capacity_ * kCapacityGrowthPerSample);
  if (is_congested() != was_congested) {
    overload_time_ = is_congested() ? now + tuning_.min_tenure : kNoDeadline;
    changed_.NotifyAll();
  }
  if (now >= overload_time_) {
    overload_time_ = kNoDeadline;
    capacity_ =
        std::min(capacity_, std::max(tuning_.busy_load, dependencies_.traffic.GetTotalLoad() / 2));
    changed_.NotifyAll();
  }
}

Bandwidth HealthMonitor::GetBandwidth() const {
  const auto peers = dependencies_.members.ListLivePeers();
  const size_t scarce_count = std::ranges::count_if(peers, &pb::MemberRecord::is_bandwidth_scarce);
  return std::max(bandwidth_.GetBandwidth(),
                  4 * scarce_count > peers.size() ? Bandwidth::kUnknown : Bandwidth::kSpare);
}

bool HealthMonitor::HasBacklog() const {
  return is_congested() || dependencies_.policy.HasBacklog(runtime_.GetTime());
}

bool HealthMonitor::WouldMovesAddLoad() const {
  return dependencies_.policy.HasBacklog(runtime_.GetTime()) || IsLimited(dependencies_.pool) ||
         !AreMostPeersHealthy();
}

bool HealthMonitor::AreWritesThrottled() const {
  return dependencies_.pool.controller->writes().IsLimited();
}

Task<> HealthMonitor::CheckSuspicion() {
  const bool was_degraded = !dependencies_.policy.degradation().empty();
  if (congestion_.HasSlowedDown() && co_await IsThreadAnOutlier()) {
    Degrade(congestion_.IsStarved()
                ? "its thread has work, but often gets no CPU time"
                : "its thread lags on a core that has become several times slower");
  } else if (was_degraded && !is_store_path_slow_ && IsThreadSlowUnderLoad() &&
             AreMostPeersHealthy()) {
    Degrade(dependencies_.policy.degradation());
  } else if (co_await IsStorePathSlow()) {
    is_store_path_slow_ = true;
    Degrade("its requests to the store are far slower than those of its peers");
  } else if (was_degraded) {
    GetLogger().info("this node is no longer degraded");
    is_store_path_slow_ = is_network_slow_ = false;
    dependencies_.policy.SetDegradation({});
  } else {
    check_delay_ = std::clamp(2 * check_delay_, kMinCheckDelay, kMaxCheckDelay);
    co_await Sleep(runtime_, check_delay_);
  }
}

Task<bool> HealthMonitor::IsStorePathSlow() {
  // One slow request of a witness hides a slow path, so a recovery needs two samples.
  if (is_store_path_slow_) {
    co_return co_await IsStorePathAnOutlier() || co_await IsStorePathAnOutlier();
  }
  if (GetStoreDelay() <= tuning_.slow_store_delay || bandwidth_.IsLoadSurging()) {
    co_return false;
  }
  // Such a request also prolongs its sample severalfold, so the next sample does not wait for it.
  const Future<bool> is_slow;
  int sample_count = 1;
  const auto take_sample = [&]() -> Task<> {
    if (const bool is_outlier = co_await IsStorePathAnOutlier();
        is_outlier || --sample_count == 0) {
      is_slow.Set(is_outlier);
    }
  };
  TaskScope samples(runtime_);
  samples.Spawn(take_sample());
  if (!co_await is_slow.Wait(runtime_.GetTime() + tuning_.slow_store_delay * 3 / 2) &&
      GetStoreDelay() > tuning_.slow_store_delay) {
    ++sample_count;
    samples.Spawn(take_sample());
  }
  co_return co_await is_slow.Take();
}

Task<> HealthMonitor::CheckNetwork() {
  if (co_await IsNetworkAnOutlier()) {
    is_network_slow_ = true;
    Degrade("its calls wait in the network far longer than those of its peers");
  } else {
    co_await Sleep(runtime_, tuning_.min_tenure / 2);
  }
}

// A degraded node has too little work to lag. This test lasts for several time slices, so it shows
// a small share of the core as well as a slow core.
bool HealthMonitor::IsThreadSlowUnderLoad() {
  const Duration max_duration = kRecoveryTestRunCount * congestion_.GetMaxWorkDuration();
  Duration duration{};
  for (int count = 0; count < kRecoveryTestRunCount && duration <= max_duration; ++count) {
    duration += tuning_.time_fixed_work(runtime_);
  }
  return duration > max_duration;
}

void HealthMonitor::Degrade(std::string reason) {
  const TimePoint now = runtime_.GetTime();
  const bool was_healthy = dependencies_.policy.degradation().empty();
  // The test of an idle link hardly shows that it is slow, unlike that of an idle thread.
  const Duration min_duration =
      tuning_.degraded_duration / (is_store_path_slow_ || is_network_slow_ ? 1 : 6);
  if (was_healthy) {
    runtime_.Count<"node.degradations">();
    GetLogger().warn("this node is degraded, and gives up its namespaces: {}", reason);
    const bool is_relapse = now < recovery_time_ + std::max(degraded_duration_, min_duration * 2);
    degraded_duration_ = std::clamp(is_relapse ? 2 * degraded_duration_ : Duration(), min_duration,
                                    kMaxRelapseFactor * tuning_.degraded_duration);
  }
  recovery_time_ = now + (was_healthy ? degraded_duration_ : tuning_.degraded_duration / 6);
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

// A machine that is short of CPU time also delays its packets. The queue of a busy leader's link
// would only move to the next one, and calls to random peers show that it is not a callee's.
Task<bool> HealthMonitor::IsNetworkAnOutlier() {
  const double mean_load = dependencies_.members.GetTotalLoad() /
                           static_cast<double>(dependencies_.members.ListLivePeers().size() + 1);
  if (dependencies_.traffic.GetTotalLoad() > kMaxUsualLoadFactor * mean_load) {
    co_return false;
  }
  const TimePoint deadline =
      runtime_.GetTime() + dependencies_.pool.controller->tuning().max_healthy_queue_delay / 2;
  TaskScope exchanges(runtime_);
  for (const std::string& address : DrawWitnesses()) {
    exchanges.Spawn(dependencies_.gossip.Exchange(address));
  }
  co_await exchanges.Join(0, deadline);
  const bool are_all_slow = exchanges.size() == kWitnessCount;
  co_await exchanges.Join();
  co_return are_all_slow&& AreMostPeersHealthy();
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
  if (witnesses.empty() || IsLimited(dependencies_.pool) || !AreMostPeersHealthy()) {
    co_return false;
  }
  runtime_.Count<"node.store_path_checks">();
  const TimePoint start_time = runtime_.GetTime();
  size_t success_count = 0;
  size_t failure_count = 0;
  Condition succeeded;
  const auto ask = [&](std::string address) -> Task<> {
    PeerRequest request;
    request.message.set_probe_store(true);
    const Result<pb::Reply> reply =
        co_await dependencies_.peers.Call(std::move(address), request, start_time + kCheckTimeout);
    ++(reply.ok() && reply->code() == pb::Reply::OK ? success_count : failure_count);
    succeeded.NotifyAll();
  };
  TaskScope scope(runtime_);
  const Future<Status> own_write;  // The first to end, so that one lost request does not count.
  scope.Spawn(SetFuture(dependencies_.store_check.Write(kNoDeadline), own_write));
  for (const std::string& address : witnesses) {
    scope.Spawn(ask(address));
  }
  // The faster of two witnesses suffices only if the other has failed.
  const auto has_majority = [&] {
    return 2 * success_count + std::min<size_t>(failure_count, 1) > witnesses.size();
  };
  if (!co_await succeeded.WaitUntil(has_majority, start_time + kCheckTimeout)) {
    co_return false;  // The store fails for the witnesses too.
  }
  const Duration timeout = std::max(kOutlierFactor * (runtime_.GetTime() - start_time),
                                    tuning_.slow_store_delay * 3 / 4);
  // A witness makes one write. Further ones at once would make an equal link look slower.
  // They get the whole timeout too, since the first may have met one slow machine of the store.
  if (!co_await own_write.Wait(start_time + timeout / 2)) {
    for (size_t index = 1; index < kWitnessCount; ++index) {
      scope.Spawn(SetFuture(dependencies_.store_check.Write(kNoDeadline), own_write));
    }
  }
  const bool is_timely =
      co_await own_write.Wait(start_time + timeout * 3 / 2) && own_write.Get().ok();
  // In a brownout, a witness may be five times as fast by chance. The log then has advanced.
  const Duration min_log_delay = std::max(tuning_.slow_store_delay, timeout * 3 / 2);
  // After a slow witness, even a log that has not advanced is still below `min_log_delay`.
  if (!is_timely && !is_store_path_slow_ &&
      GetStoreDelay() > tuning_.slow_store_delay + timeout * 3 / 2) {
    co_await Sleep(runtime_, std::max(min_log_delay - GetStoreDelay(), Duration::zero()));
  }
  co_return !is_timely && AreMostPeersHealthy() && !IsLimited(dependencies_.pool) &&
      (is_store_path_slow_ || GetStoreDelay() >= min_log_delay);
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
