// POST NS/reads.
#include <algorithm>
#include <memory>
#include <utility>

#include "server/batch_read_json.h"
#include "server/handlers.h"
#include "server/request_body.h"

namespace deed {
namespace {

// Of the decoded ranges and the locations of their files.
constexpr uint64_t kMaxMetadataBytes = uint64_t{512} << 20;
constexpr uint64_t kBytesPerPart = 512;
constexpr uint64_t kBytesPerRange = 256;
constexpr uint64_t kBytesPerExtentOrSpan = 128;

// Keeps only the files of `ranges`, since a query usually reads few columns of a part.
std::shared_ptr<PartLocations> SelectFiles(const PartLocations& locations,
                                           const std::vector<FileRange>& ranges) {
  std::vector<const pb::File*> files;
  for (const FileRange& range : ranges) {
    if (const pb::File* file = FindFile(locations, range.path)) {
      files.push_back(file);
    }
  }
  std::ranges::sort(files, {}, &pb::File::path);
  files.erase(std::ranges::unique(files).begin(), files.end());
  auto selection = std::make_shared<PartLocations>();
  selection->spans = locations.spans;
  for (const pb::File* file : files) {
    *selection->files.add_files() = *file;
  }
  return selection;
}

uint64_t EstimateMetadataBytes(const VersionRanges& part) {
  const PartLocations& locations = *part.part.locations;
  uint64_t size =
      kBytesPerPart + 2 * part.part.name.size() + kBytesPerExtentOrSpan * locations.spans.size();
  for (const FileRange& range : part.ranges) {
    size += kBytesPerRange + 2 * range.path.size();
  }
  for (const pb::File& file : locations.files.files()) {
    size += kBytesPerExtentOrSpan * file.extents_size();
  }
  return size;
}

// It never waits, because requests that each hold a part of their metadata could deadlock.
Status ReserveMetadata(uint64_t size, MemoryReservation& memory) {
  if (size > kMaxMetadataBytes) {
    return MakeError(StatusCode::kTooLarge,
                     "the ranges and their locations exceed the limit of {} bytes; split the read",
                     kMaxMetadataBytes);
  }
  return size <= memory.size() || memory.TryResize(MemoryClass::kManifest, size)
             ? Status()
             : memory.ReportRefusal(size);
}

Task<Result<std::shared_ptr<BatchRead>>> ReceiveBatchRead(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(
      Json body, co_await ReadJsonRequest(request.exchange, request.memory, request.timeout));
  const bool is_large = request.memory.size() > kMaxSmallReservationBytes;
  auto decode = [json = std::move(body)]() mutable {
    return DecodeBatchRead(std::exchange(json, {}));
  };
  DEED_CO_ASSIGN_OR_RETURN(BatchRead read,
                           co_await RunOnWorkerIf(is_large, request.GetLoop(), std::move(decode)));
  request.memory.SetClass(MemoryClass::kManifest);  // The wait for kRead follows.
  co_return std::make_shared<BatchRead>(std::move(read));
}

// Sets the version of each part of `read`.
Task<Result<std::vector<VersionRanges>>> ResolveParts(ApiRequest& request, BatchRead& read) {
  std::vector<VersionRanges> parts(read.parts.size());
  uint64_t metadata_bytes = 0;
  DEED_CO_ASSIGN_OR_RETURN(const std::string revision, request.GetTokenParameter("revision"));
  DEED_CO_ASSIGN_OR_RETURN(const std::string min_revision,
                           request.GetTokenParameter("min_revision"));
  const auto resolve_part = [&](size_t index) -> Task<Status> {
    BatchRead::Entry& entry = read.parts[index];
    DEED_CO_ASSIGN_OR_RETURN(
        const Part part,
        co_await request.context.service.Resolve({request.namespace_name, entry.name, entry.version,
                                                  request.timeout, revision, min_revision}));
    entry.version = part.info.version;
    parts[index] = {PartVersion::Of(part), read.GetRanges(index)};
    parts[index].part.locations = SelectFiles(*part.locations, parts[index].ranges);
    metadata_bytes += EstimateMetadataBytes(parts[index]);
    co_return ReserveMetadata(metadata_bytes, request.memory);
  };
  const Status status = co_await RunInParallel(request.GetLoop(), parts.size(),
                                               kMaxConcurrentResolveCount, resolve_part);
  request.RecordResolveLatency();
  DEED_CO_RETURN_IF_ERROR(status);
  co_return parts;
}

}  // namespace

Task<Status> HandleBatchRead(ApiRequest& request) {
  DEED_CO_ASSIGN_OR_RETURN(std::shared_ptr<BatchRead> read, co_await ReceiveBatchRead(request));
  DEED_CO_RETURN_IF_ERROR(
      request.GetCurrentScope()->Check(Permission::kRead, request.namespace_name));
  DEED_CO_ASSIGN_OR_RETURN(std::vector<VersionRanges> parts, co_await ResolveParts(request, *read));
  MemoryReservation content_memory(request.memory.account());
  DEED_CO_ASSIGN_OR_RETURN(std::vector<std::string> contents,
                           co_await request.context.service.ReadParts(
                               std::move(parts), content_memory, request.GetDeadline()));
  const bool is_large = contents.size() + read->parts.size() > kMaxLoopRangeCount;
  auto encode = [read = std::move(read), contents = std::move(contents)]() mutable {
    return EncodeBatchResponse(*std::exchange(read, nullptr), std::move(contents));
  };
  HttpResponse response{.headers = {{"Content-Type", "application/octet-stream"},
                                    {"X-Content-Type-Options", "nosniff"}}};
  response.body = co_await RunOnWorkerIf(is_large, request.GetLoop(), std::move(encode));
  request.memory.SetSize(0);
  content_memory.SetSize(response.body.size());
  co_return co_await request.Respond(std::move(response));
}

}  // namespace deed
