#include "zonal/zonal_log.h"

#include <algorithm>
#include <bitset>
#include <functional>
#include <utility>

#include "attempt/register.h"
#include "attempt/store_controller.h"
#include "base/logging.h"
#include "format/keys.h"
#include "runtime/backoff.h"
#include "zonal/slot_copies.h"

namespace deed {
namespace {

// The remaining slots of the permitted lag are written while the update runs.
constexpr uint64_t kSlotsPerPositionUpdate = (kMaxMirrorLagSlotCount + 1) / 2;
// If too few mirrors have answered by then, a read of the head replaces their check.
constexpr Duration kMirrorCheckTimeout = 500ms;
// A writer with the fallback needs it for the failure of any bucket, which must not stall the log.
constexpr Duration kMaxThirdBucketDelay = 200ms;
// Bounds the memory of the proven segments that are still being written to the standard bucket.
constexpr size_t kMaxStandardWriteCount = 32;

bool HasVeto(const FanOut<bool>& votes) {
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    if (const bool* vote = votes.FindValue(index); vote != nullptr && !*vote) {
      return true;
    }
  }
  return false;
}

const GetReply* FindObject(const FanOut<SlotCopy>& copies) {
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    if (const SlotCopy* copy = copies.FindValue(index); copy != nullptr && copy->object) {
      return &*copy->object;
    }
  }
  return nullptr;
}

}  // namespace

ZonalLog::ZonalLog(PoolAccess& standard, BucketSet& set, LogId log, Fallback fallback)
    : standard_(standard), set_(set), log_(log), fallback_(fallback) {
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    mirror_creations_.Join(index, [&] { return CreateMirror(index); });
  }
}

bool ZonalLog::IsDecided(const Votes& votes) const {
  return HasVeto(votes) || votes.CountValues() >= quorum_;
}

template <typename T, typename Predicate>
Task<> ZonalLog::WaitForTimelyQuorum(FanOut<T>& results, Predicate is_decided) {
  if (!lacks_quorum_) {
    const Duration delay =
        fallback_.is_allowed ? std::min(fallback_.delay, kMaxThirdBucketDelay) : fallback_.delay;
    co_await quorum_lost_.RunUntilNotified(results.changed().WaitUntil(
        [&] { return is_decided() || results.CountErrors() + quorum_ > kZonalBucketCount; },
        runtime_.GetTime() + delay));
  }
  if (!is_decided()) {
    RecordMissingQuorum();
  }
}

// S96: the bucket that has answered is in every quorum of another run that needed no fallback.
template <typename T, typename Predicate>
Task<bool> ZonalLog::WaitBeforeFallback(FanOut<T>& results, Predicate is_decided) {
  co_await WaitForTimelyQuorum(results, is_decided);
  const auto may_fall_back = [&] { return fallback_.is_allowed && results.CountValues() > 0; };
  co_await results.changed().WaitUntil(
      [&] { return is_decided() || may_fall_back() || results.IsFinished(); });
  co_return is_decided() || !may_fall_back();
}

// An error that a request does not repeat by itself, such as a denied session, may end too. The
// FanOut cancels this once the other buckets have decided.
template <typename RequestVote>
Task<Result<bool>> ZonalLog::RepeatUntilVote(size_t index, RequestVote request_vote,
                                             RejectionObserver observer) {
  Backoff backoff(runtime_, 100ms, 5s);
  int rejection_count = 0;
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    Result<bool> vote = co_await request_vote(index);
    if (vote.ok()) {
      co_return vote;
    }
    if (lacks_quorum_) {
      if (!fallback_.is_allowed) {
        standard_.controller->RecordRepeatedError(vote.status());
      }
      // As with a standard log, the next log keeps its segments below a size that was rejected.
      const auto rejected_bytes = set_.buckets.at(index)->pool().controller->GetRejectedBodyBytes();
      if (rejected_bytes && GetStoreErrorKind(vote.status()) == StoreErrorKind::kBodyTooLarge) {
        standard_.controller->RecordRejectedBody(*rejected_bytes);
        co_return false;
      }
    }
    if (!IsTransient(vote.code()) && ++rejection_count > kMaxUnreportedRejectionCount && observer) {
      observer(vote.status(), start_time);
    }
    co_await backoff.Wait();
  }
}

Task<ZonalLog::WriteOutcome> ZonalLog::WriteSegment(Attempt attempt, RejectionObserver observer) {
  if (!standard_.guard->status().ok()) {
    co_return WriteOutcome::kEnded;
  }
  DEED_CHECK(RequiresAllCopies(attempt.request.body) == fallback_.is_allowed);
  attempt.request.body_crc32c = ComputeCrc32c(attempt.request.body);
  Votes votes(set_, &requests_);
  const Future<bool> has_copy;
  const auto vote = [this, attempt, has_copy](size_t index) {
    return VoteForSegment(index, attempt, has_copy);
  };
  const auto rejecting_buckets = std::make_shared<std::bitset<kZonalBucketCount>>();
  const auto observe = [this, rejecting_buckets, observer](size_t index, const Status& error,
                                                           TimePoint start_time) {
    const size_t required_count = fallback_.is_allowed ? 1 : kZonalQuorum;
    if (rejecting_buckets->set(index).count() + required_count > kZonalBucketCount && observer) {
      observer(error, start_time);
    }
  };
  votes.StartAll(
      [&](size_t index) { return RepeatUntilVote(index, vote, std::bind_front(observe, index)); });
  if (!fallback_.is_allowed) {
    co_await WaitForTimelyQuorum(votes, [&] { return IsDecided(votes); });
    co_return co_await WaitForVotes(votes);
  }
  // S96: a reader that lacks one bucket, and may not write to the standard bucket, needs this copy
  // even if all three buckets hold the segment.
  const auto scope = std::make_shared<TaskScope>(runtime_);
  const Future<WriteOutcome> standard_outcome =
      SpawnFuture(*scope, WriteStandardCopy(std::move(attempt), has_copy, std::move(observer)));
  co_await WaitForTimelyQuorum(votes, [&] { return IsDecided(votes); });
  const WriteOutcome outcome =
      co_await (IsDecided(votes) ? WaitForVotes(votes)
                                 : Race(runtime_, WaitForVotes(votes), standard_outcome.Take()));
  if (outcome != WriteOutcome::kEnded) {
    standard_writes_.push_back(scope);
    co_await WaitForStandardWrites(kMaxStandardWriteCount);
  }
  co_return outcome;
}

// Waits for the oldest writes, until at most `max_write_count` of the current ones remain.
Task<> ZonalLog::WaitForStandardWrites(size_t max_write_count) {
  std::erase_if(standard_writes_, [](const auto& scope) { return scope->size() == 0; });
  const std::vector<std::shared_ptr<TaskScope>> scopes(
      standard_writes_.begin(),
      standard_writes_.end() -
          static_cast<ptrdiff_t>(std::min(max_write_count, standard_writes_.size())));
  for (const std::shared_ptr<TaskScope>& scope : scopes) {
    co_await scope->Join();
  }
}

void ZonalLog::SetDurablePosition(uint64_t position) {
  proposed_.set_durable_position(position);
  position_advanced_.NotifyAll();
}

Task<bool> ZonalLog::MirrorCheckpoint(uint64_t checkpoint_number, Epoch min_epoch) {
  co_await WaitForStandardWrites(0);  // A later write could recreate a collected slot.
  proposed_.set_checkpoint_number(checkpoint_number);
  proposed_.set_min_epoch(min_epoch);
  Votes votes(set_, &requests_);
  const auto raise_mirror = [this](size_t index) {
    return set_.buckets.at(index)->RunWithIdentityCheck(RaiseMirror(index), kNoDeadline);
  };
  votes.StartAll([&](size_t index) { return RepeatUntilVote(index, raise_mirror); });
  co_await WaitBeforeFallback(votes, [&] { return IsDecided(votes); });
  co_return !HasVeto(votes);
}

Task<Result<GetReply>> ZonalLog::CheckSlot(std::string key, TimePoint deadline) {
  const GetRequest request = CreateTrailerRequest(std::move(key));
  FanOut<SlotCopy> copies(set_);
  copies.StartAll(
      [&](size_t index) { return ReadZonalCopy(*set_.buckets.at(index), request, deadline); });
  const auto is_decided = [&] {
    return FindObject(copies) != nullptr || copies.CountValues() >= quorum_;
  };
  Result<SlotCopy> stored = SlotCopy();
  if (!co_await WaitBeforeFallback(copies, is_decided)) {
    stored = co_await ReadSlotCopy(standard_, request, deadline);
  } else if (!is_decided()) {
    co_return copies.MakeQuorumError(request.key);
  }
  lacks_quorum_ = lacks_quorum_ && copies.CountValues() < quorum_;
  if (const GetReply* object = FindObject(copies)) {
    co_return *object;
  }
  DEED_CO_RETURN_IF_ERROR(stored.status());
  if (!stored->object) {
    co_return MakeError(StatusCode::kMissingObject, "{} does not exist", request.key);
  }
  co_return *std::move(stored->object);
}

Task<Status> ZonalLog::CreateMirror(size_t index) {
  ZonalBucket& bucket = *set_.buckets.at(index);
  DEED_CO_RETURN_IF_ERROR(co_await bucket.CheckIdentity(kNoDeadline));
  DEED_CO_RETURN_IF_ERROR(
      (co_await CreateRegister(bucket.pool(), GetHeadKey(log_), proposed_, kNoDeadline)).status());
  has_mirror_.at(index) = true;
  co_return Status();
}

Task<Status> ZonalLog::WaitForMirror(size_t index) {
  if (has_mirror_.at(index)) {
    co_return Status();
  }
  const Future<Status> creation =
      mirror_creations_.Join(index, [&] { return CreateMirror(index); });
  co_await creation.Wait();
  co_return creation.Get();
}

bool ZonalLog::IsOwnAndOpen(const pb::Head& mirror) const {
  return mirror.state() == pb::Head::OPEN &&
         mirror.checkpoint_number() <= proposed_.checkpoint_number() &&
         mirror.min_epoch() <= proposed_.min_epoch() &&
         mirror.durable_position() <= proposed_.durable_position();
}

Task<Result<bool>> ZonalLog::ReadMirror(size_t index) {
  DEED_CO_RETURN_IF_ERROR(co_await WaitForMirror(index));
  const Result<Revision<pb::Head>> mirror = co_await ReadRegister<pb::Head>(
      set_.buckets.at(index)->pool(), GetHeadKey(log_), {kNoDeadline, Priority::kLog});
  DEED_CO_RETURN_IF_ERROR(mirror.status());
  co_return IsOwnAndOpen(mirror->value);
}

Task<Result<bool>> ZonalLog::RaiseMirror(size_t index) {
  DEED_CO_RETURN_IF_ERROR(co_await WaitForMirror(index));
  const auto raise = [this](pb::Head& mirror) {
    const bool is_behind = mirror.checkpoint_number() < proposed_.checkpoint_number() ||
                           mirror.min_epoch() < proposed_.min_epoch() ||
                           mirror.durable_position() < proposed_.durable_position();
    return is_behind && IsOwnAndOpen(std::exchange(mirror, proposed_));
  };
  DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> mirror,
                           co_await UpdateRegister<pb::Head>(set_.buckets.at(index)->pool(),
                                                             GetHeadKey(log_), raise, kNoDeadline));
  co_return IsOwnAndOpen(mirror.value);
}

Task<Status> ZonalLog::MirrorPosition(size_t index) {
  const uint64_t position = proposed_.durable_position();
  DEED_CO_ASSIGN_OR_RETURN(const bool is_open, co_await RaiseMirror(index));
  if (is_open) {
    mirrored_positions_.at(index) = position;
  } else {
    has_position_veto_ = true;
  }
  co_return Status();
}

Future<Status> ZonalLog::StartPositionUpdate(size_t index) {
  return position_updates_.Join(index, [&] { return MirrorPosition(index); });
}

Task<Status> ZonalLog::WaitForMirroredPosition(size_t index, uint64_t sequence) {
  const uint64_t min_position = sequence - std::min(sequence, kMaxMirrorLagSlotCount);
  co_await position_advanced_.WaitUntil(
      [&] { return proposed_.durable_position() >= min_position; });
  while (mirrored_positions_.at(index) < min_position && !has_position_veto_) {
    const Future<Status> update = StartPositionUpdate(index);
    co_await update.Wait();
    DEED_CO_RETURN_IF_ERROR(update.Get());
  }
  co_return Status();
}

Task<Result<bool>> ZonalLog::WriteCopy(size_t index, Attempt attempt) {
  const AttemptOutcome outcome = co_await ResolveAttempt(
      set_.buckets.at(index)->pool(), std::move(attempt), {kNoDeadline, Priority::kLog});
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return unresolved->cause;
  }
  co_return std::holds_alternative<Committed>(outcome);
}

Task<Result<bool>> ZonalLog::VoteForSegment(size_t index, Attempt attempt, Future<bool> has_copy) {
  DEED_CO_RETURN_IF_ERROR(co_await WaitForMirror(index));
  const uint64_t sequence = ObjectId::ParseKey(attempt.request.key).value().GetNumber();
  if (proposed_.durable_position() >= mirrored_positions_.at(index) + kSlotsPerPositionUpdate) {
    StartPositionUpdate(index);
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool is_written,
                           co_await set_.buckets.at(index)->RunWithIdentityCheck(
                               WriteCopy(index, std::move(attempt)), kNoDeadline));
  if (!is_written) {
    co_return false;
  }
  has_copy.Set(true);
  DEED_CO_RETURN_IF_ERROR(co_await WaitForMirroredPosition(index, sequence));
  co_return !has_position_veto_;
}

// S96: a zonal copy shows that no other run has all three. A listing of the standard bucket shows a
// gap before this segment, so it needs no position in a mirror.
Task<ZonalLog::WriteOutcome> ZonalLog::WriteStandardCopy(Attempt attempt, Future<bool> has_copy,
                                                         RejectionObserver observer) {
  co_await has_copy.Wait();
  const AttemptOutcome outcome = co_await ResolveAttemptToEnd(
      standard_, std::move(attempt), Priority::kLog, std::nullopt, std::move(observer));
  runtime_.Count<"zonal.standard_segments">();
  co_return std::holds_alternative<Committed>(outcome) ? WriteOutcome::kUnchecked
                                                       : WriteOutcome::kEnded;
}

Task<ZonalLog::WriteOutcome> ZonalLog::WaitForVotes(Votes& votes) {
  co_await votes.changed().WaitUntil([&] { return IsDecided(votes); });
  lacks_quorum_ = false;
  if (HasVeto(votes)) {
    co_return WriteOutcome::kEnded;
  }
  runtime_.Count<"zonal.quorum_segments">();
  co_return co_await CheckMirrors();
}

// S52: a mirror of each quorum changes before a slot is deleted. So if a quorum is own and open
// after the writes, none of them has filled a slot that was collected.
Task<ZonalLog::WriteOutcome> ZonalLog::CheckMirrors() {
  Votes votes(set_, &requests_);
  votes.StartAll([&](size_t index) {
    return set_.buckets.at(index)->RunWithIdentityCheck(ReadMirror(index), kNoDeadline);
  });
  co_await votes.changed().WaitUntil([&] { return IsDecided(votes) || votes.IsFinished(); },
                                     runtime_.GetTime() + kMirrorCheckTimeout);
  if (HasVeto(votes)) {
    co_return WriteOutcome::kEnded;
  }
  co_return IsDecided(votes) ? WriteOutcome::kChecked : WriteOutcome::kUnchecked;
}

void ZonalLog::RecordMissingQuorum() {
  if (!std::exchange(lacks_quorum_, true)) {
    quorum_lost_.NotifyAll();
    runtime_.Count<"zonal.missing_quorums">();
    runtime_.Count<"zonal.fallbacks">(fallback_.is_allowed ? 1 : 0);
    GetLogger().warn("fewer than {} zonal buckets answer; log {} {} until they do", quorum_,
                     log_.ToString(),
                     fallback_.is_allowed ? "also needs the standard bucket" : "commits nothing");
  }
}

}  // namespace deed
