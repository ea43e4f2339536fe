#include "server/credential_limiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kBurstDuration = 1s;
// Each holds a connection, which other credentials may need.
constexpr size_t kMaxRateWaiterCount = 256;
// One large transfer at a low rate must not lock its credential out for days.
constexpr Duration kMaxTransferDebt = std::chrono::hours(1);

Duration GetDurationAtRate(double amount, uint64_t amount_per_second) {
  const std::chrono::duration<double> duration(amount / static_cast<double>(amount_per_second));
  return duration < kMaxTransferDebt ? std::chrono::ceil<Duration>(duration) : kMaxTransferDebt;
}

// Keeps the amount that `end_time` stands for if a reload has changed `rate`. Zero is no limit.
void ConvertToRate(uint64_t new_rate, TimePoint now, uint64_t& rate, TimePoint& end_time) {
  if (rate != new_rate && end_time > now) {
    const double amount =
        std::chrono::duration<double>(end_time - now).count() * static_cast<double>(rate);
    end_time = new_rate == 0 ? now : now + GetDurationAtRate(amount, new_rate);
  }
  rate = new_rate;
}

}  // namespace

CredentialLimiter::Usage& CredentialLimiter::GetUsage(const AccessScope& scope) {
  Usage& usage = usage_by_principal_[scope.principal];
  const TimePoint now = runtime_.GetTime();
  ConvertToRate(scope.max_requests_per_second, now, usage.requests_per_second, usage.request_time);
  ConvertToRate(scope.max_bytes_per_second, now, usage.bytes_per_second, usage.byte_time);
  return usage;
}

Task<Status> CredentialLimiter::WaitForTurn(ScopePointer scope, bool transfers_files,
                                            TimePoint deadline, RequestTrace& trace) {
  DEED_CHECK(scope->HasRateLimit());
  Usage& usage = GetUsage(*scope);
  const TimePoint now = runtime_.GetTime();
  const TimePoint used_time =
      std::max({now, scope->max_requests_per_second > 0 ? usage.request_time : now,
                transfers_files && scope->max_bytes_per_second > 0 ? usage.byte_time : now});
  const TimePoint turn_time = std::max(now, used_time - kBurstDuration);
  if (turn_time > now && (turn_time > deadline || usage.waiter_count >= kMaxRateWaiterCount)) {
    runtime_.Count<"api.rate_limit_rejections">();
    co_return MakeError(StatusCode::kOverloaded,
                        "credential {} exceeds its rate limit; its next turn is in {} ms",
                        QuoteText(scope->name), (turn_time - now) / 1ms);
  }
  if (scope->max_requests_per_second > 0) {
    usage.request_time = std::max(usage.request_time, turn_time) +
                         GetDurationAtRate(1, scope->max_requests_per_second);
  }
  if (turn_time > now) {
    runtime_.Count<"api.rate_limit_waits">();
    trace.AddCallerStage("rate_limit", turn_time - now);
    ++usage.waiter_count;
    const absl::Cleanup stop_waiting = [&usage] { --usage.waiter_count; };
    co_await SleepUntil(turn_time);
  }
  co_return Status();
}

void CredentialLimiter::RecordTransfer(const AccessScope& scope, uint64_t size_bytes) {
  if (scope.max_bytes_per_second > 0) {
    TimePoint& byte_time = GetUsage(scope).byte_time;
    const TimePoint now = runtime_.GetTime();
    byte_time =
        std::min(std::max(byte_time, now) +
                     GetDurationAtRate(static_cast<double>(size_bytes), scope.max_bytes_per_second),
                 now + kMaxTransferDebt);
  }
}

}  // namespace deed
