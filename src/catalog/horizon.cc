#include "catalog/horizon.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace deed {
namespace {

constexpr uint64_t kMsPerMinute = 60'000;
constexpr uint64_t kMaxServiceWindowMs = 60 * kMsPerMinute;
constexpr uint64_t kMaxExpiryDelayMs = kMsPerMinute * 60 * 24 * 7;
constexpr uint64_t kIntervalsPerWindow = 16;
// The first and the last interval are partial, and an outage may account for one.
constexpr size_t kServiceTimeCount = kIntervalsPerWindow + 3;
// S3 accepts a client's clock within this time.
constexpr uint64_t kMaxClockSkewMs = 15 * kMsPerMinute;
// The clocks of nodes differ by about as much (S83), so ordinary ids need no LateReceipts.
constexpr uint64_t kMaxPunctualIdAgeMs = 2000;
constexpr uint64_t kLateEntriesPerRetention = 16;
// Only a pool without a long-lived process reaches it. The last entry then takes all later ones.
constexpr int kMaxLateEntryCount = 32;

uint64_t SubtractOrZero(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

ServiceHistory::ServiceHistory(uint64_t retention_ms)
    : retention_ms_(retention_ms), window_ms_(std::min(retention_ms, kMaxServiceWindowMs)) {}

void ServiceHistory::RecordService(uint64_t monotonic_ms, uint64_t now_ms) {
  const uint64_t interval = monotonic_ms / (window_ms_ / kIntervalsPerWindow + 1);
  if (std::exchange(last_interval_, interval) == interval) {
    return;
  }
  times_ms_.push_back(now_ms);
  if (times_ms_.size() > kServiceTimeCount) {
    times_ms_.pop_front();
  }
}

uint64_t ServiceHistory::GetExpiryLimitMs(uint64_t now_ms) const {
  if (times_ms_.size() < kServiceTimeCount) {
    return 0;
  }
  return SubtractOrZero(std::min(times_ms_.front() + window_ms_, now_ms), retention_ms_);
}

uint64_t ServiceHistory::GetFinalExpiryLimitMs(uint64_t now_ms) const {
  return std::max(GetExpiryLimitMs(now_ms),
                  SubtractOrZero(now_ms, retention_ms_ + kMaxExpiryDelayMs));
}

void PlanLateReceipt(const pb::Horizon& horizon, uint64_t now_ms, uint64_t retention_ms,
                     pb::Change& change) {
  const uint64_t id_time_ms =
      OperationId{CopyBytes<kOperationIdBytes>(change.receipt().operation_id())}.GetTimestampMs();
  const auto keeps_receipt = [&](const pb::Horizon::LateReceipts& late) {
    return late.min_id_time_ms() <= id_time_ms && late.log_time_ms() >= now_ms;
  };
  if (id_time_ms + kMaxPunctualIdAgeMs >= now_ms ||
      std::ranges::any_of(horizon.late_receipts(), keeps_receipt)) {
    return;
  }
  auto& entries = *(*change.mutable_horizon() = horizon).mutable_late_receipts();
  if (entries.empty() ||
      (entries.rbegin()->log_time_ms() < now_ms && entries.size() < kMaxLateEntryCount)) {
    entries.Add()->set_min_id_time_ms(id_time_ms);
  }
  pb::Horizon::LateReceipts& last = *entries.rbegin();
  last.set_min_id_time_ms(std::min(last.min_id_time_ms(), id_time_ms));
  if (last.log_time_ms() < now_ms) {
    last.set_log_time_ms(now_ms + retention_ms / kLateEntriesPerRetention);
  }
}

uint64_t GetMinLateIdTimeMs(const pb::Horizon& horizon) {
  uint64_t time_ms = UINT64_MAX;
  for (const pb::Horizon::LateReceipts& late : horizon.late_receipts()) {
    time_ms = std::min(time_ms, late.min_id_time_ms());
  }
  return time_ms;
}

bool PlanExpiry(const NamespaceState& state, uint64_t limit_ms, pb::Change& change,
                uint64_t max_log_time_ms) {
  const ReceiptTable& receipts = state.receipts();
  pb::Horizon horizon = state.horizon();
  horizon.clear_late_receipts();
  for (const pb::Horizon::LateReceipts& late : state.horizon().late_receipts()) {
    if (late.log_time_ms() >= limit_ms && late.log_time_ms() <= max_log_time_ms) {
      *horizon.add_late_receipts() = late;
    }
  }
  const uint64_t drop_limit_ms = std::min(limit_ms, GetMinLateIdTimeMs(horizon));
  for (const ReceiptRunPointer& run : receipts.runs().FindBefore(drop_limit_ms)) {
    *change.mutable_receipt_edit()->add_removed_runs() = *run;
  }
  // The horizon passes late receipts too. It then stops further ones, which bounds their delay.
  std::optional<uint64_t> newest_ms = receipts.FindNewestDroppedTimeMs(limit_ms);
  if (const auto runs = receipts.runs().FindBefore(limit_ms); !runs.empty()) {
    newest_ms = std::max(newest_ms.value_or(0), runs.back()->max_time_ms());
  }
  DEED_CHECK(newest_ms.value_or(0) <= limit_ms);
  if (newest_ms && *newest_ms >= horizon.horizon_ms()) {
    horizon.set_horizon_ms(*newest_ms + 1);
    horizon.clear_service_times_ms();
  } else if (horizon.late_receipts_size() == state.horizon().late_receipts_size() &&
             !change.has_receipt_edit() && !receipts.FindNewestDroppedTimeMs(drop_limit_ms)) {
    return false;
  }
  *change.mutable_horizon() = std::move(horizon);
  return true;
}

std::optional<pb::Horizon> RevokeFutureHorizon(const pb::Horizon& horizon, uint64_t now_ms,
                                               uint64_t upgraded_time_ms) {
  DEED_CHECK(upgraded_time_ms <= now_ms);
  if (horizon.service_times_ms().empty() || horizon.horizon_ms() <= now_ms) {
    return std::nullopt;
  }
  pb::Horizon lowered;
  lowered.set_horizon_ms(upgraded_time_ms);
  lowered.set_revoked_horizon_ms(horizon.horizon_ms());
  *lowered.mutable_late_receipts() = horizon.late_receipts();
  return lowered;
}

bool IsFromRevokedClock(const pb::Horizon& horizon, uint64_t timestamp_ms, uint64_t now_ms) {
  return timestamp_ms < horizon.revoked_horizon_ms() && timestamp_ms > now_ms + kMaxClockSkewMs;
}

}  // namespace deed
