#include "cli/migration/source_reader.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/checksum.h"

namespace deed {
namespace {

constexpr uint64_t kPieceBytes = uint64_t{4} << 20;
constexpr size_t kMaxPendingReadCount = 128;

class SourceReader {
 public:
  SourceReader(Source& source, const PlainPart& part, const SourceReadOptions& options,
               FileSink& sink)
      : source_(source), part_(part), options_(options), sink_(sink) {}

  Result<Attributes> ReadFiles() {
    const uint64_t buffer_bytes =
        std::min(GetSourceBufferBytes(source_, part_.GetSize()), options_.max_buffer_bytes);
    for (const PlainFile& file : part_.files) {
      for (uint64_t offset = 0; offset == 0 || offset < file.size; offset += kPieceBytes) {
        const uint64_t length = std::min(kPieceBytes, file.size - offset);
        while (!reads_.empty() &&
               (pending_bytes_ + length > buffer_bytes || reads_.size() == kMaxPendingReadCount)) {
          DEED_RETURN_IF_ERROR(FinishRead());
        }
        reads_.push_back(
            {&file, offset, length, source_.StartRead(part_.GetKey(file), offset, length)});
        pending_bytes_ += length;
      }
    }
    while (!reads_.empty()) {
      DEED_RETURN_IF_ERROR(FinishRead());
    }
    return std::move(metadata_);
  }

 private:
  struct PendingRead {
    const PlainFile* file = nullptr;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::future<Result<SourcePiece>> piece;
  };

  Status FinishRead() {
    PendingRead read = std::move(reads_.front());
    reads_.pop_front();
    pending_bytes_ -= read.length;
    const PlainFile& file = *read.file;
    Result<SourcePiece> result = read.piece.get();
    if (!result.ok()) {
      return result.status().WithDetail(SourceFailure{});
    }
    SourcePiece& piece = *result;
    if (piece.file_size != file.size || piece.bytes.size() != read.length ||
        (!part_.has_chunks && piece.version != file.source_version)) {
      return MakeError(StatusCode::kPreconditionFailed, "{} has changed since it was listed",
                       QuoteText(part_.GetKey(file)));
    }
    if (read.offset == 0) {
      DEED_RETURN_IF_ERROR(sink_.BeginFile(file.path, file.size));
      const bool needs_md5 = options_.checks_md5 && !part_.has_chunks && !piece.md5.empty();
      md5_ = needs_md5 ? Checksum::CreateForHeader("content-md5") : nullptr;
      metadata_ = std::move(piece.metadata);
    }
    for (const absl::string_view bytes : piece.bytes.Chunks()) {
      if (md5_ != nullptr) {
        md5_->Update(ToStdView(bytes));
      }
      DEED_RETURN_IF_ERROR(sink_.Append(ToStdView(bytes)));
    }
    if (md5_ != nullptr && read.offset + read.length == file.size && md5_->Finish() != piece.md5) {
      return MakeError(StatusCode::kCorrupt,
                       "the MD5 digest of {} differs from its ETag; if the store's ETags are no "
                       "digests, use --skip-md5",
                       QuoteText(part_.GetKey(file)));
    }
    return options_.on_bytes ? options_.on_bytes(read.length) : Status();
  }

  Source& source_;
  const PlainPart& part_;
  const SourceReadOptions& options_;
  FileSink& sink_;
  std::deque<PendingRead> reads_;
  uint64_t pending_bytes_ = 0;
  std::unique_ptr<Checksum> md5_;
  Attributes metadata_;
};

}  // namespace

uint64_t GetSourceBufferBytes(const Source& source, uint64_t part_size) {
  return std::min(part_size, std::max(source.GetReadAheadBytes(), kPieceBytes));
}

Result<Attributes> ReadSourcePart(Source& source, const PlainPart& part,
                                  const SourceReadOptions& options, FileSink& sink) {
  return SourceReader(source, part, options, sink).ReadFiles();
}

}  // namespace deed
