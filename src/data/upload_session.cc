#include "data/upload_session.h"

#include <memory>

#include "base/errors.h"

namespace deed {
namespace {

// Leaves most of the Uploader's slots to other sessions.
constexpr uint64_t kMaxConcurrentObjects = 64;

}  // namespace

UploadSession::UploadSession(Uploader& uploader)
    : uploader_(uploader), object_slots_(kMaxConcurrentObjects), transfers_(uploader.runtime()) {}

void UploadSession::AddObject(EncodedObject object, ObjectCallback on_done) {
  transfers_.Spawn(StoreObject(std::move(object), std::move(on_done)));
}

void UploadSession::SetPart(EncodedPart part) {
  part_ = std::move(part);
  CompleteIfDurable();
}

void UploadSession::Fail(const Status& error) { result_.Set(error); }

Task<Result<const StagedContent*>> UploadSession::WaitForContent(TimePoint deadline) {
  if (!co_await result_.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while {} objects are being uploaded",
                        transfers_.size());
  }
  const Result<StagedContent>& result = result_.Get();
  if (!result.ok()) {
    co_return result.status();
  }
  co_return &*result;
}

Task<> UploadSession::StoreObject(EncodedObject object, ObjectCallback on_done) {
  const auto slot = co_await object_slots_.Acquire(1);
  const uint32_t index = object.index;
  if (!result_.IsReady()) {
    Result<HeldObject> held = co_await uploader_.StoreObject(std::move(object));
    if (held.ok()) {
      held_objects_.emplace(index, *std::move(held));
      CompleteIfDurable();
    } else {
      uploader_.runtime().Count<"data.failed_objects">();
      Fail(held.status());
    }
  }
  if (on_done) {
    on_done(result_.IsReady() ? result_.Get().status() : Status());
  }
}

void UploadSession::CompleteIfDurable() {
  if (!part_ || held_objects_.size() < part_->object_count) {
    return;
  }
  StagedContent staged{.content = std::move(part_->content),
                       .inline_bytes = std::move(part_->inline_bytes)};
  for (pb::Span& span : *staged.content.mutable_spans()) {
    if (!span.object_id().empty()) {
      HeldObject& held = held_objects_.at(ParseBigEndian(span.object_id()));
      span.set_object_id(held.id.encoded());
      staged.holds.push_back(std::move(held.hold));
    }
  }
  part_.reset();
  held_objects_.clear();
  result_.Set(std::move(staged));
}

}  // namespace deed
