#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>

#include "base/names.h"
#include "runtime/backoff.h"
#include "s3_server/s3_call.h"
#include "server/handlers.h"
#include "server/read_plan.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

// Read-ahead leaves memory for further reads, and large reads leave some for small ones.
constexpr uint64_t kReadAheadBudgetPercent = 50;
constexpr uint64_t kLargeReadBudgetPercent = 85;

using BatchContents = std::vector<std::string>;
// Returns the response bytes for one batch.
using BatchEncoder = std::function<Result<Cord>(const ReadBatch&, BatchContents, bool is_last)>;

// Reads the batches of a plan in order, and ahead of the client while memory is plentiful.
class BatchReader {
 public:
  BatchReader(ApiRequest& request, const Part& part, ReadPlan plan)
      : request_(request),
        part_(part),
        plan_(plan),
        reservation_(request.context.response_budget) {}

  // Waits for the memory of the one batch that is always in progress.
  Task<Status> Reserve(uint64_t content_length) {
    const uint64_t bytes = std::min(content_length, kReadBatchBytes);
    const uint64_t max_percent = bytes == kReadBatchBytes ? kLargeReadBudgetPercent : 100;
    const TimePoint deadline = request_.start_time + request_.timeout;
    Backoff backoff(request_.GetLoop(), 2ms, 50ms);
    while (true) {
      Status status = reservation_.Grow(bytes, max_percent);
      if (status.ok() || !co_await backoff.Wait(deadline)) {
        co_return status;
      }
    }
  }

  bool IsDone() const { return plan_.IsDone() && reads_.empty(); }

  Task<Result<Cord>> ReadNext(const BatchEncoder& encode) {
    if (IsDone()) {
      co_return encode({}, {}, /*is_last=*/true);
    }
    while (!plan_.IsDone() && (reads_.empty() || ReserveReadAhead())) {
      Read& read = reads_.emplace_back(request_.GetLoop(), plan_.TakeBatch());
      request_.context.node.ReadAsync(part_, read.batch.ranges, request_.timeout,
                                      read.contents.GetCallback());
    }
    DEED_CO_ASSIGN_OR_RETURN(BatchContents contents, co_await reads_.front().contents.Take());
    const ReadBatch batch = std::move(reads_.front().batch);
    reads_.pop_front();
    reservation_.Shrink(reads_.empty() ? 0 : kReadBatchBytes);
    co_return encode(batch, std::move(contents), IsDone());
  }

 private:
  struct Read {
    Read(EventLoop& loop, ReadBatch read_batch) : contents(loop), batch(std::move(read_batch)) {}

    PendingResult<BatchContents> contents;
    ReadBatch batch;
  };

  bool ReserveReadAhead() {
    return reads_.size() < kMaxReadAheadBatches &&
           reservation_.Grow(kReadBatchBytes, kReadAheadBudgetPercent).ok();
  }

  ApiRequest& request_;
  const Part& part_;
  ReadPlan plan_;
  MemoryReservation reservation_;
  std::deque<Read> reads_;
};

// Sends the head only after the first batch is verified, so that most errors get a status code.
Task<Status> StreamResponse(ApiRequest& request, const Part& part, ReadPlan plan,
                            HttpResponse response, uint64_t content_length, BatchEncoder encode) {
  const bool has_body = request.exchange.GetRequest().method != "HEAD";
  BatchReader reader(request, part, plan);
  if (has_body) {
    DEED_CO_RETURN_IF_ERROR(co_await reader.Reserve(content_length));
    DEED_CO_ASSIGN_OR_RETURN(response.body, co_await reader.ReadNext(encode));
  }
  request.is_response_started = true;
  DEED_CO_RETURN_IF_ERROR(
      co_await request.exchange.StartResponse(std::move(response), content_length));
  while (has_body && !reader.IsDone()) {
    Result<Cord> bytes = co_await reader.ReadNext(encode);
    if (!bytes.ok()) {
      spdlog::warn("resetting a response for part {}: {}", QuoteText(part.info.name),
                   bytes.status().message());
      co_return bytes.status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await request.exchange.WriteBody(*std::move(bytes)));
  }
  co_return Status();
}

bool MatchesVersion(std::string_view if_match, std::string_view version) {
  return std::ranges::any_of(
      std::vector<absl::string_view>(absl::StrSplit(ToAbslView(if_match), ',')),
      [&](absl::string_view element) {
        const std::string_view tag = ToStdView(absl::StripAsciiWhitespace(element));
        return tag == "*" || UnquoteEtag(tag) == version;
      });
}

Task<Result<Part>> ResolvePart(ApiRequest& request) {
  PendingResult<Part> pending(request.GetLoop());
  request.context.node.ResolveAsync(
      {request.namespace_name, request.name, request.FindParameter("version"), request.timeout},
      pending.GetCallback());
  Result<Part> part = co_await pending.Take();
  request.context.metrics.RecordResolve(request.GetElapsedTime());
  const std::optional<std::string_view> if_match = request.FindHeader("If-Match");
  if (part.ok() && if_match && !MatchesVersion(*if_match, part->info.version)) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the version of part {} does not match If-Match", QuoteText(request.name));
  }
  co_return part;
}

struct ByteInterval {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.
};

// The result is empty if the range is not satisfiable.
Result<ByteInterval> ApplyRangeHeader(std::string_view header, uint64_t file_size) {
  const std::optional<ByteRange> range = ParseByteRange(header);
  if (!range) {
    return MakeError(StatusCode::kInvalidArgument,
                     "Range must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH, not {}",
                     QuoteText(header));
  }
  const uint64_t length = std::min(range->length, file_size);
  const uint64_t begin = std::min(range->offset.value_or(file_size - length), file_size);
  return ByteInterval{begin, std::min(begin + length, file_size)};
}

Result<Cord> ConcatenateContents(const ReadBatch& /*batch*/, BatchContents contents,
                                 bool /*is_last*/) {
  Cord bytes;
  for (std::string& content : contents) {
    bytes.Append(std::move(content));
  }
  return bytes;
}

}  // namespace

Task<Status> HandleResolve(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await ResolvePart(request));
  co_return co_await request.RespondWithJson(EncodeResult(part), 200,
                                             {{"ETag", QuoteEtag(part.info.version)}});
}

Task<Status> HandleReadFile(ApiRequest& request) {
  DEED_CO_RETURN_IF_ERROR(ValidateFilePath(request.file_path));
  DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await ResolvePart(request));
  const auto file = std::ranges::lower_bound(part.files, request.file_path, {}, &FileInfo::path);
  if (file == part.files.end() || file->path != request.file_path) {
    co_return MakeError(StatusCode::kNotFound, "part {} has no file {}", QuoteText(request.name),
                        QuoteText(request.file_path));
  }
  const std::string entity_tag = QuoteEtag(part.info.version);
  HttpResponse response{.headers = {{"ETag", entity_tag},
                                    {"Accept-Ranges", "bytes"},
                                    {"Content-Type", "application/octet-stream"},
                                    {"X-Content-Type-Options", "nosniff"}}};
  ByteInterval interval{0, file->size};
  const std::optional<std::string_view> range_header = request.FindHeader("Range");
  if (range_header && request.FindHeader("If-Range").value_or(entity_tag) == entity_tag) {
    DEED_CO_ASSIGN_OR_RETURN(interval, ApplyRangeHeader(*range_header, file->size));
    if (interval.begin == interval.end) {
      co_return co_await request.RespondWithError(
          MakeError(StatusCode::kInvalidArgument, "Range {} selects none of the file's {} bytes",
                    QuoteText(*range_header), file->size),
          416, {{"Content-Range", fmt::format("bytes */{}", file->size)}});
    }
    response.status = 206;
    response.headers.emplace_back("Content-Range", fmt::format("bytes {}-{}/{}", interval.begin,
                                                               interval.end - 1, file->size));
  }
  co_return co_await StreamResponse(request, part, ReadPlan(*file, interval.begin, interval.end),
                                    std::move(response), interval.end - interval.begin,
                                    ConcatenateContents);
}

Task<Status> HandleReadArchive(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await ResolvePart(request));
  TarWriter writer;
  const auto encode = [&writer](const ReadBatch& batch, BatchContents contents,
                                bool is_last) -> Result<Cord> {
    DEED_RETURN_IF_ERROR(ForwardBatch(batch, contents, writer));
    DEED_RETURN_IF_ERROR(is_last ? writer.Finish() : Status());
    return Cord(writer.TakeOutput());
  };
  HttpResponse response{
      .headers = {{"ETag", QuoteEtag(part.info.version)}, {"Content-Type", "application/x-tar"}}};
  co_return co_await StreamResponse(request, part, ReadPlan(part.files), std::move(response),
                                    GetTarSize(part.files), encode);
}

}  // namespace deed
