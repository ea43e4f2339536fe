#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "zonal/zonal_bucket.h"

namespace deed {

// One request to each bucket of a set, whose caller needs only some of the results.
//
// The others continue for a while after the FanOut is destroyed, which stores the third copy and
// keeps their connections open. A lagging bucket gets its request only if the caller still waits
// after a delay, so a bucket that is down has few requests in flight.
template <typename T>
class FanOut {
 public:
  // The requests run in `scope`, or else in that of their bucket, and must own their arguments.
  explicit FanOut(BucketSet& set, TaskScope* scope = nullptr) : set_(set), scope_(scope) {}
  FanOut(const FanOut&) = delete;
  FanOut& operator=(const FanOut&) = delete;
  ~FanOut() {
    state_->is_abandoned = true;
    state_->changed.NotifyAll();
  }

  void Start(size_t index, Task<Result<T>> request) {
    ZonalBucket& bucket = *set_.buckets.at(index);
    (scope_ != nullptr ? *scope_ : bucket.tasks())
        .Spawn(RunRequest(state_, bucket, index, std::move(request)));
  }

  // `create_request` gets the index of each bucket.
  template <typename CreateRequest>
  void StartAll(CreateRequest create_request) {
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      Start(index, create_request(index));
    }
  }

  // Is notified after each result.
  Condition& changed() { return state_->changed; }
  const std::optional<Result<T>>& GetResult(size_t index) const {
    return state_->results.at(index);
  }

  // Returns null unless the request has succeeded.
  const T* FindValue(size_t index) const {
    const std::optional<Result<T>>& result = GetResult(index);
    return result && result->ok() ? &**result : nullptr;
  }

  size_t CountResults() const {
    return std::ranges::count_if(state_->results,
                                 [](const auto& result) { return result.has_value(); });
  }
  size_t CountErrors() const {
    return std::ranges::count_if(state_->results,
                                 [](const auto& result) { return result && !result->ok(); });
  }
  size_t CountValues() const { return CountResults() - CountErrors(); }
  bool IsFinished() const { return CountResults() == kZonalBucketCount; }

  // Describes the lack of a quorum. It is kUnavailable unless two buckets fail in the same way. The
  // loss of two buckets is not kCorrupt, which would mean that this slot holds an object.
  Status MakeQuorumError(const std::string& key) const {
    StatusCode code = StatusCode::kUnavailable;
    std::optional<StatusCode> previous_code;
    std::string causes;
    size_t lost_count = 0;
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      if (const auto& result = GetResult(index); result && !result->ok()) {
        code =
            std::exchange(previous_code, result->code()) == result->code() ? result->code() : code;
        lost_count += IsBucketLoss(result->status()) ? 1 : 0;
        causes +=
            fmt::format("; {}: {}", set_.buckets.at(index)->name(), result->status().message());
      }
    }
    if (lost_count >= kZonalQuorum) {
      code = StatusCode::kMisconfigured;
      causes +=
          "; if they are lost for good, run `deed zonal disable`, `deed zonal forget` for "
          "each, and `deed repair --discard-lost`";
    }
    return MakeError(code, "{}: too few zonal buckets answer to decide the slot{}", key, causes);
  }

 private:
  static constexpr Duration kLaggingBucketDelay = 30ms;
  static constexpr Duration kStragglerTimeout = 1s;

  struct State {
    std::array<std::optional<Result<T>>, kZonalBucketCount> results;
    bool is_abandoned = false;
    Condition changed;
  };

  static Task<> StoreResult(State& state, ZonalBucket& bucket, size_t index,
                            Task<Result<T>> request) {
    if (state.results.at(index).emplace(co_await request).ok()) {
      bucket.RecordAnswer();
    }
    state.changed.NotifyAll();
  }

  static Task<> RunRequest(std::shared_ptr<State> state, ZonalBucket& bucket, size_t index,
                           Task<Result<T>> request) {
    Runtime& runtime = bucket.pool().runtime;
    if (bucket.IsLagging() &&
        co_await state->changed.WaitUntil([&] { return state->is_abandoned; },
                                          runtime.GetTime() + kLaggingBucketDelay)) {
      runtime.Count<"zonal.skipped_requests">();
      co_return;
    }
    TaskScope scope(runtime);
    scope.Spawn(StoreResult(*state, bucket, index, std::move(request)));
    const std::optional<Result<T>>& result = state->results.at(index);
    co_await state->changed.WaitUntil([&] { return result || state->is_abandoned; });
    if (!result && !bucket.IsLagging()) {
      const ZonalBucket::Straggler straggler(bucket);
      co_await scope.Join(0, runtime.GetTime() + kStragglerTimeout);
    }
  }

  BucketSet& set_;
  TaskScope* const scope_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace deed
