#include "data/part_reader.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"

namespace deed {
namespace {

std::string DescribePart(const PartVersion& part) {
  return fmt::format("version {} of part {} in namespace {}", QuoteText(part.version),
                     QuoteText(part.name), QuoteText(part.namespace_name));
}

Status MakeExpiredError(const PartVersion& part) {
  return MakeError(StatusCode::kExpired,
                   "{} was replaced and its retention period has ended, or it is from another pool "
                   "or from before a restore",
                   DescribePart(part));
}

Result<const pb::File*> FindFile(const PartVersion& part, const std::string& path) {
  if (part.locations == nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "the part has no locations; use Resolve");
  }
  const auto& files = part.locations->files.files();
  const auto file = std::partition_point(
      files.begin(), files.end(), [&](const pb::File& other) { return other.path() < path; });
  if (file == files.end() || file->path() != path) {
    return MakeError(StatusCode::kNotFound, "{} has no file {}", DescribePart(part),
                     QuoteText(path));
  }
  return &*file;
}

uint64_t GetEndOffset(const pb::Extent& extent) { return extent.file_offset() + extent.size(); }

Status AppendExtentReads(const PartVersion& part, const FileRange& range, std::span<char> output,
                         std::vector<ExtentRead>& reads) {
  DEED_ASSIGN_OR_RETURN(const pb::File* file, FindFile(part, range.path));
  for (uint64_t offset = range.offset; !output.empty();) {
    const auto stored = std::partition_point(
        file->extents().begin(), file->extents().end(),
        [&](const pb::Extent& other) { return GetEndOffset(other) <= offset; });
    if (stored == file->extents().end() || stored->file_offset() > offset) {
      return MakeError(StatusCode::kCorrupt, "corrupt manifest: file {} has no extent at offset {}",
                       QuoteText(range.path), offset);
    }
    DEED_ASSIGN_OR_RETURN(LocatedExtent extent, LocateExtent(*stored, part.locations->spans));
    const uint64_t length = std::min<uint64_t>(output.size(), GetEndOffset(*stored) - offset);
    reads.push_back({std::move(extent), offset - stored->file_offset(), output.first(length)});
    offset += length;
    output = output.subspan(length);
  }
  return {};
}

Result<std::vector<ExtentRead>> PlanReads(const PartVersion& part,
                                          const std::vector<FileRange>& ranges,
                                          std::vector<std::string>& outputs) {
  std::vector<ExtentRead> reads;
  for (size_t index = 0; index < ranges.size(); ++index) {
    DEED_RETURN_IF_ERROR(AppendExtentReads(part, ranges[index], outputs[index], reads));
  }
  return reads;
}

Task<Result<Part>> ResolveAgain(Runtime& runtime, const PartResolver& resolve,
                                const PartVersion& part, std::optional<std::string> version,
                                TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - runtime.GetTime());
  if (timeout <= 0ms) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while locating {}", DescribePart(part));
  }
  co_return co_await resolve(
      {part.namespace_name, part.name, std::move(version), std::min(timeout, kDefaultTimeout)});
}

// Replaces the locations of `part`, one of whose objects is missing with the error `absence`.
Task<Status> RefreshLocations(Runtime& runtime, const PartResolver& resolve, PartVersion& part,
                              const Status& absence, TimePoint deadline) {
  Result<Part> resolved = co_await ResolveAgain(runtime, resolve, part, part.version, deadline);
  if (resolved.ok()) {
    // The versions of format versions 1 and 2 repeat in other pools and after a restore.
    if (resolved->info.manifest_id != part.manifest_id) {
      co_return MakeExpiredError(part);
    }
    if (!HasSpans(*resolved->locations, part.locations->spans)) {
      runtime.Count<"data.relocated_reads">();
      part.locations = std::move(resolved->locations);
      co_return Status();
    }
    // A version that is current now was also current when its object was missing.
    resolved = co_await ResolveAgain(runtime, resolve, part, std::nullopt, deadline);
  }
  if (resolved.ok() && resolved->info.version == part.version) {
    runtime.Count<"data.missing_objects">();
    co_return MakeError(StatusCode::kCorrupt, "an object of the current {} is missing: {}",
                        DescribePart(part), absence.message());
  }
  if (resolved.ok() || resolved.code() == StatusCode::kNotFound) {
    co_return MakeExpiredError(part);
  }
  co_return resolved.status();
}

}  // namespace

Result<uint64_t> FindFileSize(const PartVersion& part, const std::string& path) {
  DEED_ASSIGN_OR_RETURN(const pb::File* file, FindFile(part, path));
  return file->extents().empty() ? 0 : GetEndOffset(*file->extents().rbegin());
}

Result<FileRange> ClampRange(const PartVersion& part, FileRange range) {
  DEED_ASSIGN_OR_RETURN(const uint64_t file_size, FindFileSize(part, range.path));
  range.offset = std::min(range.offset, file_size);
  range.length = std::min(range.length, file_size - range.offset);
  return range;
}

Result<std::vector<uint64_t>> MeasureRanges(const PartVersion& part,
                                            std::vector<FileRange>& ranges) {
  std::vector<uint64_t> sizes;
  uint64_t total_size = 0;
  for (FileRange& range : ranges) {
    DEED_ASSIGN_OR_RETURN(range, ClampRange(part, std::move(range)));
    sizes.push_back(range.length);
    total_size += range.length;
    if (total_size > kMaxReadBytes) {
      return MakeError(StatusCode::kTooLarge,
                       "the ranges exceed the limit of {} bytes per read; use ReadStream",
                       kMaxReadBytes);
    }
  }
  return sizes;
}

Task<Result<std::vector<std::string>>> ReadFileRanges(ExtentReader& reader, PartResolver resolve,
                                                      PartVersion part,
                                                      std::vector<FileRange> ranges,
                                                      TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> sizes, MeasureRanges(part, ranges));
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const ReadBuffers buffers,
                             co_await reader.AllocateBuffers(sizes, deadline));
    DEED_CO_ASSIGN_OR_RETURN(std::vector<ExtentRead> reads,
                             PlanReads(part, ranges, *buffers.outputs));
    const Status status = co_await reader.ReadRanges(std::move(reads), buffers, deadline);
    if (status.ok()) {
      co_return std::move(*buffers.outputs);
    }
    if (status.code() != StatusCode::kMissingObject) {
      co_return reader.ReportDamage(status);
    }
    DEED_CO_RETURN_IF_ERROR(reader.ReportDamage(
        co_await RefreshLocations(reader.runtime(), resolve, part, status, deadline)));
  }
}

}  // namespace deed
