#include "catalog/horizon.h"

#include <algorithm>
#include <utility>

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

bool PlanExpiry(const NamespaceState& state, uint64_t limit_ms, pb::Change& change) {
  std::optional<uint64_t> newest_ms = state.receipts().FindNewestDroppedTimeMs(limit_ms);
  for (const ReceiptRunPointer& run : state.receipts().runs().FindBefore(limit_ms)) {
    *change.mutable_receipt_edit()->add_removed_runs() = *run;
    newest_ms = std::max(newest_ms.value_or(0), run->max_time_ms());
  }
  if (!newest_ms) {
    return false;
  }
  DEED_CHECK(*newest_ms <= limit_ms);
  pb::Horizon& horizon = *change.mutable_horizon() = state.horizon();
  if (*newest_ms >= horizon.horizon_ms()) {
    horizon.set_horizon_ms(*newest_ms + 1);
    horizon.clear_service_times_ms();
  }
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
  return lowered;
}

bool IsFromRevokedClock(const pb::Horizon& horizon, uint64_t timestamp_ms, uint64_t now_ms) {
  return timestamp_ms < horizon.revoked_horizon_ms() && timestamp_ms > now_ms + kMaxClockSkewMs;
}

}  // namespace deed
