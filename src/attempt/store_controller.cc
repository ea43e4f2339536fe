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

constexpr Duration kBudgetPollInterval = 100ms;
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

// A key range is the first directory of a key, with the first digit of the hash that follows it.
RequestLimiter& StoreController::SelectLimiter(RequestLimiter& bucket, std::string_view key,
                                               TrafficClass traffic_class) {
  const size_t slash_index = key.find('/');
  if (traffic_class != TrafficClass::kBulk || slash_index == std::string_view::npos ||
      bucket.IsLimited()) {
    return bucket;
  }
  const std::pair range(bucket.kind(), std::string(key.substr(0, slash_index + 2)));
  if (range_limiters_.size() >= kMaxKeyRangeCount && !range_limiters_.contains(range)) {
    return bucket;
  }
  return range_limiters_.try_emplace(range, runtime_, bucket.kind(), 5s, /*floor=*/4).first->second;
}

Task<bool> StoreController::AcquireOverdueCopy(RedundancyBudget::Purpose purpose, size_t size_bytes,
                                               TimePoint deadline) {
  while (runtime_.GetTime() < deadline) {
    if (budget_.TrySpend(runtime_.GetTime(), purpose, size_bytes)) {
      co_return true;
    }
    co_await Sleep(runtime_, runtime_.AddJitter(kBudgetPollInterval));
  }
  co_return false;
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
