#include "log/restore_detector.h"

#include <algorithm>
#include <tuple>

#include "attempt/store_controller.h"
#include "zonal/zonal_log.h"

namespace deed {
namespace {

constexpr uint64_t kMaxSampledSegmentCount = 4;
constexpr Duration kMembershipCheckInterval = 400ms;
constexpr Duration kLimitedMembershipCheckInterval = 900ms;  // While the store limits reads.
// After an idle period, rounds wait for a check that is overdue by more than this.
constexpr Duration kMaxMembershipCheckDelay = 600ms;

}  // namespace

RestoreDetector::RestoreDetector(PoolAccess& pool, LogWriter& writer, OwnHead& head)
    : pool_(pool),
      writer_(writer),
      head_(head),
      segment_checks_(pool.runtime, [this] { return SampleSegments(); }) {}

void RestoreDetector::StartMembershipCheck() {
  const Duration age = pool_.runtime.GetTime() - last_membership_time_;
  const Duration interval = pool_.controller->AreReadsThrottled() ? kLimitedMembershipCheckInterval
                                                                  : kMembershipCheckInterval;
  if (!member_shard_key_.empty() && age >= interval && membership_check_.size() == 0) {
    is_membership_outdated_ = age > interval + kMaxMembershipCheckDelay;
    membership_check_.Spawn(CheckMembership());
  }
}

// The guard notices a rollback of the shard, unless later revisions hide it. A shard that is lost
// or corrupt is no sign of a restore, and the repair rebuilds it.
Task<> RestoreDetector::CheckMembership() {
  const Result<Revision<pb::MemberShard>> shard = co_await ReadRegister<pb::MemberShard>(
      pool_, member_shard_key_,
      {pool_.runtime.GetTime() + OwnHead::kReadTimeout, Priority::kControl});
  // A log leaves the shard only after its head is retired.
  if (shard.ok() &&
      std::ranges::count(shard->value.members(), writer_.log().value, &pb::Member::log_id) == 0 &&
      (co_await head_.Read()).ok()) {
    std::ignore = pool_.guard->Stop(
        fmt::format("{} omits the open log {}", member_shard_key_, writer_.log().ToString()));
  }
  if (!pool_.guard->status().ok()) {
    head_.EndLog();
  }
  last_membership_time_ = pool_.runtime.GetTime();
  is_membership_outdated_ = false;
}

// A restore from a copy that is newer than the last checkpoint leaves the head as it is, and the
// writer may add segments after the ones that it removed (S27).
Task<Status> RestoreDetector::SampleSegments() {
  const uint64_t end_position = writer_.slots().proven_position();
  const uint64_t count = end_position - std::min(end_position, std::max(last_sampled_sequence_,
                                                                        head_.proposed().floor()));
  last_sample_time_ = pool_.runtime.GetTime();
  last_sampled_sequence_ = std::max<uint64_t>(end_position, 1) - 1;
  const uint64_t sample_count =
      std::min(count, pool_.controller->AreReadsThrottled() ? 1 : kMaxSampledSegmentCount);
  TaskScope checks(pool_.runtime);
  for (uint64_t index = 0; index < sample_count; ++index) {
    checks.Spawn(CheckExists(
        ObjectId::ForSegment(writer_.log(), end_position - 1 - index * count / sample_count)));
  }
  co_await checks.Join();
  co_return pool_.guard->status();
}

Task<> RestoreDetector::CheckExists(ObjectId object) {
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  // A reader's request would also read the identity of each bucket, which all nodes share (S211).
  if (ZonalLog* const zonal = writer_.zonal(); zonal != nullptr && is_segment) {
    const Result<ZonalLog::SlotCheck> check = co_await zonal->CheckSlots(
        {object.ToKey()}, pool_.runtime.GetTime() + OwnHead::kReadTimeout);
    if (check.ok() && !check->copies.front().empty()) {
      co_return;
    }
  }
  if ((co_await head_.ReadTrailer(object.ToKey())).code() == StatusCode::kMissingObject &&
      (co_await head_.Read()).ok() &&
      object.GetNumber() >=
          (is_segment ? head_.proposed().floor() : head_.proposed().checkpoint_number())) {
    head_.EndLog();
    std::ignore = pool_.guard->Stop(object.ToKey() + " was written, but is missing from the store");
  }
}

}  // namespace deed
