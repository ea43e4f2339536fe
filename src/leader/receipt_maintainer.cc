#include "leader/receipt_maintainer.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "base/logging.h"

namespace deed {
namespace {

// Time counts as service only while the store answers within this time.
constexpr Duration kMaxHealthyStall = 1s;
constexpr int kExpiryStepsPerRetention = 16;
constexpr size_t kShardsPerStep = 256;
constexpr size_t kBatchBytes = size_t{16} << 20;
constexpr size_t kFinalThresholdDivisor = 16;

bool IsHealthy(const LogSession& session) { return session.GetStallDuration() < kMaxHealthyStall; }

std::vector<ShardLeaderPointer> GetShards(const LogSession& session) {
  const auto shards = std::views::values(session.shards());
  return {shards.begin(), shards.end()};
}

}  // namespace

ReceiptMaintainer::ReceiptMaintainer(PoolAccess& pool, const pb::Pool& settings,
                                     const LeaderTuning& tuning, OwnLog& own_log,
                                     ReferenceSource& references, ReceiptReader& reader)
    : pool_(pool),
      tuning_(tuning),
      own_log_(own_log),
      expiry_interval_(settings.receipt_retention_ms() * 1ms / kExpiryStepsPerRetention),
      // Only archiving separates the ids of a clock that is ahead from those that can expire.
      archive_interval_(
          std::min(tuning.receipts.archive_interval,
                   std::max<Duration>(settings.receipt_retention_ms() * 1ms / 2, 1s))),
      service_(settings.receipt_retention_ms()),
      archiver_(pool, settings, references, reader),
      passes_(runtime_, [this] { return RunPass(); }),
      timer_(runtime_) {}

void ReceiptMaintainer::Start() { timer_.Spawn(RunPeriodically()); }

Task<> ReceiptMaintainer::Finish(TimePoint deadline) {
  is_finishing_ = true;
  timer_.CancelAll();
  const SessionPointer session = own_log_.GetSession();
  if (session == nullptr || session->shards().empty() || !IsHealthy(*session) ||
      session->new_receipt_bytes() < tuning_.receipts.archive_bytes / kFinalThresholdDivisor) {
    co_return;
  }
  next_expiry_time_ = next_archive_time_ = runtime_.GetTime();
  // The other half of the time is for the checkpoint and the seal. After an error, the successors
  // archive the receipts.
  std::ignore = co_await passes_.Run(deadline - (deadline - runtime_.GetTime()) / 2);
}

Task<> ReceiptMaintainer::RunPeriodically() {
  while (true) {
    co_await Sleep(runtime_, tuning_.maintenance_interval);
    const SessionPointer session = own_log_.GetSession();
    if (session == nullptr) {
      continue;
    }
    const TimePoint now = runtime_.GetTime();
    if (IsHealthy(*session)) {
      service_.RecordService(now.time_since_epoch() / 1ms, pool_.clocks.GetMinTimeMs());
    }
    if (now < next_expiry_time_ && !IsArchivingDue(*session)) {
      continue;
    }
    if (const Status status = co_await passes_.Run(kNoDeadline);
        !status.ok() && !IsTransient(status.code())) {
      GetLogger().warn("cannot archive receipts: {}", status.message());
    }
  }
}

bool ReceiptMaintainer::IsArchivingDue(const LogSession& session) const {
  return session.new_receipt_bytes() >= tuning_.receipts.archive_bytes ||
         runtime_.GetTime() >= next_archive_time_;
}

Task<Status> ReceiptMaintainer::RunPass() {
  const SessionPointer session = own_log_.GetSession();
  if (session == nullptr) {
    co_return Status();
  }
  if (runtime_.GetTime() >= next_expiry_time_) {
    next_expiry_time_ = runtime_.GetTime() + expiry_interval_;
    DEED_CO_RETURN_IF_ERROR(co_await ExpireReceipts(*session));
  }
  if (!IsArchivingDue(*session)) {
    co_return Status();
  }
  next_archive_time_ = runtime_.GetTime() + archive_interval_;
  session->ResetNewReceiptBytes();
  co_return co_await ArchiveDueShards(*session);
}

void ReceiptMaintainer::ExpireShard(LogSession& session, const ShardLeader& shard) {
  const uint64_t now_ms = pool_.clocks.GetMinTimeMs();
  const uint64_t limit_ms =
      is_finishing_ ? service_.GetFinalExpiryLimitMs(now_ms) : service_.GetExpiryLimitMs(now_ms);
  const uint64_t max_log_time_ms =
      pool_.clocks.GetUpperBoundMs() + kExpiryStepsPerRetention * expiry_interval_ / 1ms;
  if (Change change = shard.CreateChange();
      PlanExpiry(shard.state(), limit_ms, change.header, max_log_time_ms)) {
    runtime_.Count<"node.receipt_runs_expired">(change.header.receipt_edit().removed_runs_size());
    session.Append({.changes = {std::move(change)}});
  }
}

Task<Status> ReceiptMaintainer::ExpireReceipts(LogSession& session) {
  size_t visited_count = 0;
  for (const ShardLeaderPointer& shard : GetShards(session)) {
    if (++visited_count % kShardsPerStep == 0) {
      co_await Sleep(runtime_, Duration::zero());
    }
    DEED_CO_RETURN_IF_ERROR(co_await session.WaitUntilIdle(kNoDeadline));
    if (session.Find(shard->id()) == shard) {
      ExpireShard(session, *shard);
    }
  }
  co_return Status();
}

Task<Status> ReceiptMaintainer::ArchiveDueShards(LogSession& session) {
  const ReceiptTuning& tuning = tuning_.receipts;
  std::vector<std::vector<ShardLeaderPointer>> batches;
  size_t batch_bytes = kBatchBytes;
  for (const auto& [id, shard] : session.shards()) {
    const ReceiptTable& receipts = shard->state().receipts();
    const size_t min_bytes = tuning.min_bytes_per_run * (receipts.runs().entries().size() + 1);
    if (receipts.unarchived_bytes() < std::min(min_bytes, tuning.archive_bytes / 2 + 1)) {
      continue;
    }
    if (batch_bytes >= kBatchBytes || batches.back().size() == kShardsPerStep) {
      batches.emplace_back();
      batch_bytes = 0;
    }
    batches.back().push_back(shard);
    batch_bytes += receipts.unarchived_bytes();
  }
  for (std::vector<ShardLeaderPointer>& batch : batches) {
    DEED_CO_RETURN_IF_ERROR(co_await archiver_.ArchiveReceipts(session, std::move(batch)));
  }
  co_return Status();
}

}  // namespace deed
