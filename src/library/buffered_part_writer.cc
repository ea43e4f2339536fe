#include "library/buffered_part_writer.h"

#include <optional>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "deed/limits.h"
#include "library/node_thread.h"

namespace deed {
namespace {

// A reservation grows by more than it needs, so that few calls take the budget's lock.
constexpr uint64_t kNonBlockingSlackBytes = uint64_t{32} << 10;

// An inline part needs nothing from the node's thread before its commit.
class BufferedUpload final : public StagedUpload {
 public:
  BufferedUpload(std::shared_ptr<StagingArea> area, std::shared_ptr<Transfer> transfer,
                 FinishedPart part, BufferReservation inline_reservation)
      : area_(std::move(area)),
        transfer_(std::move(transfer)),
        inline_reservation_(std::move(inline_reservation)) {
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
    co_return &inline_content_;
  }

  const StagingArea& area() const { return *area_; }

 private:
  std::shared_ptr<StagingArea> area_;
  std::shared_ptr<Transfer> transfer_;
  BufferReservation inline_reservation_;
  StagedContent inline_content_;
};

// Invariant: `reservation_` covers the encoder's open bytes. Once the part is large, it covers a
// whole chunk and a whole pack in advance, so that the writer waits only just after an object.
class BufferedPartWriter final : public PartWriter {
 public:
  BufferedPartWriter(std::shared_ptr<StagingArea> area, std::chrono::milliseconds timeout,
                     Status initial_error)
      : area_(std::move(area)),
        timeout_(timeout),
        error_(std::move(initial_error)),
        encoder_(std::make_unique<PartEncoder>(area_->encoder_options())),
        reservation_(area_->budget()) {}

  Status BeginFile(std::string_view path) override {
    DEED_RETURN_IF_ERROR(CheckState());
    DEED_RETURN_IF_ERROR(RecordError(encoder_->BeginFile(path)));
    SendObjects();
    return {};
  }

  Status Append(std::string_view bytes) override {
    DEED_RETURN_IF_ERROR(CheckState());
    const bool is_large = encoder_->part_size() + bytes.size() > kNonBlockingPartBytes;
    do {
      const std::string_view prefix = bytes.substr(0, encoder_->GetChunkRemainder());
      bytes.remove_prefix(prefix.size());
      DEED_RETURN_IF_ERROR(RecordError(is_large ? ReserveChunk() : ReserveBytes(prefix.size())));
      DEED_RETURN_IF_ERROR(CheckState());
      DEED_RETURN_IF_ERROR(RecordError(encoder_->Append(prefix)));
      SendObjects();
    } while (!bytes.empty());
    return {};
  }

  Result<Upload> Finish() override {
    DEED_RETURN_IF_ERROR(CheckState());
    Result<FinishedPart> part = encoder_->Finish();
    DEED_RETURN_IF_ERROR(RecordError(part.status()));
    SendObjects();
    encoder_.reset();
    // A finished upload can wait long for its commit, and must not block large writers meanwhile.
    const auto* inline_part = std::get_if<InlinePart>(&*part);
    reservation_.Shrink(inline_part != nullptr ? inline_part->bytes.size() : 0);
    return Upload(std::make_shared<BufferedUpload>(std::move(area_), std::move(transfer_),
                                                   *std::move(part), std::move(reservation_)));
  }

 private:
  Status CheckState() {
    DEED_RETURN_IF_ERROR(error_);
    if (encoder_ == nullptr) {
      return MakeError(StatusCode::kInvalidArgument, "the PartWriter is finished");
    }
    if (area_->is_closed()) {
      return RecordError(MakeClosedError());
    }
    return transfer_ ? RecordError(transfer_->GetError()) : Status();
  }

  // An error ends the writer and frees its buffers.
  Status RecordError(Status status) {
    if (!status.ok()) {
      error_ = status;
      encoder_.reset();
      transfer_.reset();
      reservation_.Shrink(0);
    }
    return status;
  }

  Status ReserveBytes(uint64_t size) {
    const uint64_t required = encoder_->GetOpenBytes() + GetStoredSize(size);
    const PartClass part_class =
        encoder_->part_size() + size <= kSmallPartBytes ? PartClass::kSmall : PartClass::kMedium;
    if (required <= reservation_.size() ||
        reservation_.TryGrow(part_class, required + kNonBlockingSlackBytes) ||
        reservation_.TryGrow(part_class, required)) {
      return {};
    }
    return MakeError(StatusCode::kOverloaded,
                     "the node has no buffer space for {} more bytes; retry, or raise "
                     "buffer_limit_bytes",
                     size);
  }

  Status ReserveChunk() {
    const EncoderOptions& options = area_->encoder_options();
    const uint64_t required = GetStoredSize(options.chunk_bytes) + options.pack_bytes;
    if (reservation_.is_large()) {
      if (required <= reservation_.size() || reservation_.TryGrow(PartClass::kLarge, required)) {
        return {};
      }
      // The reservation falls short only after an object, so a short pack is all that is open.
      reservation_.Shrink(encoder_->GetOpenPackBytes());
    }
    return reservation_.WaitForLarge(required, GetDeadlineAfter(is_node_thread ? 0ms : timeout_));
  }

  void SendObjects() {
    for (UnhashedObject& object : encoder_->TakeObjects()) {
      if (!transfer_) {
        transfer_ = Transfer::Create(area_);
      }
      BufferReservation reservation = reservation_.Split(object.stored_size);
      transfer_->AddObject(std::move(object), std::move(reservation));
    }
  }

  std::shared_ptr<StagingArea> area_;
  std::chrono::milliseconds timeout_;
  Status error_;
  std::unique_ptr<PartEncoder> encoder_;  // Null after an error or Finish.
  BufferReservation reservation_;
  std::shared_ptr<Transfer> transfer_;  // Null until the first object.
};

const StagedUpload* FindUpload(const Mutation& mutation) {
  if (const auto* put = std::get_if<Put>(&mutation)) {
    return put->upload.get();
  }
  const auto* clone = std::get_if<Clone>(&mutation);
  return clone != nullptr && clone->upload ? clone->upload->get() : nullptr;
}

}  // namespace

std::unique_ptr<PartWriter> CreateBufferedPartWriter(std::shared_ptr<StagingArea> area,
                                                     std::chrono::milliseconds timeout,
                                                     Status initial_error) {
  return std::make_unique<BufferedPartWriter>(std::move(area), timeout, std::move(initial_error));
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
