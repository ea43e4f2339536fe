#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "s3_server/object_headers.h"
#include "server/batch_forwarding.h"
#include "server/handlers.h"
#include "server/tar/tar_writer.h"
#include "service/speculative_read.h"

namespace deed {
namespace {

// Returns the response bytes for one batch. If it is null, they are the bytes of the only file.
using BatchEncoder = std::function<Task<Result<Cord>>(ReadResult& batch, bool is_last)>;

// `memory` covers the result.
Task<Result<Cord>> ReadEncodedBatch(ReadStream& stream, const BatchEncoder& encode,
                                    MemoryReservation& memory) {
  memory.SetSize(0);
  DEED_CO_ASSIGN_OR_RETURN(ReadResult batch, co_await stream.ReadNext());
  memory = std::move(batch.memory);
  if (!encode) {
    co_return batch.TakeBytes();
  }
  co_return co_await encode(batch, stream.IsDone());
}

// An idle client of a file holds no batch. An encoder has state, so its output cannot be repeated.
Task<Status> WriteBatch(ApiRequest& request, ReadStream& stream, const BatchEncoder& encode,
                        Cord bytes) {
  if (encode) {
    return request.exchange.WriteBody(std::move(bytes));
  }
  return request.exchange.WriteRepeatableBody(std::move(bytes),
                                              [&request, &stream](size_t unsent_bytes) {
                                                stream.Rewind(unsent_bytes);
                                                request.memory.SetSize(0);
                                              });
}

// Sends the head only after the first batch is verified, so that most errors get a status code.
Task<Status> StreamResponse(ApiRequest& request, std::unique_ptr<ReadStream> stream,
                            HttpResponse response, uint64_t content_length, BatchEncoder encode) {
  const bool has_body = request.exchange.GetRequest().method != "HEAD";
  if (has_body) {
    DEED_CO_ASSIGN_OR_RETURN(response.body,
                             co_await ReadEncodedBatch(*stream, encode, request.memory));
  }
  Cord first_bytes =
      content_length > kMaxBodyBytesWithHead ? std::exchange(response.body, Cord()) : Cord();
  request.is_response_started = true;
  DEED_CO_RETURN_IF_ERROR(
      co_await request.exchange.StartResponse(std::move(response), content_length));
  if (!first_bytes.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await WriteBatch(request, *stream, encode, std::move(first_bytes)));
  }
  while (has_body && !stream->IsDone()) {
    Result<Cord> bytes = co_await ReadEncodedBatch(*stream, encode, request.memory);
    if (!bytes.ok()) {
      GetLogger().warn("resetting a response for part {}: {}", QuoteText(request.name),
                       bytes.status().message());
      co_return bytes.status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await WriteBatch(request, *stream, encode, *std::move(bytes)));
  }
  co_return Status();
}

// A client that reads a version has just resolved it, so a read `may_use_cache`.
Task<Result<SharedPart>> ResolvePart(ApiRequest& request, bool may_use_cache = true) {
  NodeService& service = request.context.service;
  const std::optional<std::string> version = request.FindParameter("version");
  DEED_CO_ASSIGN_OR_RETURN(const std::string revision, request.GetTokenParameter("revision"));
  DEED_CO_ASSIGN_OR_RETURN(const std::string min_revision,
                           request.GetTokenParameter("min_revision"));
  SharedPart part;
  if (version && revision.empty() && may_use_cache) {
    part = service.FindCachedPart({request.namespace_name, request.name, *version},
                                  request.memory.account());
  }
  if (part == nullptr) {
    Result<SharedPart> resolved = co_await service.ResolveShared(
        {request.namespace_name, request.name, version, request.timeout, revision, min_revision},
        request.memory.account());
    request.RecordResolveLatency();
    DEED_CO_ASSIGN_OR_RETURN(part, std::move(resolved));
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

struct FileSelection {
  ReadPlan CreatePlan() const { return {*file, interval.begin, interval.end}; }

  const FileInfo* file = nullptr;
  ByteInterval interval;
  std::optional<std::string_view> range_header = {};  // Set if it has selected `interval`.
};

Result<FileSelection> SelectFileBytes(const ApiRequest& request, const Part& part) {
  const auto file = std::ranges::lower_bound(part.files, request.file_path, {}, &FileInfo::path);
  if (file == part.files.end() || file->path != request.file_path) {
    return MakeError(StatusCode::kNotFound, "part {} has no file {}", QuoteText(request.name),
                     QuoteText(request.file_path));
  }
  const std::string entity_tag = QuoteEtag(part.info.version);
  const std::optional<std::string_view> range_header = request.FindHeader("Range");
  if (!range_header || request.FindHeader("If-Range").value_or(entity_tag) != entity_tag) {
    return FileSelection{&*file, {0, file->size}};
  }
  DEED_ASSIGN_OR_RETURN(const ByteInterval interval, ApplyRangeHeader(*range_header, file->size));
  return FileSelection{&*file, interval, range_header};
}

std::span<const FileInfo> SelectArchiveFiles(const ApiRequest& request, const Part& part) {
  const std::string start_after = request.FindParameter("start_after").value_or("");
  return {std::ranges::upper_bound(part.files, start_after, {}, &FileInfo::path), part.files.end()};
}

// Returns true if the request reads bytes of the current version, whose resolve needs a proof.
bool ReadsCurrentVersion(const ApiRequest& request) {
  return request.exchange.GetRequest().method != "HEAD" && !request.FindParameter("version") &&
         !request.FindParameter("revision") && !request.FindParameter("min_revision");
}

uint64_t EstimateFileListBytes(const Part& part) {
  constexpr uint64_t kBytesPerEntry = 32;
  uint64_t bytes = 0;
  for (const FileInfo& file : part.files) {
    bytes += kBytesPerEntry + file.path.size();
  }
  return bytes;
}

}  // namespace

Task<Status> HandleResolve(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(SharedPart part, co_await ResolvePart(request, /*may_use_cache=*/false));
  DEED_CO_RETURN_IF_ERROR(co_await request.memory.Resize(request.GetLoop(), MemoryClass::kMessage,
                                                         EstimateFileListBytes(*part),
                                                         request.GetDeadline()));
  HttpHeaders headers = {{"ETag", QuoteEtag(part->info.version)}};
  const size_t file_count = part->files.size();
  co_return co_await request.RespondWithEntries(std::move(part), file_count, std::move(headers));
}

Task<Status> HandleReadFile(ApiRequest& request) {
  DEED_CO_RETURN_IF_ERROR(ValidateFilePath(request.file_path));
  SpeculativeRead read(request.context.service, request.memory.account(), request.timeout);
  if (ReadsCurrentVersion(request)) {
    read.Start(request.namespace_name, request.name, [&](const Part& guess) {
      const Result<FileSelection> guessed_selection = SelectFileBytes(request, guess);
      return guessed_selection.ok() ? guessed_selection->CreatePlan()
                                    : ReadPlan(std::span<const FileInfo>());
    });
  }
  DEED_CO_ASSIGN_OR_RETURN(const SharedPart part, co_await ResolvePart(request));
  DEED_CO_ASSIGN_OR_RETURN(const FileSelection selection, SelectFileBytes(request, *part));
  const auto& [file, interval, range_header] = selection;
  HttpResponse response{.headers = {{"ETag", QuoteEtag(part->info.version)},
                                    {"Accept-Ranges", "bytes"},
                                    {"Content-Type", "application/octet-stream"},
                                    {"X-Content-Type-Options", "nosniff"}}};
  if (range_header) {
    if (interval.begin == interval.end) {
      co_return co_await request.RespondWithError(
          MakeError(StatusCode::kInvalidArgument, "Range {} selects none of the file's {} bytes",
                    QuoteText(*range_header), file->size),
          416, {{"Content-Range", FormatContentRange(interval, file->size)}});
    }
    response.status = 206;
    response.headers.emplace_back("Content-Range", FormatContentRange(interval, file->size));
  }
  co_return co_await StreamResponse(request, read.OpenStream(*part, selection.CreatePlan()),
                                    std::move(response), interval.end - interval.begin,
                                    /*encode=*/nullptr);
}

Task<Status> HandleReadArchive(ApiRequest& request) {
  SpeculativeRead read(request.context.service, request.memory.account(), request.timeout);
  if (ReadsCurrentVersion(request)) {
    read.Start(request.namespace_name, request.name,
               [&](const Part& guess) { return ReadPlan(SelectArchiveFiles(request, guess)); });
  }
  DEED_CO_ASSIGN_OR_RETURN(const SharedPart part, co_await ResolvePart(request));
  const std::span files = SelectArchiveFiles(request, *part);
  const auto writer = std::make_shared<TarWriter>();
  const auto encode = [&](ReadResult& result, bool is_last) {
    const bool is_large = result.batch.size > kMaxSmallReservationBytes;
    auto write_batch = [writer, is_last, batch = std::move(result.batch),
                        contents = std::move(result.contents)]() -> Result<Cord> {
      writer->ReserveOutput(batch.size + (contents.size() + 1) * 2 * kTarBlockBytes);
      DEED_RETURN_IF_ERROR(ForwardBatch(batch, contents, *writer));
      DEED_RETURN_IF_ERROR(is_last ? writer->Finish() : Status());
      return Cord(writer->TakeOutput());
    };
    return RunOnWorkerIf(is_large, request.GetLoop(), std::move(write_batch));
  };
  HttpResponse response{
      .headers = {{"ETag", QuoteEtag(part->info.version)}, {"Content-Type", "application/x-tar"}}};
  co_return co_await StreamResponse(request, read.OpenStream(*part, ReadPlan(files)),
                                    std::move(response), GetTarSize(files), encode);
}

}  // namespace deed
