#include "gateway/object_streams.h"

#include <algorithm>

#include "base/logging.h"
#include "base/names.h"

namespace deed {
namespace {

constexpr std::string_view kObjectFilePath = "data";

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

Status DecodeObjectBody(const ByteSource& source, FileSink& sink) {
  // The sink needs a size only to detect files that are larger than their encoding.
  DEED_RETURN_IF_ERROR(sink.BeginFile(kObjectFilePath, /*size=*/0));
  while (true) {
    DEED_ASSIGN_OR_RETURN(const std::string_view bytes, source());
    if (bytes.empty()) {
      return {};
    }
    DEED_RETURN_IF_ERROR(sink.Append(bytes));
  }
}

Task<Result<StagedPart>> StageObjectBody(PartStager& stager, EventLoop& loop, S3BodyStream& body,
                                         std::chrono::milliseconds timeout) {
  PieceBuffer buffer(body);
  co_return co_await stager.Stage(
      {loop, body.GetDeclaredSize(),
       [&buffer](size_t max_bytes) { return buffer.ReadPiece(max_bytes); }},
      timeout);
}

ObjectStream::ObjectStream(Node& node, EventLoop& loop, MemoryBudget& budget, Part part,
                           ByteInterval interval, std::chrono::milliseconds timeout)
    : part_(std::move(part)),
      size_(interval.end - interval.begin),
      reader_(node, loop, budget, part_,
              ReadPlan(part_.files.front(), interval.begin, interval.end), timeout) {}

Task<Result<Cord>> ObjectStream::ReadPiece() {
  const bool is_first = !std::exchange(has_started_, true);
  if (is_first) {
    DEED_CO_RETURN_IF_ERROR(co_await reader_.Reserve(size_));
  }
  Result<Cord> piece = co_await reader_.ReadNext(JoinBatchContents);
  if (!piece.ok() && !is_first) {
    GetLogger().warn("interrupting a read of object {}: {}", QuoteText(part_.info.name),
                     piece.status().message());
  }
  if (piece.code() == StatusCode::kExpired) {  // A retry reads the current version.
    co_return Status(StatusCode::kUnavailable, piece.status().message());
  }
  co_return piece;
}

}  // namespace deed
