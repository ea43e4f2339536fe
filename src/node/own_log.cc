#include "node/own_log.h"

#include <limits>
#include <tuple>
#include <utility>

#include "base/logging.h"
#include "catalog/horizon.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The horizon advances only while the store answers within this time.
constexpr Duration kMaxHealthyStall = 1s;

}  // namespace

OwnLog::OwnLog(NodeContext& context, EpochTracker& epochs, HoldTable& holds, LogTailCache& tails)
    : context_(context), epochs_(epochs), holds_(holds), tails_(tails), tasks_(context.runtime) {}

LeaderPointer OwnLog::GetLeader() const {
  return leader_ != nullptr && leader_->IsServing() ? leader_ : nullptr;
}

Task<Result<LeaderPointer>> OwnLog::WaitForLeader(TimePoint deadline) {
  if (tasks_.size() == 0 && !is_closed_) {
    tasks_.Spawn(Run());
    tasks_.Spawn(epochs_.Poll());
  }
  while (GetLeader() == nullptr) {
    if (is_closed_) {
      co_return MakeError(StatusCode::kUnavailable, "the node is closed");
    }
    if (!co_await changed_.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while opening a log in the store");
    }
    if (!open_error_.ok() && !IsTransient(open_error_.code())) {
      co_return open_error_;
    }
  }
  co_return leader_;
}

LedNamespacePointer OwnLog::Find(std::string_view name) const {
  return leader_ == nullptr ? nullptr : leader_->Find(name);
}

Task<> OwnLog::Close(TimePoint deadline) {
  is_closed_ = true;
  changed_.NotifyAll();
  const LeaderPointer leader = leader_;
  const std::shared_ptr<Checkpointer> checkpointer = checkpointer_;
  if (leader == nullptr) {
    co_return;
  }
  // Each step only saves work for the successors, so the next follows even if it fails.
  std::ignore = co_await checkpointer->Checkpoint(deadline);
  leader->StopServing();
  LogWriter& writer = leader->writer();
  std::ignore = co_await writer.WaitUntilProven(writer.GetAppendedPosition(), deadline);
  writer.End();
  const std::shared_ptr<LogTail> tail = tails_.Get(leader->log());
  std::ignore = co_await tail->Seal(deadline);
}

Task<> OwnLog::Run() {
  Backoff backoff(context_.runtime, 50ms, 2s);
  while (!is_closed_) {
    open_error_ = co_await OpenLog();
    changed_.NotifyAll();
    if (!open_error_.ok()) {
      GetLogger().warn("cannot open a log: {}", open_error_.message());
      co_await backoff.Wait();
      continue;
    }
    {
      TaskScope maintenance(context_.runtime);
      maintenance.Spawn(Maintain());
      co_await leader_->writer().WaitUntilEnded();
    }
    if (!is_closed_) {
      GetLogger().warn("log {} was sealed by another node; opening a new log",
                       leader_->log().ToString());
    }
    holds_.SetLeader(nullptr);
    checkpointer_ = nullptr;
    leader_ = nullptr;
  }
}

Task<Status> OwnLog::OpenLog() {
  PoolAccess& pool = context_.pool;
  const LogId log{1 + context_.runtime.GenerateBelow(std::numeric_limits<uint64_t>::max())};
  pb::Member member;
  member.set_log_id(log.value);
  member.set_server_id(context_.options.server_id);
  member.set_peer_address(context_.peer_address);
  member.set_epoch_delay_ms(epochs_.GetMaxDelay() / 1ms);
  if (context_.options.mode == NodeMode::kServer) {
    member.set_retention_ms(context_.options.collector.retention.count());
  }

  TaskScope scope(context_.runtime);
  const auto head_future = SpawnFuture(scope, CreateHead(pool, log, kNoDeadline));
  // S20: the log registers before it reads its first min_epoch.
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<LogId> earlier_logs,
      co_await RegisterLog(pool, context_.settings.member_shard_count(), member, kNoDeadline));
  // Only the first log of a process seals others, so two processes with one server id cannot seal
  // each other in a loop.
  if (!std::exchange(has_opened_, true) && context_.options.mode == NodeMode::kServer) {
    for (const LogId earlier_log : earlier_logs) {
      tasks_.Spawn(SealEarlierLog(earlier_log));
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await epochs_.Refresh(kNoDeadline));
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head, co_await head_future.Take());

  context_.runtime.Count<"node.logs_opened">();
  leader_ = std::make_shared<Leader>(context_, log, std::move(head), epochs_.epoch());
  checkpointer_ = std::make_shared<Checkpointer>(context_, *leader_, epochs_, holds_);
  holds_.SetLeader(leader_);
  if (is_closed_) {
    leader_->writer().End();
  }
  co_return Status();
}

Task<> OwnLog::SealEarlierLog(LogId log) {
  // After a failure, a takeover or the collector seals it.
  const std::shared_ptr<LogTail> tail = tails_.Get(log);
  std::ignore = co_await tail->Seal(kNoDeadline);
}

Task<> OwnLog::Maintain() {
  const uint64_t interval_ms = GetServiceIntervalMs(context_.settings.receipt_retention_ms());
  uint64_t last_interval = 0;
  while (true) {
    co_await Sleep(context_.runtime, context_.tuning.maintenance_interval);
    const uint64_t interval = context_.runtime.GetWallTimeMs() / interval_ms;
    if (interval != last_interval && leader_->IsServing() && !leader_->is_busy() &&
        leader_->GetStallDuration() < kMaxHealthyStall) {
      last_interval = interval;
      AdvanceHorizons();
    }
    if (checkpointer_->IsCheckpointDue()) {
      const Status status = co_await checkpointer_->Checkpoint(kNoDeadline);
      if (!status.ok() && !IsTransient(status.code())) {
        GetLogger().warn("cannot checkpoint log {}: {}", leader_->log().ToString(),
                         status.message());
        co_await Sleep(context_.runtime, 1s);
      }
    }
  }
}

void OwnLog::AdvanceHorizons() {
  const uint64_t now_ms = context_.runtime.GetWallTimeMs();
  for (const auto& [name, led] : leader_->namespaces()) {
    led->state.DropRemovalsBefore(context_.GetMinRemovalTimeMs(led->adoption_time));
    if (auto horizon =
            AdvanceHorizon(led->state, now_ms, context_.settings.receipt_retention_ms())) {
      Change change = CreateChange(*led);
      *change.header.mutable_horizon() = std::move(*horizon);
      leader_->Append({.changes = {std::move(change)}});
    }
  }
}

}  // namespace deed
