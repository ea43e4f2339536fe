#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "log/own_head.h"
#include "runtime/coalescer.h"

namespace deed {

// Stops the writer of a log if a copy was written over its pool, and has left the head intact
// (S27). It checks that the member shard lists the log, and that the log's recent objects exist.
class RestoreDetector {
 public:
  RestoreDetector(PoolAccess& pool, LogWriter& writer, OwnHead& head);

  // `key` is the member shard that lists the log.
  void WatchMemberShard(std::string key) { member_shard_key_ = std::move(key); }
  // Starts a read of the member shard if one is due. A busy writer calls it with each round.
  void StartMembershipCheck();
  // After an idle period, a round counts only once that read has ended.
  bool is_membership_outdated() const { return is_membership_outdated_; }
  Task<bool> WaitForMembershipCheck() { return membership_check_.Join(); }

  // Reads a sample of the segments since the previous call. The floor may rise only afterwards,
  // since the check could no longer tell a lost segment from a collected one.
  Task<Status> CheckRecentSegments() { return segment_checks_.Run(kNoDeadline); }
  TimePoint last_sample_time() const { return last_sample_time_; }

  // `object` is a proven segment or checkpoint of the log.
  Task<> CheckExists(ObjectId object);

 private:
  Task<> CheckMembership();
  Task<Status> SampleSegments();

  PoolAccess& pool_;
  LogWriter& writer_;
  OwnHead& head_;

  std::string member_shard_key_;
  TimePoint last_membership_time_ = pool_.runtime.GetTime();  // The end of the last check.
  bool is_membership_outdated_ = false;
  TimePoint last_sample_time_ = pool_.runtime.GetTime();
  uint64_t last_sampled_sequence_ = 0;
  Coalescer segment_checks_;
  TaskScope membership_check_{pool_.runtime};
};

}  // namespace deed
