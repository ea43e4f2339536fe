#include "gc/cut_waiter.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "format/keys.h"
#include "gc/round_evidence.h"
#include "log/failure_detector.h"
#include "log/log_evidence.h"
#include "log/log_tail.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxLogsInFlight = 64;
constexpr Duration kMinPollDelay = 20ms;
constexpr Duration kMaxPollDelay = 1s;
constexpr Duration kMaxCutDelay = 10s;
// Logs are suspected only after this time beyond the usual delay, or that which their writers
// state.
constexpr Duration kSuspicionDelay = 1s;
constexpr Duration kMinSilence = 500ms;
// An outage uses up a writer's retry budget, so its next try may follow the outage by seconds.
constexpr Duration kWriterRetryDelay = 3s;
// About the time that a round needs after its cut.
constexpr Duration kFoldDuration = 1s;
constexpr Duration kMaxPingWait = 250ms;

struct PendingLog {
  LogStatus* status = nullptr;
  bool is_cut = false;
  uint64_t head_revision = 0;
  std::optional<FailureDetector> detector = std::nullopt;
  std::optional<Future<bool>> ping = std::nullopt;
  std::unique_ptr<LogTail> tail = nullptr;  // Read only while the writer is unreachable.
};

class CutWaiter {
 public:
  CutWaiter(ActorContext& actor, Epoch round, pb::CollectorObject parent_name, TimePoint deadline)
      : actor_(actor),
        runtime_(actor.pool.runtime),
        round_(round),
        parent_name_(std::move(parent_name)),
        deadline_(deadline) {}

  Task<Status> Run(std::vector<LogStatus>& logs) {
    for (LogStatus& log : logs) {
      if (log.parent_cut == nullptr || !log.parent_cut->has_sealed()) {
        pending_.push_back({.status = &log});
      }
    }
    if (pending_.empty()) {
      co_return Status();
    }
    co_await SleepUntil(std::min(deadline_, runtime_.GetTime() + actor_.cut_delay));
    suspicion_delay_ = std::min(actor_.cut_delay, GetMaxEpochDelay()) + kSuspicionDelay;
    TimePoint poll_time = runtime_.GetTime();
    const TimePoint suspicion_time = poll_time - actor_.cut_delay + suspicion_delay_;
    const size_t log_count = pending_.size();
    DEED_CO_RETURN_IF_ERROR(co_await ReadHeads());
    AdaptCutDelay(log_count);
    for (Duration delay = std::max(kMinPollDelay, actor_.cut_delay / 8); !pending_.empty();
         delay = std::min(delay * 2, kMaxPollDelay)) {
      poll_time = std::max(poll_time + delay, runtime_.GetTime() + delay / 2);
      if (poll_time >= deadline_) {
        co_return MakeError(StatusCode::kUnavailable, "timeout while {}", DescribeWait());
      }
      co_await SleepUntil(poll_time);
      DEED_CO_RETURN_IF_ERROR(co_await (poll_time < suspicion_time ? ReadHeads() : CheckWriters()));
    }
    co_return Status();
  }

 private:
  // Seeks the delay after which one read of each head usually suffices.
  void AdaptCutDelay(size_t log_count) {
    Duration& delay = actor_.cut_delay;
    delay = pending_.size() * 8 > log_count ? delay * 3 / 2 : delay * 15 / 16;
    const Duration max_delay = std::min<Duration>(actor_.options.interval, kMaxCutDelay);
    delay = std::max(kMinPollDelay, std::min(delay, max_delay));
  }

  Duration GetMaxEpochDelay() const {
    const auto get_delay = [](const PendingLog& log) {
      return log.status->member.epoch_delay_ms();
    };
    return std::chrono::milliseconds(get_delay(*std::ranges::max_element(pending_, {}, get_delay)));
  }

  std::string DescribeWait() const {
    const LogStatus& log = *pending_.front().status;
    return fmt::format("waiting for {} logs, among them log {} of server {}", pending_.size(),
                       log.log().ToString(), QuoteText(log.member.server_id()));
  }

  Task<Status> VisitPendingLogs(std::function<Task<Status>(PendingLog&)> visit) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, pending_.size(), kMaxLogsInFlight,
                               [&](size_t index) { return visit(pending_[index]); }));
    std::erase_if(pending_, [](const PendingLog& log) { return log.is_cut; });
    co_return Status();
  }

  Task<Status> ReadHeads() {
    return VisitPendingLogs([this](PendingLog& log) { return ReadHead(log); });
  }

  Task<Status> ReadHead(PendingLog& log) {
    const std::string key = GetHeadKey(log.status->log());
    DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head,
                             co_await FindHead(actor_.pool, log.status->log(), deadline_));
    if (!head.exists() && log.status->parent_cut != nullptr) {
      co_return MakeError(StatusCode::kCorrupt, "{}: the head is missing from the store", key);
    }
    if (head.value.min_epoch() > round_) {  // Also after other actors have committed the round.
      co_return MakeOutdatedStateError(round_ - 1, head.value.min_epoch());
    }
    // Others overwrite the head with release requests, so only the writer's fields show progress,
    // and the unchanged revision with which it reports a long upload.
    const uint64_t revision = head.stored.contents.revision();
    const bool is_uploading =
        std::exchange(log.head_revision, revision) + 1 == revision &&
        head.value.SerializeAsString() == log.status->head.SerializeAsString();
    if (log.detector &&
        (is_uploading || head.value.checkpoint_number() != log.status->head.checkpoint_number() ||
         head.value.min_epoch() != log.status->head.min_epoch())) {
      log.detector->Restart(runtime_.GetTime());
    }
    log.is_cut = head.value.state() != pb::Head::OPEN || head.value.min_epoch() >= round_;
    log.status->head = std::move(head.value);
    co_return Status();
  }

  // Rereads the heads. The write of `gc/state` shows that a writer could have overwritten its head.
  Task<Status> CheckWriters() {
    const TimePoint start_time = runtime_.GetTime();
    DEED_CO_ASSIGN_OR_RETURN(
        const bool is_parent_current,
        co_await actor_.RecordBlocker(parent_name_, DescribeWait(), deadline_));
    if (!is_parent_current) {
      co_return MakeError(StatusCode::kUnavailable, "another actor committed round {}", round_);
    }
    DEED_CO_RETURN_IF_ERROR(CheckRunnable(actor_.state.value(), actor_.state.GetClockMs()));
    DEED_CO_RETURN_IF_ERROR(co_await ReadHeads());
    const FailureDetector::Observation observation{start_time, runtime_.GetTime(),
                                                   actor_.pool.control_writes.latency.median()};
    co_return co_await VisitPendingLogs(
        [this, &observation](PendingLog& log) { return SealIfFailed(log, observation); });
  }

  // Some node of a large fleet is always unreachable. So a short interval shortens the timeout, or
  // every round would outlast it.
  Duration GetSilenceTimeout(Duration epoch_delay) const {
    const Duration max_wait = std::max<Duration>(actor_.options.interval - kFoldDuration,
                                                 epoch_delay + kSuspicionDelay + kMinSilence);
    return std::min(std::max(max_wait - suspicion_delay_, kMinSilence),
                    epoch_delay + actor_.tuning.unreachable_seal_delay);
  }

  // The late replies of writers that were paused extend the timeout of a ping to several seconds.
  // So a ping runs across the checks, and its reply counts for the one that finds it.
  Task<bool> HasAnsweredPing(PendingLog& log) {
    if (!log.ping) {
      log.ping = SpawnFuture(pings_, actor_.host.IsReachable(log.status->member.peer_address()));
    }
    const Future<bool> ping = *log.ping;
    if (!co_await ping.Wait(runtime_.GetTime() + kMaxPingWait)) {
      co_return false;
    }
    log.ping.reset();
    co_return ping.Get();
  }

  Task<Status> SealIfFailed(PendingLog& log, FailureDetector::Observation observation) {
    const pb::Member& member = log.status->member;
    if (!log.detector) {
      const Duration epoch_delay = std::chrono::milliseconds(member.epoch_delay_ms());
      log.detector.emplace(FailureDetector::Timeouts{
          GetSilenceTimeout(epoch_delay), epoch_delay + actor_.tuning.reachable_seal_delay,
          kWriterRetryDelay});
      log.tail = std::make_unique<LogTail>(actor_.pool, log.status->log());
    }
    observation.is_reachable = member.peer_address().empty() || co_await HasAnsweredPing(log);
    if (!observation.is_reachable) {
      DEED_CO_ASSIGN_OR_RETURN(const auto view, co_await log.tail->Refresh(deadline_));
      observation.end_position = view->end_position;
    }
    if (!log.detector->Observe(observation)) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReadHead(log));
    if (log.is_cut) {
      co_return Status();
    }
    GetLogger().warn("collector: sealing log {} of server {}, which does not join round {}",
                     log.status->log().ToString(), QuoteText(member.server_id()), round_);
    runtime_.Count<"gc.seals">();
    DEED_CO_ASSIGN_OR_RETURN(
        const auto view,
        co_await log.tail->Seal(deadline_,
                                std::bind_front(&CollectorHost::VerifyConditions, &actor_.host),
                                std::bind_front(&CollectorHost::CollectWitnessedPositions,
                                                &actor_.host, log.status->log())));
    log.status->head = view->head;
    log.is_cut = true;
    co_return Status();
  }

  ActorContext& actor_;
  Runtime& runtime_;
  const Epoch round_;
  const pb::CollectorObject parent_name_;
  const TimePoint deadline_;
  std::vector<PendingLog> pending_;
  Duration suspicion_delay_{};  // From the start of the wait.
  TaskScope pings_{runtime_};
};

}  // namespace

Task<Result<std::vector<LogStatus>>> ListLogs(ActorContext& actor, const pb::IndexRoot& parent,
                                              TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<pb::Member> members,
                           co_await ReadMembers(actor.pool, actor.member_shard_count, deadline));
  std::map<uint64_t, LogStatus> logs_by_id;
  for (pb::Member& member : members) {
    LogStatus& log = logs_by_id[member.log_id()];
    log.member = std::move(member);
  }
  for (const pb::LogCut& cut : parent.cut()) {
    LogStatus& log = logs_by_id[cut.log_id()];
    log.member.set_log_id(cut.log_id());
    log.parent_cut = &cut;
  }
  std::vector<LogStatus> logs;
  logs.reserve(logs_by_id.size());
  for (auto& [log_id, log] : logs_by_id) {
    logs.push_back(std::move(log));
  }
  co_return logs;
}

Task<Status> WaitForCut(ActorContext& actor, Epoch round, pb::CollectorObject parent_name,
                        std::vector<LogStatus>& logs, TimePoint deadline) {
  CutWaiter waiter(actor, round, std::move(parent_name), deadline);
  co_return co_await waiter.Run(logs);
}

}  // namespace deed
