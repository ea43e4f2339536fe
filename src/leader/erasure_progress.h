#pragma once

#include <algorithm>
#include <cstdint>

#include "format/control.pb.h"
#include "format/records.pb.h"
#include "runtime/runtime.h"

namespace deed {

// How far the repacker and the checkpointer of one log have erased removed parts (S35). The
// sections of a checkpoint keep their names and manifests until every snapshot is rewritten.
class ErasureProgress {
 public:
  // Schedules a rewrite of all snapshots for each `period` after `now`.
  void Start(TimePoint now, Duration period) {
    period_ = period;
    rewrite_time_ = now + period;
  }

  // `request_number` is the request for which no object remains to be repacked, or 0.
  void RecordRepackPass(uint64_t request_number, uint64_t unerased_bytes) {
    repacked_request_number_ = request_number;
    unerased_bytes_ = unerased_bytes;
  }

  // For the adoption of a shard, whose objects the repacker has not seen.
  void ResetRepackedRequest() { repacked_request_number_ = 0; }

  // For an object that a record brings from another log, while this log has `min_epoch`. The other
  // may report the request at once, and a cut may already have this log's report. So the next cut
  // gets none, however soon the object is repacked.
  void RecordImportedObject(uint64_t min_epoch) {
    repacked_request_number_ = 0;
    min_report_epoch_ = min_epoch + 2;
  }

  // Decides whether the checkpoint that starts now rewrites all snapshots.
  void BeginCheckpoint(TimePoint now) {
    if (now >= rewrite_time_ || repacked_request_number_ > rewritten_request_number_) {
      is_rewriting_ = true;
      rewrite_time_ = now + period_;
      rewritten_request_number_ = std::max(rewritten_request_number_, repacked_request_number_);
    }
  }

  // Returns the report for a head that names `checkpoint` and `min_epoch`.
  pb::ErasureReport EndCheckpoint(const pb::Checkpoint& checkpoint, uint64_t min_epoch) {
    is_rewriting_ = false;
    pb::ErasureReport report;
    report.set_unerased_bytes(unerased_bytes_);
    // A released term stays until its successor's head has named a checkpoint with its parts.
    if (min_epoch >= min_report_epoch_ &&
        std::ranges::none_of(checkpoint.terms(), &pb::Checkpoint::TermState::is_released)) {
      report.set_request_number(std::min(repacked_request_number_, rewritten_request_number_));
    }
    return report;
  }

  bool is_rewriting() const { return is_rewriting_; }

 private:
  Duration period_ = Duration::zero();
  TimePoint rewrite_time_ = kNoDeadline;
  uint64_t repacked_request_number_ = 0;
  uint64_t rewritten_request_number_ = 0;
  uint64_t unerased_bytes_ = 0;
  uint64_t min_report_epoch_ = 0;
  bool is_rewriting_ = false;
};

}  // namespace deed
