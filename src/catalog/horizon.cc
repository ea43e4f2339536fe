#include "catalog/horizon.h"

#include <algorithm>

namespace deed {
namespace {

constexpr int kIntervalsPerRetention = 16;
// The first and the last interval are partial, and an outage may account for one.
constexpr int kServiceTimeCount = kIntervalsPerRetention + 3;

}  // namespace

uint64_t GetServiceIntervalMs(uint64_t receipt_retention_ms) {
  return receipt_retention_ms / kIntervalsPerRetention + 1;
}

std::optional<pb::Horizon> AdvanceHorizon(const NamespaceState& state, uint64_t now_ms,
                                          uint64_t receipt_retention_ms) {
  const uint64_t interval_ms = GetServiceIntervalMs(receipt_retention_ms);
  pb::Horizon horizon = state.horizon();
  auto& times_ms = *horizon.mutable_service_times_ms();
  // An id from a clock that is far ahead must not keep an idle namespace writing until that time.
  if (!state.receipts().CanDropBefore(now_ms + 1) ||
      (!times_ms.empty() && *times_ms.rbegin() / interval_ms == now_ms / interval_ms)) {
    return std::nullopt;
  }
  times_ms.Add(now_ms);
  if (times_ms.size() >= kServiceTimeCount) {
    const uint64_t limit_ms =
        std::min({times_ms[0], now_ms - std::min(now_ms, receipt_retention_ms),
                  state.receipts().GetNewestTimestampMs() + 1});
    horizon.set_horizon_ms(std::max(horizon.horizon_ms(), limit_ms));
    times_ms.erase(times_ms.begin());
  }
  return horizon;
}

}  // namespace deed
