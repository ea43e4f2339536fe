#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "library/read_plan.h"
#include "s3_server/object_headers.h"
#include "server/batch_reader.h"
#include "server/handlers.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

// Sends the head only after the first batch is verified, so that most errors get a status code.
Task<Status> StreamResponse(ApiRequest& request, const Part& part, ReadPlan plan,
                            HttpResponse response, uint64_t content_length, BatchEncoder encode) {
  const bool has_body = request.exchange.GetRequest().method != "HEAD";
  BatchReader reader(request.context.node, request.GetLoop(), request.context.response_budget, part,
                     plan, request.timeout);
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
      GetLogger().warn("resetting a response for part {}: {}", QuoteText(part.info.name),
                       bytes.status().message());
      co_return bytes.status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await request.exchange.WriteBody(*std::move(bytes)));
  }
  co_return Status();
}

Task<Result<PartCache::Admission>> ResolveAndAdmit(ApiRequest& request,
                                                   std::chrono::milliseconds timeout,
                                                   std::unique_ptr<MemoryReservation> reservation) {
  PendingResult<Part> pending(request.GetLoop());
  request.context.node.ResolveAsync(
      {request.namespace_name, request.name, request.FindParameter("version"), timeout},
      pending.GetCallback());
  DEED_CO_ASSIGN_OR_RETURN(Part part, co_await pending.Take());
  co_return request.context.parts.Add(std::move(part), request.GetLoop().GetTime(),
                                      std::move(reservation));
}

// A part that does not fit in the budget is freed, and resolved again after the wait for its size.
Task<Result<SharedPart>> ResolveAtLeader(ApiRequest& request) {
  const absl::Cleanup record_latency = [&] {
    request.context.metrics.RecordResolve(request.GetElapsedTime());
  };
  const auto get_remaining_time = [&] {
    return std::chrono::ceil<std::chrono::milliseconds>(request.timeout - request.GetElapsedTime());
  };
  Result<PartCache::Admission> admission =
      co_await ResolveAndAdmit(request, request.timeout, nullptr);
  while (admission.ok() && admission->part == nullptr) {
    auto reservation = std::make_unique<MemoryReservation>(request.context.manifest_budget);
    DEED_CO_RETURN_IF_ERROR(co_await reservation->WaitAndGrow(
        request.GetLoop(), admission->size_bytes, /*max_percent=*/100, get_remaining_time()));
    admission = co_await ResolveAndAdmit(request, get_remaining_time(), std::move(reservation));
  }
  DEED_CO_RETURN_IF_ERROR(admission.status());
  co_return std::move(admission->part);
}

// A client reads many files of one version, so those reads may use the cache.
Task<Result<SharedPart>> ResolvePart(ApiRequest& request) {
  SharedPart part;
  if (const auto version = request.FindParameter("version");
      version && !request.file_path.empty()) {
    part = request.context.parts.Find({request.namespace_name, request.name, *version},
                                      request.GetLoop().GetTime());
  }
  if (part == nullptr) {
    DEED_CO_ASSIGN_OR_RETURN(part, co_await ResolveAtLeader(request));
  }
  const std::optional<std::string_view> if_match = request.FindHeader("If-Match");
  if (if_match && !MatchesEtagList(*if_match, part->info.version)) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the version of part {} does not match If-Match", QuoteText(request.name));
  }
  co_return part;
}

// The result is empty if the range is not satisfiable.
Result<ByteInterval> ApplyRangeHeader(std::string_view header, uint64_t file_size) {
  const std::optional<ByteRange> range = ParseByteRange(header);
  if (!range) {
    return MakeError(StatusCode::kInvalidArgument,
                     "Range must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH, not {}",
                     QuoteText(header));
  }
  return ClampByteRange(*range, file_size);
}

// Waits for the memory of the JSON text of `part.files`, unless that is as small as any other
// reply.
Task<Status> ReserveFileList(ApiRequest& request, const Part& part,
                             MemoryReservation& reservation) {
  constexpr uint64_t kBytesPerEntry = 32;
  constexpr uint64_t kMaxUnreservedBytes = uint64_t{64} << 10;
  constexpr uint64_t kMaxBudgetPercent = 75;  // Admits the largest list: 101 MiB.
  uint64_t bytes = 0;
  for (const FileInfo& file : part.files) {
    bytes += kBytesPerEntry + file.path.size();
  }
  if (bytes <= kMaxUnreservedBytes) {
    co_return Status();
  }
  co_return co_await reservation.WaitAndGrow(request.GetLoop(), bytes, kMaxBudgetPercent,
                                             request.timeout);
}

}  // namespace

Task<Status> HandleResolve(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(SharedPart part, co_await ResolvePart(request));
  MemoryReservation reservation(request.context.response_budget);
  DEED_CO_RETURN_IF_ERROR(co_await ReserveFileList(request, *part, reservation));
  // A separate statement, so that the JSON tree is freed before the client receives the text.
  Task<Status> response =
      request.RespondWithJson(EncodeResult(*part), 200, {{"ETag", QuoteEtag(part->info.version)}});
  part = nullptr;
  co_return co_await std::move(response);
}

Task<Status> HandleReadFile(ApiRequest& request) {
  DEED_CO_RETURN_IF_ERROR(ValidateFilePath(request.file_path));
  DEED_CO_ASSIGN_OR_RETURN(const SharedPart part, co_await ResolvePart(request));
  const auto file = std::ranges::lower_bound(part->files, request.file_path, {}, &FileInfo::path);
  if (file == part->files.end() || file->path != request.file_path) {
    co_return MakeError(StatusCode::kNotFound, "part {} has no file {}", QuoteText(request.name),
                        QuoteText(request.file_path));
  }
  const std::string entity_tag = QuoteEtag(part->info.version);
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
          416, {{"Content-Range", FormatContentRange(interval, file->size)}});
    }
    response.status = 206;
    response.headers.emplace_back("Content-Range", FormatContentRange(interval, file->size));
  }
  co_return co_await StreamResponse(request, *part, ReadPlan(*file, interval.begin, interval.end),
                                    std::move(response), interval.end - interval.begin,
                                    JoinBatchContents);
}

Task<Status> HandleReadArchive(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(const SharedPart part, co_await ResolvePart(request));
  const std::string start_after = request.FindParameter("start_after").value_or("");
  const std::span files(std::ranges::upper_bound(part->files, start_after, {}, &FileInfo::path),
                        part->files.end());
  TarWriter writer;
  const auto encode = [&writer](const ReadBatch& batch, BatchContents contents,
                                bool is_last) -> Result<Cord> {
    DEED_RETURN_IF_ERROR(ForwardBatch(batch, contents, writer));
    DEED_RETURN_IF_ERROR(is_last ? writer.Finish() : Status());
    return Cord(writer.TakeOutput());
  };
  HttpResponse response{
      .headers = {{"ETag", QuoteEtag(part->info.version)}, {"Content-Type", "application/x-tar"}}};
  co_return co_await StreamResponse(request, *part, ReadPlan(files), std::move(response),
                                    GetTarSize(files), encode);
}

}  // namespace deed
