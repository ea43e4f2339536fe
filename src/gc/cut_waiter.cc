#include "gc/cut_waiter.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "format/keys.h"
#include "gc/round_evidence.h"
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
// Logs are suspected only after this time beyond the usual delay.
constexpr Duration kSuspicionDelay = 1s;
// A check whose store requests take longer does not count as healthy time.
constexpr Duration kMaxHealthyCheckDuration = 1s;
// After a longer check, writers may have been unable to write, so their silence starts again.
constexpr Duration kOutageCheckDuration = 3s;

struct PendingLog {
  LogStatus* status = nullptr;
  bool is_cut = false;
  // A long checkpoint or upload can delay the head of a log that still appends.
  std::unique_ptr<LogTail> tail = nullptr;
  uint64_t end_position = 0;
  // Healthy store time since the log last advanced, and the part of it without a reply to a ping.
  Duration silence = {};
  Duration unreachable_silence = {};

  void ResetSilence() { silence = unreachable_silence = Duration::zero(); }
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
    const TimePoint suspicion_time = runtime_.GetTime() + kSuspicionDelay;
    const size_t log_count = pending_.size();
    DEED_CO_RETURN_IF_ERROR(co_await ReadHeads());
    AdaptCutDelay(log_count);
    for (Duration delay = std::max(kMinPollDelay, actor_.cut_delay / 8); !pending_.empty();
         delay = std::min(delay * 2, kMaxPollDelay)) {
      const TimePoint start_time = runtime_.GetTime();
      if (start_time + delay >= deadline_) {
        co_return MakeError(StatusCode::kUnavailable, "timeout while {}", DescribeWait());
      }
      co_await Sleep(runtime_, delay);
      DEED_CO_RETURN_IF_ERROR(
          co_await (start_time < suspicion_time ? ReadHeads() : CheckWriters(start_time, delay)));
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
    // Others overwrite the head with release requests, so only the writer's fields show progress.
    if (head.value.checkpoint_number() != log.status->head.checkpoint_number() ||
        head.value.min_epoch() != log.status->head.min_epoch()) {
      log.ResetSilence();
    }
    log.is_cut = head.value.state() != pb::Head::OPEN || head.value.min_epoch() >= round_;
    log.status->head = std::move(head.value);
    co_return Status();
  }

  // Rereads the heads, and counts the time since `start_time` as silence if the store was healthy.
  // The write of `gc/state` shows that a writer could have overwritten its head.
  Task<Status> CheckWriters(TimePoint start_time, Duration sleep_duration) {
    DEED_CO_ASSIGN_OR_RETURN(
        const bool is_parent_current,
        co_await actor_.RecordBlocker(parent_name_, DescribeWait(), deadline_));
    if (!is_parent_current) {
      co_return MakeError(StatusCode::kUnavailable, "another actor committed round {}", round_);
    }
    DEED_CO_RETURN_IF_ERROR(CheckRunnable(actor_.state.value(), actor_.state.GetClockMs()));
    DEED_CO_RETURN_IF_ERROR(co_await ReadHeads());
    const Duration elapsed = runtime_.GetTime() - start_time;
    if (elapsed - sleep_duration > kOutageCheckDuration) {
      std::ranges::for_each(pending_, &PendingLog::ResetSilence);
    }
    if (elapsed - sleep_duration > kMaxHealthyCheckDuration) {
      runtime_.Count<"gc.unhealthy_writer_checks">();
      co_return Status();
    }
    co_return co_await VisitPendingLogs(
        [this, elapsed](PendingLog& log) { return SealIfGone(log, elapsed); });
  }

  Task<Status> SealIfGone(PendingLog& log, Duration healthy_time) {
    const std::string address = log.status->member.peer_address();
    const bool is_unreachable = !address.empty() && !co_await actor_.host.IsReachable(address);
    log.silence += healthy_time;
    log.unreachable_silence = is_unreachable ? log.unreachable_silence + healthy_time : Duration();
    const Duration epoch_delay = std::chrono::milliseconds(log.status->member.epoch_delay_ms());
    const auto has_reached = [&](int divisor) {
      const CollectorTuning& tuning = actor_.tuning;
      return log.unreachable_silence >= epoch_delay + tuning.unreachable_seal_delay / divisor ||
             log.silence >= epoch_delay + tuning.reachable_seal_delay / divisor;
    };
    if (has_reached(log.tail == nullptr ? 2 : 1)) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckTail(log));
    }
    if (log.is_cut || !has_reached(1)) {
      co_return Status();
    }
    GetLogger().warn("collector: sealing log {} of server {} after {} ms without progress",
                     log.status->log().ToString(), QuoteText(log.status->member.server_id()),
                     ToMilliseconds(log.silence));
    runtime_.Count<"gc.seals">();
    DEED_CO_ASSIGN_OR_RETURN(const auto view, co_await log.tail->Seal(deadline_));
    log.status->head = view->head;
    log.is_cut = true;
    co_return Status();
  }

  Task<Status> CheckTail(PendingLog& log) {
    const bool is_first_check = log.tail == nullptr;
    if (is_first_check) {
      log.tail = std::make_unique<LogTail>(actor_.pool, log.status->log());
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto view, co_await log.tail->Refresh(deadline_));
    if (std::exchange(log.end_position, view->end_position) != view->end_position &&
        !is_first_check) {
      log.ResetSilence();
    }
    co_return co_await ReadHead(log);
  }

  ActorContext& actor_;
  Runtime& runtime_;
  const Epoch round_;
  const pb::CollectorObject parent_name_;
  const TimePoint deadline_;
  std::vector<PendingLog> pending_;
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
