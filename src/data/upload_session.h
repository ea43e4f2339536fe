// The uploads of one part, on the node's thread.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "data/part_encoder.h"
#include "data/semaphore.h"
#include "data/staged_upload.h"
#include "data/uploader.h"
#include "runtime/task_scope.h"

namespace deed {

// Stores the objects of a PartEncoder in parallel. Destroying it cancels the transfers and releases
// the holds; that must happen before the Uploader and its ReferenceSource are destroyed.
class UploadSession final : public StagedUpload {
 public:
  // Receives the result for one object, once the session no longer keeps its payload. It is
  // destroyed without a call if the session is destroyed first.
  using ObjectCallback = std::move_only_function<void(const Status&)>;

  explicit UploadSession(Uploader& uploader);

  // The caller bounds memory by the objects whose `on_done` is pending.
  void AddObject(EncodedObject object, ObjectCallback on_done = nullptr);

  // Supplies the manifest, before or after its objects.
  void SetPart(EncodedPart part);

  // Makes WaitForContent return `error` from now on, unless it has a result already.
  void Fail(const Status& error);

  Task<Result<const StagedContent*>> WaitForContent(TimePoint deadline) override;

 private:
  Task<> StoreObject(EncodedObject object, ObjectCallback on_done);
  void CompleteIfDurable();

  Uploader& uploader_;
  Semaphore object_slots_;
  std::optional<EncodedPart> part_;
  std::map<uint32_t, HeldObject> held_objects_;  // By EncodedObject::index.
  Future<Result<StagedContent>> result_;
  TaskScope transfers_;
};

}  // namespace deed
