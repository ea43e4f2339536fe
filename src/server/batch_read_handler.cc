// POST NS/reads.
#include <algorithm>
#include <functional>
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
constexpr uint64_t kBytesPerRunningResolve = 2560;
// An entry of 13 characters decodes to 104 bytes.
constexpr uint64_t kDecodedBytesPerJsonByte = 8;
constexpr uint64_t kExpectedChunkedBodyBytes = uint64_t{64} << 10;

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

uint64_t EstimateMetadataBytes(const std::string& name, const std::vector<FileRange>& ranges) {
  uint64_t size = kBytesPerPart + 2 * name.size();
  for (const FileRange& range : ranges) {
    size += kBytesPerRange + 2 * range.path.size();
  }
  return size;
}

uint64_t EstimateLocationBytes(const PartLocations& locations) {
  uint64_t count = locations.spans.size();
  for (const pb::File& file : locations.files.files()) {
    count += file.extents_size();
  }
  return kBytesPerExtentOrSpan * count;
}

uint64_t EstimateDecodedBytes(const BatchRead& read) {
  uint64_t size = read.parts.capacity() * sizeof(BatchRead::Entry);
  const auto add_ranges = [&size](const std::vector<FileRange>& ranges) {
    for (const FileRange& range : ranges) {
      size += sizeof(FileRange) + range.path.size();
    }
  };
  add_ranges(read.default_ranges);
  for (const BatchRead::Entry& entry : read.parts) {
    size += entry.name.size() + (entry.version ? entry.version->size() : 0);
    if (entry.ranges) {
      add_ranges(*entry.ranges);
    }
  }
  return size;
}

// `memory` covers the result. A request that waits for it has not read its body yet.
Task<Result<std::shared_ptr<BatchRead>>> ReceiveBatchRead(ApiRequest& request,
                                                          MemoryReservation& memory) {
  const uint64_t body_bytes = std::min<uint64_t>(
      request.exchange.GetContentLength().value_or(kExpectedChunkedBodyBytes), kMaxJsonBytes);
  const uint64_t max_bytes =
      memory.account()->budget->GetMaxReservationBytes(MemoryClass::kBatchRequest);
  // The parsed JSON needs a share of the overdraft too.
  DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(
      request.GetLoop(), MemoryClass::kBatchRequest,
      std::min(kDecodedBytesPerJsonByte * body_bytes, max_bytes / 8), request.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(
      Json body, co_await ReadJsonRequest(request.exchange, request.memory, request.timeout));
  const bool is_large = request.memory.size() > kMaxSmallReservationBytes;
  auto decode = [json = std::move(body)]() mutable {
    return DecodeBatchRead(std::exchange(json, {}));
  };
  DEED_CO_ASSIGN_OR_RETURN(BatchRead read,
                           co_await RunOnWorkerIf(is_large, request.GetLoop(), std::move(decode)));
  memory.SetSize(EstimateDecodedBytes(read));
  request.memory.SetSize(0);
  co_return std::make_shared<BatchRead>(std::move(read));
}

// Resolves the parts of a batch read within one reservation, for which it waits in advance.
class BatchReadResolver {
 public:
  BatchReadResolver(ApiRequest& request, BatchRead& read) : request_(request), read_(read) {}

  // Sets the version of each part of the read, and resizes `request.memory` to the result.
  Task<Result<std::vector<VersionRanges>>> ResolveParts() {
    DEED_CO_ASSIGN_OR_RETURN(revision_, request_.GetTokenParameter("revision"));
    DEED_CO_ASSIGN_OR_RETURN(min_revision_, request_.GetTokenParameter("min_revision"));
    for (size_t index = 0; index < read_.parts.size() && fixed_bytes_ <= kMaxMetadataBytes;
         ++index) {
      fixed_bytes_ += EstimateMetadataBytes(read_.parts[index].name, read_.GetRanges(index));
      expected_location_bytes_ += kBytesPerExtentOrSpan * (1 + read_.GetRanges(index).size());
    }
    const TimePoint deadline = request_.GetDeadline();
    Status status;
    do {
      DEED_CO_RETURN_IF_ERROR(co_await ReserveMemory(deadline));
      status = co_await RunInParallel(request_.GetLoop(), parts_.size(), kMaxConcurrentResolveCount,
                                      std::bind_front(&BatchReadResolver::ResolvePart, this));
    } while (std::exchange(needs_more_memory_, false));
    request_.RecordResolveLatency();
    DEED_CO_RETURN_IF_ERROR(status);
    request_.memory.SetSize(fixed_bytes_ + location_bytes_);
    for (size_t index = 0; index < parts_.size(); ++index) {
      read_.parts[index].version = parts_[index].part.version;
    }
    co_return std::move(parts_);
  }

 private:
  uint64_t GetRunningBytes() const {
    return kBytesPerRunningResolve * std::min(read_.parts.size(), kMaxConcurrentResolveCount);
  }
  uint64_t GetNeededBytes() const { return fixed_bytes_ + GetRunningBytes() + location_bytes_; }

  // It first frees the results of an earlier pass, since requests that each kept a part of theirs
  // could deadlock.
  Task<Status> ReserveMemory(TimePoint deadline) {
    MemoryReservation& memory = request_.memory;
    const uint64_t needed_bytes = GetNeededBytes();
    if (needed_bytes > kMaxMetadataBytes) {
      co_return MakeError(
          StatusCode::kTooLarge,
          "the ranges and their locations exceed the limit of {} bytes; split the read",
          kMaxMetadataBytes);
    }
    parts_ = std::vector<VersionRanges>();
    location_bytes_ = 0;
    resolved_count_ = 0;
    memory.SetSize(0);
    // The decoded request may use a part of the overdraft.
    const uint64_t max_bytes =
        memory.account()->budget->GetMaxReservationBytes(MemoryClass::kBatchParts);
    const uint64_t expected_bytes =
        std::min({fixed_bytes_ + GetRunningBytes() + expected_location_bytes_, kMaxMetadataBytes,
                  max_bytes - std::min(max_bytes, memory.account()->reserved_bytes.load())});
    DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(request_.GetLoop(), MemoryClass::kBatchParts,
                                                   std::max(needed_bytes, expected_bytes),
                                                   deadline));
    parts_.resize(read_.parts.size());
    co_return Status();
  }

  Task<Status> ResolvePart(size_t index) {
    const BatchRead::Entry& entry = read_.parts[index];
    DEED_CO_ASSIGN_OR_RETURN(
        const Part part, co_await request_.context.service.Resolve(
                             {request_.namespace_name, entry.name, entry.version, request_.timeout,
                              revision_, min_revision_}));
    VersionRanges& result = parts_[index];
    result = {PartVersion::Of(part), read_.GetRanges(index)};
    result.part.locations = SelectFiles(*part.locations, result.ranges);
    location_bytes_ += EstimateLocationBytes(*result.part.locations);
    ++resolved_count_;
    const uint64_t size = GetNeededBytes();
    if (size <= request_.memory.size() ||
        (size <= kMaxMetadataBytes && request_.memory.TryResize(MemoryClass::kBatchParts, size))) {
      co_return Status();
    }
    // The margin makes each pass reserve at least a quarter more.
    expected_location_bytes_ = location_bytes_ * parts_.size() / resolved_count_ * 5 / 4;
    needs_more_memory_ = true;
    co_return MakeError(StatusCode::kOverloaded, "the parts need {} bytes", size);
  }

  ApiRequest& request_;
  BatchRead& read_;
  std::string revision_;
  std::string min_revision_;
  std::vector<VersionRanges> parts_;
  uint64_t fixed_bytes_ = 0;  // The metadata whose size follows from the request.
  uint64_t expected_location_bytes_ = 0;
  uint64_t location_bytes_ = 0;  // Of the resolved parts.
  size_t resolved_count_ = 0;
  bool needs_more_memory_ = false;
};

}  // namespace

Task<Status> HandleBatchRead(ApiRequest& request) {
  MemoryReservation request_memory(request.memory.account());
  DEED_CO_ASSIGN_OR_RETURN(std::shared_ptr<BatchRead> read,
                           co_await ReceiveBatchRead(request, request_memory));
  DEED_CO_RETURN_IF_ERROR(
      request.GetCurrentScope()->Check(Permission::kRead, request.namespace_name));
  request.memory.SetHeldOverdraft(request_memory.GetOverdraftBytes());
  BatchReadResolver resolver(request, *read);
  DEED_CO_ASSIGN_OR_RETURN(std::vector<VersionRanges> parts, co_await resolver.ResolveParts());
  MemoryReservation content_memory(request.memory.account());
  content_memory.SetHeldOverdraft(request_memory.GetOverdraftBytes() +
                                  request.memory.GetOverdraftBytes());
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
  request_memory.SetSize(0);
  request.memory.SetSize(0);
  content_memory.SetSize(response.body.size());
  co_return co_await request.Respond(std::move(response));
}

}  // namespace deed
