// The durable progress of a restore (S90). See
// journal/bugs/repeated_restore_brings_back_merged_parts.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/transaction.h"
#include "deed/view.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Its parts have no files. Their attributes are the records.
inline constexpr const char* kRestoreNamespace = ".deed-restore";

// The names that the requests for one revision, target and prefix have processed: all up to one
// name. Each transaction of the restore replaces the record on the condition of its version, so no
// two transactions process the same name.
class RestoreRecord {
 public:
  // `core` and `request` must outlive the record.
  RestoreRecord(NodeCore& core, const RestoreRequest& request);

  // Returns the `revision` and `expiry_time_ms` that an earlier request has found for the same
  // `before` or `time_ms`, if any. Another search may give another revision, so the
  // first transaction is refused if another request has stored a point since this call.
  Task<Result<std::optional<RestoreReport>>> FindEarlierPoint();

  // Reads the marker that all restores into the target share. The first transaction replaces it,
  // and is refused if another request has done so since this call.
  Task<Status> ReadTargetMarker();

  // Reads the marker that the first transaction of a call stores. Returns true if this read is the
  // first to find it.
  Task<Result<bool>> FindCallMarker();

  // Reads the record for `point.revision`, which may be absent. If that replaces the record of
  // another revision, the first transaction marks the former one as superseded.
  Task<Status> Open(RestoreReport point);
  Task<Status> Reload();
  // Forgets the progress. The next transaction stores that.
  void Restart();

  // Returns the first mutations of the transaction that processes the names up to `last_name`, or
  // all names if that is unset.
  std::vector<Mutation> CreateMutations(const std::optional<std::string>& last_name) const;
  // `outcome` is the commit of that transaction.
  void RecordCommit(const std::optional<std::string>& last_name, const Outcome& outcome);

  bool Covers(std::string_view name) const { return is_finished_ || name <= last_name_; }
  // Returns true if a request with this `call_id` has committed a transaction.
  bool HasCall() const { return has_call_marker_ && exists(); }
  bool exists() const { return version_.has_value(); }
  bool is_finished() const { return is_finished_; }
  // Returns true if a restart has continued this restore with another revision.
  bool is_superseded() const { return is_superseded_; }
  // Returns false if the record also has the progress of names up to `request.start_after`.
  bool StartsWithRequest() const { return start_after_ == request_.start_after; }

 private:
  std::string ComputeName(std::string_view state, std::string_view start_after) const;
  std::string ComputeTargetMarkerName() const;
  std::string ComputePointName() const;
  std::string ComputeCallMarkerName() const;
  Task<Result<std::optional<Part>>> ResolveRecord(std::string name);

  NodeCore& core_;
  const RestoreRequest& request_;
  const std::string pool_id_;
  RestoreReport point_;
  std::optional<std::string> point_version_;
  bool is_point_stored_ = false;
  std::string start_after_;
  std::optional<std::string> version_;
  std::string last_name_;
  bool is_finished_ = false;
  bool is_superseded_ = false;
  std::optional<std::string> superseded_record_name_;
  bool has_call_marker_ = false;
  std::optional<std::string> target_marker_version_;
  bool replaces_target_marker_ = false;
};

}  // namespace deed
