#include "service/async_part_writer.h"

#include <utility>
#include <variant>

#include "base/errors.h"
#include "data/disk_cache.h"
#include "deed/limits.h"

namespace deed {
namespace {

// A reservation grows by more than it needs, so that few calls take the budget's lock.
constexpr uint64_t kSlackBytes = uint64_t{32} << 10;
constexpr uint64_t kManifestBytesPerFile = 200;
constexpr uint64_t kMaxUnreservedManifestBytes = uint64_t{64} << 10;

// An inline part needs nothing from the node's thread before its commit.
class BufferedUpload final : public StagedUpload {
 public:
  BufferedUpload(std::shared_ptr<StagingArea> area, std::shared_ptr<Transfer> transfer,
                 FinishedPart part, MemoryReservation memory)
      : area_(std::move(area)), transfer_(std::move(transfer)), memory_(std::move(memory)) {
    if (transfer_) {
      transfer_->SetPart(std::move(part));
    } else {
      auto& inline_part = std::get<InlinePart>(part);
      inline_content_.content = std::move(inline_part.content);
      inline_content_.inline_bytes = std::move(inline_part.bytes);
    }
  }

  Task<Result<const StagedContent*>> WaitForContent(TimePoint deadline) override {
    if (transfer_) {
      co_return co_await transfer_->GetSession().WaitForContent(deadline);
    }
    if (!std::exchange(is_cached_, true) && area_->disk_cache() != nullptr) {
      area_->disk_cache()->InsertInlinePart(inline_content_.content, inline_content_.inline_bytes);
    }
    co_return &inline_content_;
  }

  Task<bool> WaitWhileProgressing(Duration timeout) override {
    co_return transfer_ == nullptr ||
        co_await transfer_->GetSession().WaitWhileProgressing(timeout);
  }

  const StagingArea& area() const { return *area_; }

 private:
  std::shared_ptr<StagingArea> area_;
  std::shared_ptr<Transfer> transfer_;
  MemoryReservation memory_;
  StagedContent inline_content_;
  bool is_cached_ = false;
};

StagedUpload* FindUpload(const Mutation& mutation) {
  if (const auto* put = std::get_if<Put>(&mutation)) {
    return put->upload.get();
  }
  const auto* clone = std::get_if<Clone>(&mutation);
  return clone != nullptr && clone->upload ? clone->upload->get() : nullptr;
}

}  // namespace

AsyncPartWriter::AsyncPartWriter(Runtime& runtime, std::shared_ptr<StagingArea> area,
                                 std::shared_ptr<MemoryAccount> account, Status initial_error)
    : runtime_(&runtime),
      area_(std::move(area)),
      error_(std::move(initial_error)),
      encoder_(std::make_unique<PartEncoder>(area_->encoder_options())),
      file_memory_(account),
      manifest_memory_(std::move(account)) {}

Task<Status> AsyncPartWriter::ReserveWholePart(uint64_t stored_bytes, TimePoint deadline) {
  return file_memory_.Resize(*runtime_, MemoryClass::kMediumPart, stored_bytes, deadline);
}

Status AsyncPartWriter::BeginFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(CheckState());
  DEED_RETURN_IF_ERROR(RecordError(encoder_->BeginFile(path)));
  SendObjects();
  return ReserveFileEntry(path);
}

Result<std::string_view> AsyncPartWriter::TryAppend(std::string_view bytes, const Cord& source) {
  DEED_RETURN_IF_ERROR(CheckState());
  is_large_ = is_large_ || encoder_->part_size() + bytes.size() > kNonBlockingPartBytes;
  do {
    const std::string_view prefix = bytes.substr(0, encoder_->GetChunkRemainder());
    if (is_large_ ? !file_memory_.TryResize(MemoryClass::kLargePart, GetLargeReservationBytes())
                  : !TryReserveBytes(prefix.size())) {
      break;
    }
    DEED_RETURN_IF_ERROR(CheckState());
    DEED_RETURN_IF_ERROR(RecordError(encoder_->Append(prefix, source)));
    SendObjects();
    bytes.remove_prefix(prefix.size());
  } while (!bytes.empty());
  return bytes;
}

Task<Status> AsyncPartWriter::WaitForMemory(Duration timeout) {
  co_return RecordError(co_await TryWaitForMemory(timeout));
}

Task<Status> AsyncPartWriter::TryWaitForMemory(Duration timeout) {
  DEED_CO_RETURN_IF_ERROR(CheckState());
  if (const uint64_t size = std::exchange(awaited_manifest_bytes_, 0); size > 0) {
    co_return co_await area_->transfers().WaitForMemory(*runtime_, manifest_memory_,
                                                        MemoryClass::kManifest, size, timeout);
  }
  is_large_ = true;
  // A large part's reservation falls short only after an object, so a short pack is all it keeps.
  ReleaseSpareMemory();
  co_return co_await area_->transfers().WaitForMemory(
      *runtime_, file_memory_, MemoryClass::kLargePart, GetLargeReservationBytes(), timeout);
}

bool AsyncPartWriter::TryReserveFileEntry(std::string_view path) {
  const uint64_t size = manifest_bytes_ + kManifestBytesPerFile + path.size();
  const bool is_reserved = size <= manifest_memory_.size() + kMaxUnreservedManifestBytes ||
                           manifest_memory_.TryResize(MemoryClass::kManifest, size);
  awaited_manifest_bytes_ = is_reserved ? 0 : size;
  return is_reserved;
}

Task<Status> AsyncPartWriter::Append(std::string_view bytes, Duration timeout) {
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(bytes, TryAppend(bytes));
    if (bytes.empty()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitForMemory(timeout));
  }
}

Status AsyncPartWriter::CutExtent() {
  DEED_RETURN_IF_ERROR(CheckState());
  DEED_RETURN_IF_ERROR(RecordError(encoder_->CutExtent()));
  SendObjects();
  return {};
}

Result<OpenFileId> AsyncPartWriter::OpenFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(CheckState());
  DEED_RETURN_IF_ERROR(encoder_->CheckNewFile(path));
  Result<OpenFileId> id = encoder_->OpenFile(path);
  DEED_RETURN_IF_ERROR(RecordError(id.status()));
  SendObjects();
  DEED_RETURN_IF_ERROR(ReserveFileEntry(path));
  return id;
}

Status AsyncPartWriter::SelectFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(CheckState());
  encoder_->SelectFile(id);
  return {};
}

Status AsyncPartWriter::CloseFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(CheckState());
  DEED_RETURN_IF_ERROR(RecordError(encoder_->CloseFile(id)));
  SendObjects();
  return {};
}

Status AsyncPartWriter::RemoveFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(CheckState());
  encoder_->RemoveFile(id);
  return {};
}

void AsyncPartWriter::ReleaseSpareMemory() {
  if (is_large_ && encoder_ != nullptr) {
    file_memory_.SetSize(encoder_->GetOpenBytes());
    file_memory_.SetClass(MemoryClass::kMediumPart);
  }
}

Result<Upload> AsyncPartWriter::Finish() {
  DEED_RETURN_IF_ERROR(CheckState());
  Result<FinishedPart> part = encoder_->Finish();
  DEED_RETURN_IF_ERROR(RecordError(part.status()));
  SendObjects();
  encoder_.reset();
  // A finished upload can wait long for its commit, and must not block large writers meanwhile.
  const auto* inline_part = std::get_if<InlinePart>(&*part);
  const uint64_t inline_bytes = inline_part != nullptr ? inline_part->bytes.size() : 0;
  if (is_large_ && inline_bytes > 0 &&
      !file_memory_.TryResize(MemoryClass::kMediumPart, inline_bytes)) {
    return RecordRefusal(inline_bytes);
  }
  file_memory_.SetSize(inline_bytes + manifest_memory_.size());
  if (manifest_memory_.size() > 0) {
    file_memory_.SetClass(MemoryClass::kMediumPart);
    manifest_memory_.SetSize(0);
  }
  MemoryReservation memory = file_memory_.Split(file_memory_.size(), area_->node_account());
  return Upload(std::make_shared<BufferedUpload>(std::move(area_), std::move(transfer_),
                                                 *std::move(part), std::move(memory)));
}

Status AsyncPartWriter::RecordError(Status status) {
  if (status.ok()) {
    return status;
  }
  if (error_.ok()) {  // A later error is only a consequence of the first.
    error_ = std::move(status);
    encoder_.reset();
    transfer_.reset();
    file_memory_.SetSize(0);
    manifest_memory_.SetSize(0);
  }
  return error_;
}

Status AsyncPartWriter::CheckState() {
  DEED_RETURN_IF_ERROR(error_);
  if (encoder_ == nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "the PartWriter is finished");
  }
  DEED_RETURN_IF_ERROR(RecordError(area_->CheckIsOpen()));
  return transfer_ ? RecordError(transfer_->GetError()) : Status();
}

Status AsyncPartWriter::ReserveFileEntry(std::string_view path) {
  if (!TryReserveFileEntry(path)) {
    return RecordRefusal(awaited_manifest_bytes_);
  }
  manifest_bytes_ += kManifestBytesPerFile + path.size();
  return {};
}

bool AsyncPartWriter::TryReserveBytes(uint64_t size) {
  const uint64_t required = encoder_->GetOpenBytes() + GetStoredSize(size);
  return required <= file_memory_.size() ||
         file_memory_.TryResize(MemoryClass::kMediumPart, required + kSlackBytes) ||
         file_memory_.TryResize(MemoryClass::kMediumPart, required);
}

uint64_t AsyncPartWriter::GetLargeReservationBytes() const {
  const EncoderOptions& options = area_->encoder_options();
  return GetStoredSize(options.chunk_bytes) + options.pack_bytes;
}

void AsyncPartWriter::SendObjects() {
  for (UnhashedObject& object : encoder_->TakeObjects()) {
    if (!transfer_) {
      transfer_ = Transfer::Create(area_);
    }
    MemoryReservation memory = file_memory_.Split(object.stored_size, area_->node_account());
    transfer_->AddObject(std::move(object), std::move(memory));
  }
}

Task<bool> WaitWhileUploading(const Transaction& transaction, Duration timeout) {
  for (const Mutation& mutation : transaction.mutations) {
    if (StagedUpload* upload = FindUpload(mutation);
        upload != nullptr && !co_await upload->WaitWhileProgressing(timeout)) {
      co_return false;
    }
  }
  co_return true;
}

Status CheckUploadOwner(const Transaction& transaction, const StagingArea& area) {
  for (size_t index = 0; index < transaction.mutations.size(); ++index) {
    const StagedUpload* upload = FindUpload(transaction.mutations[index]);
    const auto* buffered = dynamic_cast<const BufferedUpload*>(upload);
    if (upload != nullptr && (buffered == nullptr || &buffered->area() != &area)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the upload of mutation {} was staged on another node", index);
    }
  }
  return {};
}

}  // namespace deed
