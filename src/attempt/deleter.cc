#include "attempt/deleter.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <utility>

#include "attempt/requests.h"
#include "attempt/slot_router.h"
#include "attempt/store_controller.h"
#include "runtime/task_scope.h"

namespace deed {
namespace {

constexpr size_t kMaxFullBatchesInFlight = 8;
constexpr size_t kMaxBatchesInFlight = 64;
// S3 counts each key as a write. A saturated bucket has room for only a few keys at any instant, so
// a limited rate is spread over this many requests a second.
constexpr double kLimitedBatchesPerSecond = 400;
constexpr Duration kBatchTimeout = 10s;
constexpr int kMaxRefusalsPerKey = 5;

class Deleter {
 public:
  Deleter(PoolAccess& pool, std::vector<std::string> keys, TimePoint deadline)
      : pool_(pool),
        deadline_(deadline),
        pending_keys_(std::move_iterator(keys.begin()), std::move_iterator(keys.end())) {}

  Task<Result<std::vector<DeleteFailure>>> Run() {
    while (true) {
      co_await batch_ended_.WaitUntil(
          [this] { return !error_.ok() || batch_count_ == 0 || CanSendBatch(); });
      DEED_CO_RETURN_IF_ERROR(error_);
      if (pending_keys_.empty()) {
        co_return std::move(refused_);
      }
      const size_t key_count = GetBatchSize();
      DEED_CO_RETURN_IF_ERROR((co_await limiter_.Acquire(Priority::kBackground, deadline_,
                                                         static_cast<double>(key_count)))
                                  .status());
      DEED_CO_RETURN_IF_ERROR(pool_.guard->status());  // S27
      const auto end = pending_keys_.begin() + static_cast<ptrdiff_t>(key_count);
      batches_.Spawn(
          DeleteBatch({std::move_iterator(pending_keys_.begin()), std::move_iterator(end)}));
      pending_keys_.erase(pending_keys_.begin(), end);
      ++batch_count_;
      sent_key_count_ += key_count;
    }
  }

 private:
  bool CanSendBatch() const {
    return !pending_keys_.empty() && batch_count_ < kMaxBatchesInFlight &&
           sent_key_count_ < kMaxFullBatchesInFlight * max_batch_size_;
  }

  size_t GetBatchSize() const {
    const size_t size = std::min(pending_keys_.size(), max_batch_size_);
    const std::optional<double> limit = limiter_.GetLimit();
    return limit ? std::min(size, static_cast<size_t>(std::ceil(*limit / kLimitedBatchesPerSecond)))
                 : size;
  }

  Task<> DeleteBatch(std::vector<std::string> keys) {
    const size_t key_count = keys.size();
    // A lost reply usually shows within a few round trips, and a repeated DELETE is harmless.
    const Duration timeout = has_timed_out_ ? kBatchTimeout : kBatchTimeout / 4;
    const TimePoint start_time = pool_.runtime.GetTime();
    Result<std::vector<DeleteFailure>> failures =
        co_await pool_.store.Delete(keys, std::min(deadline_, start_time + timeout));
    AdaptBatchSize(key_count, failures.status(), pool_.runtime.GetTime() - start_time);
    Status error = failures.status();
    if (failures.ok()) {
      keys = RecordFailures(*failures, key_count);
      error = keys.empty() ? Status() : failures->front().error;
    } else {
      RecordReply(limiter_, static_cast<double>(key_count), error);
      has_timed_out_ = has_timed_out_ || GetStoreErrorKind(error) == StoreErrorKind::kTimeout;
    }
    if (error.ok()) {
      retries_.Reset();
    } else if (!failures.ok() && !IsTransient(error.code())) {
      error_ = error;
    } else if (!co_await WaitBeforeRetry(error)) {
      error_ = MakeError(StatusCode::kUnavailable, "timeout while deleting {}: {}", keys.front(),
                         error.message());
    }
    pending_keys_.insert(pending_keys_.end(), keys.begin(), keys.end());
    --batch_count_;
    sent_key_count_ -= key_count;
    batch_ended_.NotifyAll();
  }

  // Some stores delete the keys of a request one after the other.
  void AdaptBatchSize(size_t key_count, const Status& reply, Duration latency) {
    if (GetStoreErrorKind(reply) == StoreErrorKind::kTimeout) {
      max_batch_size_ = std::clamp<size_t>(key_count / 2, 1, max_batch_size_);
    } else if (reply.ok() && latency < kBatchTimeout / 4) {
      max_batch_size_ = std::clamp(2 * key_count, max_batch_size_, kMaxKeysPerDelete);
    }
  }

  Task<bool> WaitBeforeRetry(Status error) {
    if (error.code() == StatusCode::kOverloaded && limiter_.IsLimited()) {
      co_return pool_.runtime.GetTime() < deadline_;  // The limiter spaces the retries.
    }
    retries_.RecordError(error);
    co_return co_await retries_.Wait(deadline_);
  }

  // Returns the keys to retry.
  std::vector<std::string> RecordFailures(const std::vector<DeleteFailure>& failures,
                                          size_t key_count) {
    pool_.runtime.Count<"attempt.refused_key_deletes">(failures.size());
    std::vector<std::string> keys;
    double throttled_count = 0;
    for (const DeleteFailure& failure : failures) {
      const bool is_throttled = failure.error.code() == StatusCode::kOverloaded;
      throttled_count += is_throttled ? 1 : 0;
      if (is_throttled || ++refusal_counts_[failure.key] < kMaxRefusalsPerKey) {
        keys.push_back(failure.key);
      } else {
        refused_.push_back(failure);
      }
    }
    const auto cost = static_cast<double>(key_count);
    limiter_.RecordReply(cost, throttled_count / cost);
    return keys;
  }

  PoolAccess& pool_;
  RequestLimiter& limiter_ = pool_.controller->deletes();
  const TimePoint deadline_;
  std::deque<std::string> pending_keys_;
  size_t batch_count_ = 0;  // In flight, like `sent_key_count_`.
  size_t sent_key_count_ = 0;
  size_t max_batch_size_ = kMaxKeysPerDelete;
  bool has_timed_out_ = false;
  RetrySchedule retries_{pool_};
  std::map<std::string, int> refusal_counts_;
  std::vector<DeleteFailure> refused_;
  Status error_;
  Condition batch_ended_;
  TaskScope batches_{pool_.runtime};
};

}  // namespace

Task<Result<std::vector<DeleteFailure>>> DeleteKeys(PoolAccess& pool, std::vector<std::string> keys,
                                                    TimePoint deadline) {
  if (pool.slot_router != nullptr) {
    DEED_CO_RETURN_IF_ERROR(co_await pool.slot_router->DeleteCopies(keys, deadline));
  }
  Deleter deleter(pool, std::move(keys), deadline);
  co_return co_await deleter.Run();
}

}  // namespace deed
