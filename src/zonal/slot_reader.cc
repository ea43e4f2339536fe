#include "zonal/slot_reader.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "attempt/reader.h"
#include "format/segment_kind.h"
#include "runtime/backoff.h"
#include "zonal/slot_decision.h"

namespace deed {
namespace {

// After this time without a zonal answer, the standard bucket is asked too.
constexpr Duration kStandardReadDelay = 50ms;
// A reader that may not settle a dispute doubles that time up to this, to hear a slow third bucket.
constexpr Duration kMaxStandardReadDelay = 2s;

template <typename T>
Task<> StoreAndNotify(Task<T> task, std::optional<T>& result, Condition& condition) {
  result = co_await task;
  condition.NotifyAll();
}

// The content of a slot, or the copy whose quorum depends on an unanswered bucket.
struct Observation {
  SlotCopy copy;
  std::optional<size_t> disputed_index = std::nullopt;
};

Task<Result<Observation>> ObserveSlot(PoolAccess& standard, BucketSet& set,
                                      const GetRequest& request, Duration standard_read_delay,
                                      TimePoint deadline) {
  FanOut<SlotCopy> copies(set);
  copies.StartAll(
      [&](size_t index) { return ReadZonalCopy(*set.buckets.at(index), request, deadline); });
  const auto has_zonal_answer = [&] {
    const Tally tally(copies);
    return tally.quorum_index || copies.IsFinished() ||
           (tally.has_quorum_of_answers && tally.contender_indexes.empty());
  };
  co_await copies.changed().WaitUntil(has_zonal_answer,
                                      standard.runtime.GetTime() + standard_read_delay);
  std::optional<Result<SlotCopy>> stored;
  TaskScope scope(standard.runtime);
  if (!Tally(copies).quorum_index) {
    scope.Spawn(
        StoreAndNotify(ReadSlotCopy(standard, request, deadline), stored, copies.changed()));
  }
  while (true) {
    const Tally tally(copies);
    if (tally.quorum_index) {
      co_return Observation{*copies.FindValue(*tally.quorum_index)};
    }
    if (stored && stored->ok() && (*stored)->object) {
      co_return Observation{**std::move(stored)};
    }
    if (stored && tally.has_quorum_of_answers && !tally.contender_indexes.empty()) {
      const size_t index = tally.contender_indexes.front();
      co_return Observation{*copies.FindValue(index), index};
    }
    if (stored && has_zonal_answer()) {
      DEED_CO_RETURN_IF_ERROR(tally.has_quorum_of_answers ? stored->status()
                                                          : copies.MakeQuorumError(request.key));
      co_return Observation{};
    }
    co_await copies.changed().Wait();
  }
}

using Verifier = std::function<Status(const GetReply&)>;

// A verifier may write to its caller's memory. So `verify` is reset once a copy has passed it or
// its caller has returned, and the reads of the other copies then fail.
Verifier VerifyOnce(std::shared_ptr<Verifier> verify) {
  return [verify = std::move(verify)](const GetReply& reply) {
    if (*verify == nullptr) {
      return MakeError(StatusCode::kInvalidArgument, "another copy was read");
    }
    Status status = (*verify)(reply);
    if (status.ok()) {
      *verify = nullptr;
    }
    return status;
  };
}

// Returns nullopt if the bucket lacks the segment.
Task<Result<std::optional<GetReply>>> ReadBytes(ZonalBucket& bucket, GetRequest request,
                                                Verifier verify, TimePoint deadline) {
  Result<GetReply> reply =
      co_await ReadVerified(bucket.pool(), std::move(request), std::move(verify), deadline);
  if (reply.code() == StatusCode::kMissingObject) {
    DEED_CO_RETURN_IF_ERROR(co_await bucket.CheckIdentity(deadline));
    co_return std::optional<GetReply>();
  }
  DEED_CO_RETURN_IF_ERROR(reply.status());
  co_return std::optional(*std::move(reply));
}

// Asks one bucket after the other, and at last the standard bucket.
class SegmentBytesRead {
 public:
  SegmentBytesRead(PoolAccess& standard, BucketSet& set, GetRequest request, Verifier verify)
      : standard_(standard),
        set_(set),
        request_(std::move(request)),
        verify_(std::make_shared<Verifier>(std::move(verify))) {}
  ~SegmentBytesRead() { *verify_ = nullptr; }

  Task<Result<GetReply>> Run(TimePoint deadline) {
    runtime_.Count<"zonal.byte_reads">();
    size_t started_count = 0;
    for (const size_t index : OrderBuckets()) {
      ZonalBucket& bucket = *set_.buckets.at(index);
      copies_.Start(index, ReadBytes(bucket, request_, VerifyOnce(verify_), deadline));
      ++started_count;
      const Duration delay = bucket.pool()
                                 .GetReadPolicy(request_.traffic_class)
                                 .latency.GetHedgeDelay(request_.range->length);
      co_await copies_.changed().WaitUntil(
          [&] { return FindReply() != nullptr || copies_.CountResults() == started_count; },
          runtime_.GetTime() + delay);
      if (const GetReply* reply = FindReply()) {
        co_return *reply;
      }
    }
    co_return co_await ReadStandardCopy(deadline);
  }

 private:
  Task<Result<GetReply>> ReadStandardCopy(TimePoint deadline) {
    std::optional<Result<GetReply>> stored;
    TaskScope scope(runtime_);
    scope.Spawn(StoreAndNotify(ReadVerified(standard_, request_, VerifyOnce(verify_), deadline),
                               stored, copies_.changed()));
    co_await copies_.changed().WaitUntil([&] {
      const bool is_absent = *verify_ != nullptr && copies_.CountValues() >= kZonalQuorum;
      return FindReply() != nullptr ||
             (stored && (stored->ok() || is_absent || copies_.IsFinished()));
    });
    if (const GetReply* reply = FindReply()) {
      co_return *reply;
    }
    if (stored->code() == StatusCode::kMissingObject && copies_.CountValues() < kZonalQuorum) {
      co_return copies_.MakeQuorumError(request_.key);
    }
    co_return *std::move(stored);
  }

  // Spreads the reads over the buckets that answer.
  std::array<size_t, kZonalBucketCount> OrderBuckets() const {
    std::array<size_t, kZonalBucketCount> indexes = {0, 1, 2};
    std::ranges::rotate(indexes, indexes.begin() + runtime_.GenerateBelow(kZonalBucketCount));
    std::ranges::partition(indexes,
                           [this](size_t index) { return !set_.buckets.at(index)->IsLagging(); });
    return indexes;
  }

  const GetReply* FindReply() const {
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      if (const auto* reply = copies_.FindValue(index); reply != nullptr && reply->has_value()) {
        return &**reply;
      }
    }
    return nullptr;
  }

  PoolAccess& standard_;
  Runtime& runtime_ = standard_.runtime;
  BucketSet& set_;
  const GetRequest request_;
  const std::shared_ptr<Verifier> verify_;
  FanOut<std::optional<GetReply>> copies_{set_};
};

}  // namespace

Task<Result<GetReply>> ReadDecidedSlot(PoolAccess& standard, BucketSet& set, GetRequest request,
                                       TimePoint deadline) {
  Backoff backoff(standard.runtime, 2ms);
  Duration standard_read_delay = kStandardReadDelay;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(Observation seen, co_await ObserveSlot(standard, set, request,
                                                                    standard_read_delay, deadline));
    if (!seen.disputed_index) {
      if (!seen.copy.object) {
        co_return MakeError(StatusCode::kMissingObject, "{} does not exist", request.key);
      }
      co_return *std::move(seen.copy.object);
    }
    standard.runtime.Count<"zonal.disputed_reads">();
    const bool expects_standard_copy = RequiresAllCopies(seen.copy.object->body);
    Result<Attempt> segment = co_await LoadAttempt(*set.buckets.at(*seen.disputed_index),
                                                   request.key, std::move(seen.copy), deadline);
    Status status = segment.status();
    if (segment.ok()) {
      const AttemptOutcome outcome =
          co_await DecideSlot(standard, set, *std::move(segment), deadline);
      const auto* unresolved = std::get_if<Unresolved>(&outcome);
      status = unresolved != nullptr ? unresolved->cause : Status();
    }
    // S96: the segment's writer stores the standard copy too, or else the sealer of its log does.
    if (expects_standard_copy && status.code() == StatusCode::kPermissionDenied) {
      standard_read_delay = std::min(2 * standard_read_delay, kMaxStandardReadDelay);
      status = MakeError(StatusCode::kUnavailable,
                         "{}: only the third zonal bucket or a server can decide the slot: {}",
                         request.key, status.message());
    }
    if ((!status.ok() && !IsTransient(status.code())) || !co_await backoff.Wait(deadline)) {
      co_return status.ok()
          ? MakeError(StatusCode::kUnavailable, "timeout while reading {}", request.key)
          : status;
    }
  }
}

Task<Result<GetReply>> ReadSegmentBytes(PoolAccess& standard, BucketSet& set, GetRequest request,
                                        std::function<Status(const GetReply&)> verify,
                                        TimePoint deadline) {
  SegmentBytesRead read(standard, set, std::move(request), std::move(verify));
  co_return co_await read.Run(deadline);
}

}  // namespace deed
