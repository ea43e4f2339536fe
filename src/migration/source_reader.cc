#include "migration/source_reader.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/combinators.h"
#include "s3_server/checksum.h"

namespace deed {
namespace {

// One read has the ranges of several small files, so that they share a worker or a message.
constexpr uint64_t kMaxSourceReadBytes = uint64_t{4} << 20;
constexpr size_t kMaxRangesPerRead = 16;
constexpr size_t kMaxPendingRangeCount = 128;

// Compares each file with the digest that its source has stated.
class Md5Sink final : public FileSink {
 public:
  // Call it for each file before its BeginFile. An empty `md5` matches any content.
  void ExpectFile(std::string key, std::string md5) {
    expected_files_.push_back({std::move(key), std::move(md5)});
  }

  Status BeginFile(std::string_view /*path*/, uint64_t size) override {
    file_ = std::move(expected_files_.front());
    expected_files_.pop_front();
    checksum_ = file_.md5.empty() ? nullptr : Checksum::CreateForHeader("content-md5");
    remaining_bytes_ = size;
    return size == 0 ? Append("") : Status();
  }

  Status Append(std::string_view bytes) override {
    if (checksum_ == nullptr) {
      return {};
    }
    checksum_->Update(bytes);
    remaining_bytes_ -= bytes.size();
    if (remaining_bytes_ == 0 && checksum_->Finish() != file_.md5) {
      return MakeError(StatusCode::kCorrupt,
                       "the MD5 digest of {} differs from its ETag; if the store's ETags are no "
                       "digests, use --skip-md5",
                       QuoteText(file_.key));
    }
    return {};
  }

 private:
  struct ExpectedFile {
    std::string key;
    std::string md5;
  };

  std::deque<ExpectedFile> expected_files_;
  ExpectedFile file_;
  uint64_t remaining_bytes_ = 0;
  std::unique_ptr<Checksum> checksum_;
};

class SourceReader {
 public:
  SourceReader(Runtime& runtime, Source& source, const PlainPart& part, SourceReadOptions options,
               std::vector<BatchConsumer> consumers)
      : runtime_(runtime),
        source_(source),
        part_(part),
        buffer_bytes_(
            std::min(GetSourceBufferBytes(source, part.GetSize()), options.max_buffer_bytes)),
        repeats_unchecked_reads_(options.repeats_unchecked_reads && source.IsRemote()),
        consumers_(std::move(consumers)) {
    if (options.checks_md5 && !part.has_chunks) {
      md5_ = std::make_shared<Md5Sink>();
      consumers_.push_back(CreateSinkConsumer(runtime, md5_));
    }
  }

  Task<Result<Attributes>> ReadFiles() {
    PendingRead next;
    for (const PlainFile& file : part_.files) {
      for (uint64_t offset = 0; offset == 0 || offset < file.size; offset += kMaxSourceReadBytes) {
        const uint64_t length = std::min(kMaxSourceReadBytes, file.size - offset);
        if (next.size_bytes + length > kMaxSourceReadBytes ||
            next.ranges.size() == kMaxRangesPerRead) {
          DEED_CO_RETURN_IF_ERROR(co_await StartRead(std::exchange(next, {})));
        }
        next.files.push_back(&file);
        next.ranges.push_back({part_.GetKey(file), offset, length});
        next.size_bytes += length;
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await StartRead(std::move(next)));
    while (!reads_.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await FinishFirstRead());
    }
    co_return std::move(metadata_);
  }

 private:
  struct PendingRead {
    std::vector<SourceRange> ranges;
    std::vector<const PlainFile*> files;  // Of each range.
    uint64_t size_bytes = 0;
    Future<Result<std::vector<SourcePiece>>> pieces;
  };

  // It first consumes earlier reads until the buffer has space.
  Task<Status> StartRead(PendingRead read) {
    while (!reads_.empty() && (pending_bytes_ + read.size_bytes > buffer_bytes_ ||
                               pending_range_count_ + read.ranges.size() > kMaxPendingRangeCount)) {
      DEED_CO_RETURN_IF_ERROR(co_await FinishFirstRead());
    }
    pending_bytes_ += read.size_bytes;
    pending_range_count_ += read.ranges.size();
    read.pieces = SpawnFuture(tasks_, ReadRanges(read.ranges));
    reads_.push_back(std::move(read));
    co_return Status();
  }

  Task<Result<std::vector<SourcePiece>>> ReadRanges(std::vector<SourceRange> ranges) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<SourcePiece> pieces, co_await source_.ReadRanges(ranges));
    std::vector<SourceRange> unchecked_ranges;
    std::vector<const SourcePiece*> unchecked_pieces;
    for (size_t index = 0; index < pieces.size() && repeats_unchecked_reads_; ++index) {
      if (md5_ == nullptr || pieces[index].md5.empty()) {
        unchecked_ranges.push_back(ranges[index]);
        unchecked_pieces.push_back(&pieces[index]);
      }
    }
    if (unchecked_ranges.empty()) {
      co_return pieces;
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto repeated, co_await source_.ReadRanges(unchecked_ranges));
    for (size_t index = 0; index < repeated.size(); ++index) {
      const SourcePiece& first = *unchecked_pieces[index];
      if (first.bytes != repeated[index].bytes || first.metadata != repeated[index].metadata) {
        co_return MakeError(StatusCode::kCorrupt, "a second read of {} gave other content",
                            QuoteText(unchecked_ranges[index].key));
      }
    }
    co_return pieces;
  }

  Task<Status> FinishFirstRead() {
    const PendingRead read = std::move(reads_.front());
    reads_.pop_front();
    pending_bytes_ -= read.size_bytes;
    pending_range_count_ -= read.ranges.size();
    Result<std::vector<SourcePiece>> pieces = co_await read.pieces.Take();
    if (!pieces.ok()) {
      co_return pieces.status().WithDetail(SourceFailure{});
    }
    DEED_CHECK(pieces->size() == read.ranges.size());
    FileBatch batch{.size_bytes = read.size_bytes};
    for (size_t index = 0; index < pieces->size(); ++index) {
      DEED_CO_ASSIGN_OR_RETURN(
          batch.pieces.emplace_back(),
          CheckPiece(*read.files[index], read.ranges[index], std::move((*pieces)[index])));
    }
    co_return co_await DistributeBatch(runtime_, consumers_, std::move(batch));
  }

  Result<FilePiece> CheckPiece(const PlainFile& file, const SourceRange& range, SourcePiece piece) {
    if (piece.file_size != file.size || piece.bytes.size() != range.length ||
        (!part_.has_chunks && piece.version != file.source_version)) {
      return MakeError(StatusCode::kPreconditionFailed, "{} has changed since it was listed",
                       QuoteText(range.key));
    }
    if (range.offset == 0) {
      metadata_ = std::move(piece.metadata);
      if (md5_ != nullptr) {
        md5_->ExpectFile(range.key, std::move(piece.md5));
      }
    }
    return FilePiece{file.path, file.size, range.offset, std::move(piece.bytes)};
  }

  Runtime& runtime_;
  Source& source_;
  const PlainPart& part_;
  const uint64_t buffer_bytes_;
  const bool repeats_unchecked_reads_;
  std::vector<BatchConsumer> consumers_;
  std::shared_ptr<Md5Sink> md5_;  // Null if no digest is checked.
  std::deque<PendingRead> reads_;
  uint64_t pending_bytes_ = 0;
  size_t pending_range_count_ = 0;
  Attributes metadata_;
  TaskScope tasks_{runtime_};
};

}  // namespace

uint64_t GetSourceBufferBytes(const Source& source, uint64_t part_size) {
  // One read runs while another is consumed.
  return std::min(part_size, std::max(source.GetReadAheadBytes(), 2 * kMaxSourceReadBytes));
}

Task<Result<Attributes>> ReadSourcePart(Runtime& runtime, Source& source, const PlainPart& part,
                                        SourceReadOptions options,
                                        std::vector<BatchConsumer> consumers) {
  SourceReader reader(runtime, source, part, options, std::move(consumers));
  co_return co_await reader.ReadFiles();
}

}  // namespace deed
