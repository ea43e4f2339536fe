#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "format/change.h"
#include "format/control.pb.h"
#include "format/records.pb.h"
#include "log/checkpoint.h"
#include "runtime/runtime.h"

namespace deed {

class ShardLeader;

// Returns true if only the objects of the live parts of `shard` can keep removed data.
bool HasOnlyLiveParts(const ShardLeader& shard);

// Returns true if the objects of `change.added[index]` were uploaded or repacked for this change.
bool HasOnlyNewObjects(const Change& change, size_t index);

// How far the repacker and the checkpointer of one log have erased removed parts (S35). The
// sections of a checkpoint keep their names and manifests until every snapshot is rewritten.
//
// The shards and objects that arrive from other logs are pending until the repacker has processed
// them, and a partial report lists them. A serial numbers the objects in the repacker's queue.
class ErasureProgress {
 public:
  // Schedules a rewrite of all snapshots for each `period` after `now`.
  void Start(TimePoint now, Duration period);

  // For a log that is still empty during the request, and so has nothing to erase.
  void RecordEmptyLog(uint64_t request_number);
  // Returns true if no object that this log has written can keep data of that request.
  bool FollowsRequest(uint64_t request_number) const {
    return request_number != 0 && request_number == initial_request_number_;
  }

  // `request_number` is the request for which only pending shards and objects remain, or 0.
  void RecordRepackPass(uint64_t request_number, uint64_t unerased_bytes);
  // The queue has the objects of each shard for which `is_queued` holds, up to `last_serial`. It
  // has processed all objects up to `erased_serial`.
  void RecordQueueProgress(const std::function<bool(const std::string&)>& is_queued,
                           uint64_t last_serial, uint64_t erased_serial);

  // In the following methods, `min_epoch` is that of this log.
  void RecordAdoption(const ShardLeader& shard, uint64_t min_epoch);
  // `is_observed` is false while the log has no repacker.
  void RecordChange(const Change& change, bool is_observed, uint64_t min_epoch);

  // For an object that a record brings from another log. The other may report the request at once,
  // and a cut may already have this log's report. So the object is pending in the next cut, however
  // soon it is repacked. Returns false if too many objects are pending.
  bool AddPendingObject(std::string_view object_id, uint64_t serial, uint64_t min_epoch);
  // For such an object that is not listed as pending. The next cut gets no report.
  void WithdrawReport(uint64_t min_epoch);

  // Decides whether the checkpoint that starts now rewrites all snapshots.
  void BeginCheckpoint(TimePoint now);

  // Returns the report for a head that names `checkpoint` and `min_epoch`. The markers of
  // `unpruned_terms` may still hold parts that are removed (S36).
  pb::ErasureReport EndCheckpoint(const pb::Checkpoint& checkpoint, uint64_t min_epoch,
                                  const std::set<TermKey>& unpruned_terms);

  bool is_rewriting() const { return is_rewriting_; }

 private:
  struct PendingObject {
    std::optional<uint64_t> serial;  // Unset once the object is processed.
    uint64_t end_epoch = 0;
  };

  Duration period_ = Duration::zero();
  TimePoint rewrite_time_ = kNoDeadline;
  uint64_t initial_request_number_ = 0;
  uint64_t repacked_request_number_ = 0;
  uint64_t rewritten_request_number_ = 0;
  uint64_t unerased_bytes_ = 0;
  uint64_t erased_serial_ = 0;
  uint64_t min_report_epoch_ = 0;
  // Removed data may have passed from one shard to another, which no list of a report shows.
  uint64_t min_partial_report_epoch_ = 0;
  // The last serial of each shard's objects, unset until the queue has them.
  std::map<std::string, std::optional<uint64_t>> pending_shards_;
  std::map<std::string, PendingObject> pending_objects_;
  bool is_rewriting_ = false;
};

}  // namespace deed
