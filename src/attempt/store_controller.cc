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

// A pool has fewer key ranges, but the source of an import may have any keys.
constexpr size_t kMaxKeyRangeCount = 512;

// Longer than any delay between two retries.
constexpr Duration kErrorLifetime = 10s;

}  // namespace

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

RequestLimiter& StoreController::SelectWriteLimiter(std::string_view key,
                                                    TrafficClass traffic_class) {
  const std::string_view range = GetKeyRange(key);
  if (traffic_class != TrafficClass::kBulk || range.empty() || writes_.IsLimited()) {
    return writes_;
  }
  if (const auto entry = range_limiters_.find(range); entry != range_limiters_.end()) {
    return entry->second;
  }
  return range_limiters_.size() >= kMaxKeyRangeCount
             ? writes_
             : range_limiters_.try_emplace(std::string(range), runtime_, "writes", 5s, /*floor=*/4)
                   .first->second;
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
  const WindowGate& reads = read_windows_.GetBucketGate(Priority::kData);
  return AddRepeatedError(error.code() == StatusCode::kUnavailable && reads.IsThrottled()
                              ? AddContext(reads.MakeOverloadError(), error.message())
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
  if (AreReadsThrottled()) {
    const RequestWindow& window = read_windows_.GetBucketGate(Priority::kData).window();
    limits.push_back(
        {"reads", window.GetThrottledRate(), window.IsAtMinSize() ? "minimum" : "fair_share"});
  }
  for (const RequestLimiter* limiter : {&writes_, &deletes_}) {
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
