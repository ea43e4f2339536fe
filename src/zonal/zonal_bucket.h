// One process's access to the three buckets of a set.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "attempt/pool_access.h"
#include "base/errors.h"
#include "format/zonal.pb.h"
#include "runtime/combinators.h"

namespace deed {

inline constexpr size_t kZonalBucketCount = 3;
inline constexpr size_t kZonalQuorum = 2;

// Returns true if `error` shows that a bucket does not exist, or has lost its objects.
bool IsBucketLoss(const Status& error);

class ZonalBucket {
 public:
  // Exists while a request continues although its caller has its quorum.
  class Straggler {
   public:
    explicit Straggler(ZonalBucket& bucket);
    Straggler(const Straggler&) = delete;
    Straggler& operator=(const Straggler&) = delete;
    ~Straggler() { --bucket_.straggler_count_; }

   private:
    ZonalBucket& bucket_;
  };

  ZonalBucket(Runtime& runtime, std::string name, std::unique_ptr<ObjectStore> store);

  const std::string& name() const { return name_; }
  // Has its own latency estimates, retry budgets and request limits.
  PoolAccess& pool() { return pool_; }
  // For deletions and seals of decided slots. The guard of `pool` fails all requests once a head in
  // the bucket has gone backwards, which follows the loss of its objects.
  PoolAccess& cleanup_pool() { return cleanup_pool_; }
  // For requests that outlive their caller.
  TaskScope& tasks() { return tasks_; }

  // Fails with kCorrupt, from then on, if the bucket has lost its objects (S51). All nodes read the
  // same key for that, so the calls that arrive during one read share the next.
  Task<Status> CheckIdentity(TimePoint deadline);
  const Status& loss() const { return loss_; }  // That error, once a check has returned it.

  // Returns the result of `request`, provided that the bucket still had its objects then. Only a
  // check that is sent after the reply shows that, since any time may pass between two requests.
  template <typename T>
  Task<Result<T>> RunWithIdentityCheck(Task<Result<T>> request, TimePoint deadline) {
    DEED_CO_RETURN_IF_ERROR(loss_);
    Result<T> result = co_await request;
    if (!IsTransient(result.code())) {
      DEED_CO_RETURN_IF_ERROR(co_await CheckIdentity(deadline));
    }
    co_return result;
  }

  // Returns true if the bucket has stragglers, and has answered nothing since the first of them.
  bool IsLagging() const;
  void RecordAnswer() { silence_start_time_.reset(); }

 private:
  Task<Status> ReadIdentity(TimePoint deadline);

  const std::string name_;
  const std::unique_ptr<ObjectStore> store_;
  PoolAccess pool_;
  PoolAccess cleanup_pool_{pool_.runtime, *store_, std::make_shared<PoolGuard>(), pool_.controller};
  Status loss_;
  uint64_t sent_check_number_ = 0;
  uint64_t passed_check_number_ = 0;
  size_t running_check_count_ = 0;
  Condition check_ended_;
  size_t straggler_count_ = 0;
  std::optional<TimePoint> silence_start_time_;
  TaskScope tasks_;
};

struct BucketSet {
  Runtime& runtime() const { return buckets.front()->pool().runtime; }

  pb::ZonalSet description;
  std::array<std::unique_ptr<ZonalBucket>, kZonalBucketCount> buckets;
};

}  // namespace deed
