#include "gateway/object_streams.h"

#include <algorithm>

#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"

namespace deed {
namespace {

constexpr std::string_view kObjectFilePath = "data";
// The batches of a request's ChecksumPipeline.
constexpr uint64_t kVerificationBufferBytes = uint64_t{2} << 20;

// Returns pieces of the requested size, whatever sizes the stream returns.
class PieceBuffer {
 public:
  explicit PieceBuffer(S3BodyStream& body) : body_(body) {}

  Task<Result<Cord>> ReadPiece(size_t max_bytes) {
    while (buffer_.size() < max_bytes && !has_ended_) {
      DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await body_.ReadPiece());
      has_ended_ = piece.empty();
      buffer_.Append(std::move(piece));
    }
    Cord piece = buffer_.Subcord(0, max_bytes);
    buffer_.RemovePrefix(piece.size());
    co_return piece;
  }

 private:
  S3BodyStream& body_;
  Cord buffer_;
  bool has_ended_ = false;
};

}  // namespace

Task<Result<StagedPart>> StageObjectBody(NodeService& service,
                                         std::shared_ptr<MemoryAccount> account, S3BodyStream& body,
                                         std::chrono::milliseconds timeout) {
  PieceBuffer buffer(body);
  BodySource source{std::move(account), body.GetDeclaredSize(),
                    [&buffer](size_t max_bytes) { return buffer.ReadPiece(max_bytes); },
                    kVerificationBufferBytes};
  // Copies that held bytes of class kRead while they waited for class kLargePart could deadlock.
  if (auto* copy_source = dynamic_cast<ObjectStream*>(&body)) {
    copy_source->LeaveReservationToConsumer();
    source.buffer_bytes = 2 * kReadBatchBytes;
  }
  co_return co_await StageBody(service, std::move(source), kObjectFilePath, timeout);
}

ObjectStream::ObjectStream(NodeService& service, const std::shared_ptr<MemoryAccount>& account,
                           SharedPart part, ByteInterval interval,
                           std::chrono::milliseconds timeout)
    : part_(std::move(part)),
      size_(interval.end - interval.begin),
      stream_(service.OpenReadStream(PartVersion::Of(*part_),
                                     ReadPlan(part_->files.front(), interval.begin, interval.end),
                                     account, timeout)),
      piece_memory_(account) {}

Task<Result<Cord>> ObjectStream::ReadPiece() {
  const bool is_first = !std::exchange(has_started_, true);
  piece_memory_.SetSize(0);
  Result<ReadResult> piece = co_await stream_->ReadNext();
  if (!piece.ok() && !is_first) {
    GetLogger().warn("interrupting a read of object {}: {}", QuoteText(part_->info.name),
                     piece.status().message());
  }
  if (piece.code() == StatusCode::kExpired) {  // A retry reads the current version.
    co_return Status(StatusCode::kUnavailable, piece.status().message());
  }
  DEED_CO_RETURN_IF_ERROR(piece.status());
  if (keeps_reservation_) {
    piece_memory_ = std::move(piece->memory);
  }
  co_return piece->TakeBytes();
}

Task<Result<uint64_t>> ObjectStream::WritePiece(HttpExchange& exchange, Cord piece) {
  uint64_t sent_bytes = piece.size();
  DEED_CO_RETURN_IF_ERROR(
      co_await exchange.WriteRepeatableBody(std::move(piece), [&](size_t unsent_bytes) {
        sent_bytes -= unsent_bytes;
        stream_->Rewind(unsent_bytes);
        piece_memory_.SetSize(0);
      }));
  co_return sent_bytes;
}

}  // namespace deed
