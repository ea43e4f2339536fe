#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data/semaphore.h"
#include "library/wide_part_writer.h"
#include "runtime/cache_disk.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"
#include "server/part_stager.h"
#include "server/request_body.h"

namespace deed {

Status MakeFinishedUploadError();

// Every JSON parser represents the numbers up to this one exactly.
inline constexpr uint64_t kMaxPutNumber = uint64_t{1} << 52;

struct ReceivedFile {
  uint64_t size_bytes = 0;
  uint64_t put_number = 0;
};

// An upload that receives each file in a request of its own, any number of them concurrently. It
// must outlive its Tasks. `timeout` bounds each wait for memory or for the temporary file, and its
// end fails only that call.
class OpenUpload {
 public:
  // `disk_threads` must outlive the upload.
  OpenUpload(Runtime& runtime, DiskOffloader& disk_threads, AsyncPartWriter writer);

  // Makes `body` the content of the file at `path`, and fails an earlier call for that path. Unless
  // it succeeds, the file is incomplete. It fails without an effect if the path has had an equal or
  // a greater `put_number`, whose default exceeds all earlier ones.
  Task<Result<ReceivedFile>> ReceiveFile(std::string path, std::optional<uint64_t> put_number,
                                         BodySource body, Duration timeout);

  // Fails with kPreconditionFailed, and stays open, unless all files are complete and the sorted
  // `put_numbers` are exactly theirs.
  Task<Result<StagedPart>> Finish(std::vector<uint64_t> put_numbers, Duration timeout);

  // Fails the upload with `error` and frees its memory, also while calls are in progress.
  void Abort(Status error);

  // Returns true once no call can succeed any more.
  bool has_failed() const { return has_failed_; }
  // The bytes of MemoryClass::kManifest that it holds.
  uint64_t manifest_bytes() const { return manifest_bytes_; }
  // Since when it has been unable to grow those bytes, whether or not a call still waits for that.
  std::optional<TimePoint> blocked_time() const { return blocked_time_; }

 private:
  struct State;
  // It runs on a disk thread. Like a method of WidePartWriter, it returns false if it needs memory.
  using Step = std::function<Result<bool>(State&)>;

  // The steps run one at a time. A step that has started completes even if its caller is cancelled,
  // so it must own what it uses.
  Task<Status> RunStep(Step step, Duration timeout);
  Task<Status> QueueStep(Step step, Duration timeout);
  Task<Status> RunStepExclusively(Semaphore::Permit permit, Step step, Duration timeout);
  Task<Result<bool>> RunOnDiskThread(std::shared_ptr<Step> step);
  // Like AsyncPartWriter::TryWaitForMemory, but Abort ends it.
  Task<Status> WaitForMemory(Duration timeout);
  // Returns an error once any step has stalled for `timeout` during this call.
  Task<Status> WaitForStall(Duration timeout);

  Runtime& runtime_;
  DiskOffloader& disk_threads_;
  const std::shared_ptr<State> state_;
  Semaphore step_lock_{1};
  uint64_t max_put_number_ = 0;
  size_t receiving_file_count_ = 0;
  bool has_failed_ = false;
  uint64_t manifest_bytes_ = 0;
  std::optional<TimePoint> blocked_time_;
  Status abort_error_;
  Condition aborted_;
  std::optional<TimePoint> disk_start_time_;  // Of the step that is on a disk thread.
  uint64_t memory_timeout_count_ = 0;
  Status memory_error_;  // Of the last such timeout.
  TaskScope steps_{runtime_};
};

}  // namespace deed
