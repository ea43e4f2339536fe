#include "attempt/store_controller.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr double kHalfCostBytes = 2 << 20;
constexpr Duration kRejectionLifetime = 60min;

constexpr size_t kMinLargeRequestBytes = size_t{128} << 10;
constexpr Duration kLargeWriteLifetime = 5s;
// Small writes may be rare, so reads stand in for them. On S3 they take 0.4 times as long.
constexpr int kWriteToReadLatencyRatio = 3;
// Scheduling noise alone must not look like a full link to a local store.
constexpr Duration kMinQueueDelay = 20ms;

// Longer than any delay between two retries.
constexpr Duration kErrorLifetime = 10s;

}  // namespace

Task<Permit> StoreController::AcquireSegmentPermit() {
  co_await segment_resolved_.WaitUntil([this] { return rejected_segment_count_ < 2; });
  co_return *co_await writes_.Acquire(Priority::kLog, kNoDeadline);
}

double StoreController::UpdateWriteCost(size_t size_bytes) {
  mean_write_bytes_ += (static_cast<double>(size_bytes) - mean_write_bytes_) / 4;
  return 1 / (1 + (mean_write_bytes_ / kHalfCostBytes));
}

void StoreController::RecordRejectedBody(size_t size_bytes) {
  rejected_body_bytes_ = std::min(size_bytes, GetRejectedBodyBytes().value_or(size_bytes));
  rejection_expiry_time_ = runtime_.GetTime() + kRejectionLifetime;
}

std::optional<size_t> StoreController::GetRejectedBodyBytes() const {
  return runtime_.GetTime() < rejection_expiry_time_ ? std::optional(rejected_body_bytes_)
                                                     : std::nullopt;
}

LinkState StoreController::GetLinkState() const {
  if (IsBandwidthScarce()) {
    return LinkState::kCongested;
  }
  return repeat_budget_.GetBytes(runtime_.GetTime()) < RepeatBudget::kMaxBytes / 4
             ? LinkState::kBusy
             : LinkState::kSpare;
}

bool StoreController::IsBandwidthScarce() const {
  const Duration base_latency = std::max(
      {small_writes_.median(), kWriteToReadLatencyRatio * small_reads_.median(), kMinQueueDelay});
  return runtime_.GetTime() < large_write_expiry_time_ && large_writes_.median() > 2 * base_latency;
}

void StoreController::RecordWriteLatency(Duration latency, size_t size_bytes) {
  if (size_bytes < kMinLargeRequestBytes) {
    small_writes_.Record(latency, size_bytes);
  } else {
    large_writes_.Record(latency, size_bytes);
    large_write_expiry_time_ = runtime_.GetTime() + latency + kLargeWriteLifetime;
  }
}

void StoreController::RecordReadLatency(Duration latency, size_t size_bytes) {
  if (size_bytes < kMinLargeRequestBytes) {
    small_reads_.Record(latency, size_bytes);
  }
}

Task<Status> StoreController::RunWhileProgressing(Task<Status> load, Duration stall_timeout,
                                                  std::string subject) {
  const auto wait_for_stall = [&]() -> Task<Status> {
    co_await downloads_->WaitForStall(stall_timeout);
    co_return AddRepeatedError(MakeError(StatusCode::kUnavailable,
                                         "timeout while reading {}: no progress for {} s", subject,
                                         stall_timeout / 1s));
  };
  co_return co_await Race(runtime_, std::move(load), wait_for_stall());
}

void StoreController::AddLargeTransfer(std::weak_ptr<TransferProgress> progress) {
  std::erase_if(large_transfers_, [](const auto& transfer) { return transfer.expired(); });
  large_transfers_.push_back(std::move(progress));
}

bool StoreController::IsLargeTransferActive() const {
  return std::ranges::any_of(large_transfers_, [this](const auto& transfer) {
    const std::shared_ptr<TransferProgress> progress = transfer.lock();
    return progress != nullptr && progress->byte_count() > 0 &&
           runtime_.GetTime() < progress->GetStallTime(Duration::zero());
  });
}

void StoreController::RecordRepeatedError(const Status& error) {
  const TimePoint now = runtime_.GetTime();
  runtime_.Count<"attempt.repeated_errors">();
  repeated_error_ = error.message();
  error_expiry_time_ = now + kErrorLifetime;
  if (warnings_.ShouldLog(now)) {
    GetLogger().warn("a store request keeps failing: {}", repeated_error_);
  }
}

std::string StoreController::GetRepeatedError() const {
  return runtime_.GetTime() < error_expiry_time_ ? repeated_error_ : "";
}

Status StoreController::AddRepeatedError(const Status& error) const {
  return AddStoreError(error, GetRepeatedError());
}

Status StoreController::ExplainReadError(const Status& error) const {
  return AddRepeatedError(error.code() == StatusCode::kUnavailable && reads_.IsLimited()
                              ? AddContext(reads_.MakeOverloadError(), error.message())
                              : error);
}

void StoreController::RecordAuthorization(bool is_write, const Status& reply) {
  const bool is_denied = reply.code() == StatusCode::kPermissionDenied;
  if (is_write) {
    are_writes_denied_ = is_denied;
  } else if (std::exchange(are_reads_denied_, is_denied) && !is_denied) {
    are_writes_denied_ = false;  // The credentials have changed, and an idle node rarely writes.
  }
}

std::vector<StoreLimit> StoreController::DescribeLimits() const {
  std::vector<StoreLimit> limits;
  for (const RequestLimiter* limiter : {&reads_, &writes_, &deletes_}) {
    if (const std::optional<double> limit = limiter->GetLimit()) {
      limits.push_back({std::string(limiter->kind()), *limit,
                        limiter->IsAtMinLimit() ? "minimum" : "fair_share"});
    }
  }
  return limits;
}

Status AddStoreError(const Status& error, const std::string& store_error) {
  constexpr std::string_view kLabel = "; a store request keeps failing: ";
  if (!IsTransient(error.code()) || error.message().contains(store_error) ||
      error.message().contains(kLabel)) {
    return error;
  }
  return MakeError(error.code(), "{}{}{}", error.message(), kLabel, store_error);
}

}  // namespace deed
