// The uploads of one part, on the node's thread.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "data/part_encoder.h"
#include "data/semaphore.h"
#include "data/staged_upload.h"
#include "data/uploader.h"
#include "runtime/task_scope.h"

namespace deed {

// Hashes the objects of a PartEncoder on worker threads, and stores them in parallel. Destroying it
// cancels the transfers and releases the holds; that must happen before the Uploader and its
// ReferenceSource are destroyed.
class UploadSession final : public StagedUpload {
 public:
  // Receives the result for one object, once the session no longer keeps its payload. It is
  // destroyed without a call if the session is destroyed first.
  using ObjectCallback = std::move_only_function<void(const Status&)>;

  explicit UploadSession(Uploader& uploader);

  // The caller bounds memory by the objects whose `on_done` is pending.
  void AddObject(UnhashedObject object, ObjectCallback on_done = nullptr);

  // Supplies the manifest, before or after its objects.
  void SetPart(FinishedPart part);

  // Makes WaitForContent return `error` from now on, unless it has a result already.
  void Fail(const Status& error);

  Task<Result<const StagedContent*>> WaitForContent(TimePoint deadline) override;
  Task<bool> WaitWhileProgressing(Duration timeout) override;

 private:
  Task<> RunTransfer(UnhashedObject object, std::unique_ptr<TransferQueue::Entry> entry,
                     ObjectCallback on_done);
  Task<Status> StoreObject(UnhashedObject object, TransferQueue::Entry& entry);
  Task<Result<StagedContent>> StagePart(ObjectPart part);

  Uploader& uploader_;
  Semaphore object_slots_;
  std::vector<ObjectLayout> layouts_;  // By UnhashedObject::index.
  uint32_t hashed_object_count_ = 0;
  // One entry for each distinct hash. Its value is set when the blob is durable.
  std::map<Sha256Digest, std::optional<HeldObject>> blobs_;
  uint32_t durable_blob_count_ = 0;
  bool has_part_ = false;
  Condition progress_;
  Future<Result<StagedContent>> result_;
  TaskScope transfers_;
};

}  // namespace deed
