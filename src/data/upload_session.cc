#include "data/upload_session.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "data/disk_cache.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// At S3's latency, blobs of 1 MiB need this many to match the rate of SHA-256. It leaves some of
// the Uploader's slots to other sessions.
constexpr uint64_t kMaxConcurrentObjects = 160;

}  // namespace

UploadSession::UploadSession(Uploader& uploader)
    : uploader_(uploader), object_slots_(kMaxConcurrentObjects), transfers_(uploader.runtime()) {}

void UploadSession::AddObject(UnhashedObject object, ObjectCallback on_done) {
  auto entry = std::make_unique<TransferQueue::Entry>(uploader_.runtime(), uploader_.transfers());
  transfers_.Spawn(RunTransfer(std::move(object), std::move(entry), std::move(on_done)));
}

void UploadSession::SetPart(FinishedPart part) {
  has_part_ = true;
  progress_.NotifyAll();
  if (auto* inline_part = std::get_if<InlinePart>(&part)) {
    if (DiskCache* disk_cache = uploader_.disk_cache()) {
      disk_cache->InsertInlinePart(inline_part->content, inline_part->bytes);
    }
    result_.Set(StagedContent{std::move(inline_part->content), std::move(inline_part->bytes), {}});
  } else {
    transfers_.Spawn(SetFuture(StagePart(std::get<ObjectPart>(std::move(part))), result_));
  }
}

void UploadSession::Fail(const Status& error) {
  result_.Set(error);
  progress_.NotifyAll();
}

Task<Result<const StagedContent*>> UploadSession::WaitForContent(TimePoint deadline) {
  if (!co_await result_.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while {} objects are being uploaded",
                        blobs_.size() - durable_blob_count_);
  }
  const Result<StagedContent>& result = result_.Get();
  if (!result.ok()) {
    co_return result.status();
  }
  co_return &*result;
}

Task<bool> UploadSession::WaitWhileProgressing(Duration timeout) {
  Runtime& runtime = uploader_.runtime();
  // Another thread may have finished the part, and its objects must precede the entry.
  co_await progress_.WaitUntil([this] { return has_part_ || result_.IsReady(); },
                               runtime.GetTime() + timeout);
  if (has_part_ && !result_.IsReady()) {
    const TransferQueue::Entry entry(runtime, uploader_.transfers());
    co_await entry.RunUntilStalled(result_.Wait(), timeout);
  }
  co_return result_.IsReady();
}

Task<> UploadSession::RunTransfer(UnhashedObject object,
                                  std::unique_ptr<TransferQueue::Entry> entry,
                                  ObjectCallback on_done) {
  if (const Status status = co_await StoreObject(std::move(object), *entry); !status.ok()) {
    uploader_.runtime().Count<"data.failed_objects">();
    Fail(status);
  }
  if (on_done) {
    on_done(result_.IsReady() ? result_.Get().status() : Status());
  }
}

Task<Status> UploadSession::StoreObject(UnhashedObject object, TransferQueue::Entry& entry) {
  HashedObject hashed = co_await RunOnWorker(
      uploader_.runtime(),
      [extents = std::move(object.extents)]() mutable { return HashBlob(std::move(extents)); });
  if (DiskCache* disk_cache = uploader_.disk_cache()) {
    disk_cache->InsertObject(hashed);
  }
  const auto [blob, is_new] = blobs_.try_emplace(hashed.layout.blob_hash.value());
  layouts_.resize(std::max<size_t>(layouts_.size(), object.index + 1));
  layouts_[object.index] = std::move(hashed.layout);
  ++hashed_object_count_;
  progress_.NotifyAll();
  if (!is_new) {
    uploader_.runtime().Count<"data.repeated_blobs">();
    co_return Status();
  }
  const auto slot = co_await object_slots_.Acquire(1);
  if (!result_.IsReady()) {
    EncodedObject encoded{blob->first, std::move(hashed.payload), hashed.payload_crc32c};
    encoded.progress = entry.AddRequest();
    DEED_CO_ASSIGN_OR_RETURN(blob->second, co_await uploader_.StoreObject(std::move(encoded)));
    entry.RecordCompletion();
    ++durable_blob_count_;
    progress_.NotifyAll();
  }
  co_return Status();
}

// The manifest is built during the last transfers.
Task<Result<StagedContent>> UploadSession::StagePart(ObjectPart part) {
  co_await progress_.WaitUntil([&] { return hashed_object_count_ == part.object_count; });
  auto build = [files = std::move(part.files), layouts = std::move(layouts_)]() mutable {
    return BuildPartContent(std::move(files), layouts);
  };
  StagedContent staged;
  DEED_CO_ASSIGN_OR_RETURN(staged.content,
                           co_await RunOnWorker(uploader_.runtime(), std::move(build)));
  co_await progress_.WaitUntil([this] { return durable_blob_count_ == blobs_.size(); });
  for (pb::Span& span : *staged.content.mutable_spans()) {
    HeldObject& held = blobs_.at(CopyBytes<sizeof(Sha256Digest)>(span.object_id())).value();
    span.set_object_id(held.id.encoded());
    staged.holds.push_back(std::move(held.hold));
  }
  blobs_.clear();
  co_return staged;
}

}  // namespace deed
