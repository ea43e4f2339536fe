#include "api_client/download.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "api_client/replies.h"
#include "api_client/requests.h"
#include "base/errors.h"
#include "base/names.h"
#include "base/numbers.h"
#include "s3_server/object_headers.h"
#include "server/tar/tar_reader.h"

namespace deed {
namespace {

// A node verifies a range within one aligned window before it responds; see docs/http-api.md.
constexpr uint64_t kVerifiedWindowBytes = uint64_t{4} << 20;
constexpr size_t kPieceBytes = size_t{1} << 20;
// A reset loses the incomplete piece, whose files then take a request each.
constexpr size_t kResumedArchivePieceBytes = size_t{64} << 10;

using FileSizes = std::map<std::string, uint64_t>;

enum class TransferEnd { kComplete, kBroken };

// Reads files of one version. The first reply selects it, unless `part` does.
class VersionReader {
 public:
  VersionReader(ApiConnection& api, PartRequest part) : api_(api), part_(std::move(part)) {}

  std::string GetVersion() const { return part_.version.value_or(""); }

  Status ReadFile(FileRange range, const ByteSink& sink) {
    for (bool is_resumed = false; range.length > 0; is_resumed = !is_resumed) {
      const uint64_t max_length =
          is_resumed ? kVerifiedWindowBytes - range.offset % kVerifiedWindowBytes : range.length;
      DEED_ASSIGN_OR_RETURN(const TransferEnd end, TransferRange(range, max_length, sink));
      if (is_resumed && end == TransferEnd::kBroken) {
        return MakeError(StatusCode::kUnavailable,
                         "two responses for file {} were incomplete, the last at offset {}",
                         QuoteText(range.path), range.offset);
      }
    }
    return {};
  }

  // An error of `sink` also counts as kBroken.
  Result<TransferEnd> TransferArchive(std::string_view start_after, FileSink& sink) {
    const size_t piece_bytes = start_after.empty() ? kPieceBytes : kResumedArchivePieceBytes;
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start(CreateArchiveRequest(part_, start_after)));
    DEED_ASSIGN_OR_RETURN(const HttpResponse head, api_.ReadContentHead(*call));
    DEED_ASSIGN_OR_RETURN(part_.version, DecodeContentVersion(head, part_));
    has_started_ = true;
    Cord piece;
    const auto read_piece = [&]() -> Result<std::string_view> {
      DEED_ASSIGN_OR_RETURN(piece, call->ReadBodyPiece(piece_bytes));
      return ToStdView(piece.Flatten());
    };
    return ReadTar(read_piece, sink).ok() ? TransferEnd::kComplete : TransferEnd::kBroken;
  }

  Result<const FileSizes*> GetFileSizes() {
    if (!file_sizes_) {
      DEED_ASSIGN_OR_RETURN(const HttpResponse response, api_.Call(CreateResolveRequest(part_)));
      DEED_ASSIGN_OR_RETURN(Json part, DecodeResolveReply(response, part_));
      FileSizes sizes;
      for (const Json& file : part["files"]) {
        if (!file.contains("size") || !file["size"].is_number_unsigned()) {
          return DecodeErrorReply(response);
        }
        sizes[GetString(file, "path")] = file["size"];
      }
      file_sizes_ = std::move(sizes);
    }
    return &*file_sizes_;
  }

 private:
  // Requests at most `max_length` bytes, and removes from `range` those that it passes to `sink`.
  Result<TransferEnd> TransferRange(FileRange& range, uint64_t max_length, const ByteSink& sink) {
    const FileRange requested{range.path, range.offset, std::min(range.length, max_length)};
    DEED_ASSIGN_OR_RETURN(const auto call, api_.Start(CreateFileRequest(part_, requested)));
    DEED_ASSIGN_OR_RETURN(const HttpResponse head, api_.ReadContentHead(*call));
    DEED_ASSIGN_OR_RETURN(const uint64_t file_size, CheckFileHead(head, requested));
    range.length = std::min(range.length, file_size - std::min(range.offset, file_size));
    const uint64_t end_offset = range.offset + std::min(range.length, max_length);
    while (range.offset < end_offset) {
      Result<Cord> piece = call->ReadBodyPiece(kPieceBytes);
      if (!piece.ok() || piece->empty()) {
        return TransferEnd::kBroken;
      }
      if (piece->size() > end_offset - range.offset) {
        return MakeReplyMismatchError("its body is longer than the range");
      }
      DEED_RETURN_IF_ERROR(sink(ToStdView(piece->Flatten())));
      range.offset += piece->size();
      range.length -= piece->size();
    }
    return TransferEnd::kComplete;
  }

  // Returns the size of the file.
  Result<uint64_t> CheckFileHead(const HttpResponse& head, const FileRange& range) {
    // A 416 names no version, and cannot be right for the rest of a transfer.
    if (std::exchange(has_started_, true) || head.status != 416) {
      DEED_ASSIGN_OR_RETURN(part_.version, DecodeContentVersion(head, part_));
    }
    std::string content_range(FindHeader(head.headers, "Content-Range").value_or(""));
    if (head.status == 200) {  // A proxy dropped Range, which is harmless for a whole file.
      DEED_ASSIGN_OR_RETURN(const FileSizes* sizes, GetFileSizes());
      const auto file = sizes->find(range.path);
      content_range =
          file == sizes->end() ? "" : FormatContentRange({0, file->second}, file->second);
    }
    Result<uint64_t> size = ParseInteger(content_range.substr(content_range.find('/') + 1), 0,
                                         std::numeric_limits<int64_t>::max());
    if (size.ok()) {
      const ByteInterval interval = ClampByteRange({range.offset, range.length}, *size);
      if (content_range == FormatContentRange(interval, *size) &&
          (head.status != 416 || interval.begin == interval.end)) {
        return size;
      }
    }
    return MakeReplyMismatchError(
        fmt::format("HTTP status {} with {} is not the requested Range at offset {}", head.status,
                    QuoteText(content_range), range.offset));
  }

  ApiConnection& api_;
  PartRequest part_;
  std::optional<FileSizes> file_sizes_;
  bool has_started_ = false;
};

// Tracks the position within a part, across requests.
class PartDownload final : private FileSink {
 public:
  PartDownload(VersionReader& reader, FileSink& sink) : reader_(reader), sink_(sink) {}

  // Each iteration completes at least one file.
  Status ReadFiles() {
    while (true) {
      const std::string start_after = remainder_.path;
      DEED_ASSIGN_OR_RETURN(const TransferEnd end, reader_.TransferArchive(start_after, *this));
      if (end == TransferEnd::kComplete || !sink_status_.ok()) {
        return sink_status_;
      }
      if (remainder_.path == start_after) {
        DEED_ASSIGN_OR_RETURN(const FileSizes* sizes, reader_.GetFileSizes());
        const auto next_file = sizes->upper_bound(start_after);
        if (next_file == sizes->end()) {
          return {};
        }
        DEED_RETURN_IF_ERROR(BeginFile(next_file->first, next_file->second));
      }
      DEED_RETURN_IF_ERROR(
          reader_.ReadFile(remainder_, [this](std::string_view bytes) { return Append(bytes); }));
    }
  }

 private:
  Status BeginFile(std::string_view path, uint64_t size) override {
    if (path <= remainder_.path) {
      return sink_status_ = MakeReplyMismatchError("the archive repeats file " + QuoteText(path));
    }
    remainder_ = {std::string(path), 0, size};
    return sink_status_ = sink_.BeginFile(path, size);
  }

  Status Append(std::string_view bytes) override {
    remainder_.offset += bytes.size();
    remainder_.length -= bytes.size();
    return sink_status_ = sink_.Append(bytes);
  }

  VersionReader& reader_;
  FileSink& sink_;
  FileRange remainder_{.path = "", .length = 0};  // Of the last file that was begun.
  Status sink_status_;
};

}  // namespace

Status DownloadFile(ApiConnection& api, const PartRequest& part, const FileRange& range,
                    const ByteSink& sink) {
  return VersionReader(api, part).ReadFile(range, sink);
}

Result<std::string> DownloadFiles(ApiConnection& api, const PartRequest& part, FileSink& sink) {
  VersionReader reader(api, part);
  DEED_RETURN_IF_ERROR(PartDownload(reader, sink).ReadFiles());
  return reader.GetVersion();
}

Result<Cord> DownloadBatch(ApiConnection& api, const std::string& namespace_name,
                           const BatchRead& read) {
  std::string body = FormatJson(EncodeBatchRead(read));
  DEED_ASSIGN_OR_RETURN(const auto call,
                        api.Start(CreateBatchReadRequest(namespace_name), body.size()));
  std::ignore = call->WriteBody(Cord(std::move(body)));  // The response shows any failure.
  DEED_ASSIGN_OR_RETURN(HttpResponse response, api.ReadResponse(*call));
  if (response.status != 200) {
    return DecodeErrorReply(response);
  }
  if (!RemoveBatchIndex(read, response.body)) {
    return MakeReplyMismatchError("its index does not match the requested parts and its length");
  }
  return std::move(response.body);
}

}  // namespace deed
