#include "data/part_reader.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "data/cached_blocks.h"
#include "deed/limits.h"
#include "runtime/offload.h"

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
  if (const pb::File* file = FindFile(*part.locations, path)) {
    return file;
  }
  return MakeError(StatusCode::kNotFound, "{} has no file {}", DescribePart(part), QuoteText(path));
}

uint64_t GetEndOffset(const pb::Extent& extent) { return extent.file_offset() + extent.size(); }

uint64_t GetEndOffset(const pb::File& file) {
  return file.extents().empty() ? 0 : GetEndOffset(*file.extents().rbegin());
}

uint64_t GetClampedLength(const FileRange& range, uint64_t file_size) {
  return std::min(range.length, file_size - std::min(range.offset, file_size));
}

// Returns the first extent of `file` that ends after `offset`.
auto FindExtent(const pb::File& file, uint64_t offset) {
  return std::partition_point(
      file.extents().begin(), file.extents().end(),
      [&](const pb::Extent& extent) { return GetEndOffset(extent) <= offset; });
}

// Cuts `output`, which is for the bytes of `file` from `offset`, at the ends of its extents. Calls
// `visit(const pb::Extent&, uint64_t extent_offset, std::span<char>)` until that returns an error.
template <typename Visitor>
Status VisitExtents(const pb::File& file, uint64_t offset, std::span<char> output, Visitor visit) {
  while (!output.empty()) {
    const auto stored = FindExtent(file, offset);
    if (stored == file.extents().end() || stored->file_offset() > offset) {
      return MakeError(StatusCode::kCorrupt, "corrupt manifest: file {} has no extent at offset {}",
                       QuoteText(file.path()), offset);
    }
    const uint64_t length = std::min<uint64_t>(output.size(), GetEndOffset(*stored) - offset);
    DEED_RETURN_IF_ERROR(visit(*stored, offset - stored->file_offset(), output.first(length)));
    offset += length;
    output = output.subspan(length);
  }
  return {};
}

// A byte of the outputs of a call.
struct OutputPosition {
  size_t output_index = 0;
  uint64_t offset = 0;
};

// Consecutive bytes of the outputs, whose reads are planned together. The plan of one extent takes
// far more memory than its bytes may, so a call that has many extents takes several slices.
struct OutputSlice {
  OutputPosition begin = {};
  OutputPosition end = {};
  uint64_t extra_extent_count = 0;  // Those after the first of each range.
};

struct OutputLayout {
  // Appends the output for `size` bytes of `file` from `offset`.
  void AddOutput(const pb::File& file, uint64_t offset, uint64_t size) {
    const size_t index = sizes.size();
    sizes.push_back(size);
    if (size > 0) {
      auto first = FindExtent(file, offset);
      const auto last = FindExtent(file, offset + size - 1);
      while (first < last) {
        const auto count = std::min<uint64_t>(
            last - first, kMaxExtraExtentsPerSlice - slices.back().extra_extent_count);
        slices.back().extra_extent_count += count;
        first += static_cast<int>(count);
        if (first < last) {
          slices.back().end = {index, GetEndOffset(*first++) - offset};
          slices.push_back({.begin = slices.back().end});
        }
      }
    }
    slices.back().end = {index, size};
  }

  std::vector<uint64_t> sizes;  // The clamped length of each range.
  std::vector<OutputSlice> slices = {OutputSlice()};
};

Result<OutputLayout> MeasureRanges(const std::vector<VersionRanges>& parts) {
  OutputLayout layout;
  uint64_t total_size = 0;
  for (const auto& [part, ranges] : parts) {
    for (const FileRange& range : ranges) {
      DEED_ASSIGN_OR_RETURN(const pb::File* file, FindFile(part, range.path));
      const uint64_t size = GetClampedLength(range, GetEndOffset(*file));
      total_size += size;
      if (total_size > kMaxReadBytes) {
        return MakeError(StatusCode::kTooLarge,
                         "the ranges exceed the limit of {} bytes per read; split the read, or "
                         "use ReadStream",
                         kMaxReadBytes);
      }
      layout.AddOutput(*file, range.offset, size);
    }
  }
  return layout;
}

// A part whose outputs are not filled yet.
struct UnreadPart {
  size_t part_index = 0;
  size_t first_output_index = 0;
  Status absence = {};  // Of one of its objects, in the previous pass.
};

// One call of ReadPartRanges. It is shared with worker threads, which may outlive that call.
struct ReadState {
  Result<std::vector<ExtentRead>> PlanReads() const {
    std::vector<ExtentRead> reads;
    for (const UnreadPart& unread : unread_parts) {
      DEED_RETURN_IF_ERROR(AppendReads(unread, reads));
    }
    return reads;
  }

  // Returns the unread parts that have a range in one of `missing_objects`.
  Result<std::vector<UnreadPart>> FindAffectedParts(const MissingObjects& missing_objects) const {
    std::vector<UnreadPart> affected_parts;
    for (const UnreadPart& unread : unread_parts) {
      std::vector<ExtentRead> reads;
      DEED_RETURN_IF_ERROR(AppendReads(unread, reads));
      for (const ExtentRead& read : reads) {
        if (const auto missing = missing_objects.find(read.extent.object);
            missing != missing_objects.end()) {
          affected_parts.push_back({unread.part_index, unread.first_output_index, missing->second});
          break;
        }
      }
    }
    return affected_parts;
  }

  // Appends the reads of the bytes of `unread` that are in `slice`.
  Status AppendReads(const UnreadPart& unread, std::vector<ExtentRead>& reads) const {
    const VersionRanges& part = parts[unread.part_index];
    const auto append_read = [&](const pb::Extent& stored, uint64_t offset,
                                 std::span<char> output) -> Status {
      DEED_ASSIGN_OR_RETURN(LocatedExtent extent, LocateExtent(stored, part.part.locations->spans));
      reads.push_back({std::move(extent), offset, output});
      return {};
    };
    const size_t end_index =
        std::min(unread.first_output_index + part.ranges.size(), slice.end.output_index + 1);
    for (size_t index = std::max(unread.first_output_index, slice.begin.output_index);
         index < end_index; ++index) {
      const FileRange& range = part.ranges[index - unread.first_output_index];
      const std::span<char> output = (*outputs)[index];
      const uint64_t begin = index == slice.begin.output_index ? slice.begin.offset : 0;
      const uint64_t end = index == slice.end.output_index ? slice.end.offset : output.size();
      if (begin > end || end > output.size()) {
        return MakeError(StatusCode::kCorrupt, "corrupt manifest: file {} has unordered extents",
                         QuoteText(range.path));
      }
      DEED_ASSIGN_OR_RETURN(const pb::File* file, FindFile(part.part, range.path));
      DEED_RETURN_IF_ERROR(VisitExtents(*file, range.offset + begin,
                                        output.subspan(begin, end - begin), append_read));
    }
    return {};
  }

  // `next_slice` follows the previous one.
  void SelectSlice(const OutputSlice& next_slice) {
    slice = next_slice;
    unread_parts.clear();
    for (UnreadPart next = last_selected_part;
         next.part_index < parts.size() && next.first_output_index <= slice.end.output_index;
         next.first_output_index += parts[next.part_index++].ranges.size()) {
      unread_parts.push_back(next);
      last_selected_part = next;
    }
  }

  std::vector<VersionRanges> parts;
  OutputSlice slice = {};
  UnreadPart last_selected_part = {};
  std::vector<UnreadPart> unread_parts = {};  // Of `slice`.
  std::shared_ptr<std::vector<std::string>> outputs = {};
  bool is_large = false;
};

std::shared_ptr<ReadState> CreateReadState(std::vector<VersionRanges> parts) {
  auto state = std::make_shared<ReadState>(std::move(parts));
  size_t range_count = 0;
  for (const VersionRanges& part : state->parts) {
    range_count += part.ranges.size();
  }
  state->is_large = range_count > kMaxLoopRangeCount;
  return state;
}

Task<Result<Part>> ResolveAgain(Runtime& runtime, const PartResolver& resolve,
                                const PartVersion& part, bool needs_reference, TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - runtime.GetTime());
  if (timeout <= 0ms) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while locating {}", DescribePart(part));
  }
  co_return co_await resolve(
      {part.namespace_name, part.name, part.version, std::min(timeout, kDefaultTimeout)},
      needs_reference);
}

// Replaces the locations of `part`, one of whose objects is missing with the error `absence`.
Task<Status> RefreshLocations(Runtime& runtime, const PartResolver& resolve, PartVersion& part,
                              const Status& absence, TimePoint deadline) {
  // The history of a version can have older locations than the copy that a view retains.
  Result<Part> resolved =
      co_await ResolveAgain(runtime, resolve, part, /*needs_reference=*/true, deadline);
  const bool is_referenced = resolved.ok();
  if (resolved.code() == StatusCode::kNotFound) {
    resolved = co_await ResolveAgain(runtime, resolve, part, /*needs_reference=*/false, deadline);
  }
  if (!resolved.ok()) {
    co_return resolved.code() == StatusCode::kNotFound ? MakeExpiredError(part) : resolved.status();
  }
  // The versions of format versions 1 and 2 repeat in other pools and after a restore.
  if (resolved->info.manifest_id != part.manifest_id) {
    co_return MakeExpiredError(part);
  }
  if (!HasSpans(*resolved->locations, part.locations->spans)) {
    runtime.Count<"data.relocated_reads">();
    part.locations = std::move(resolved->locations);
    co_return Status();
  }
  if (!is_referenced) {
    co_return MakeExpiredError(part);
  }
  // A version that has a reference now also had it when its object was missing.
  runtime.Count<"data.missing_objects">();
  co_return MakeError(StatusCode::kCorrupt,
                      "an object of the current or retained {} is missing: {}", DescribePart(part),
                      absence.message());
}

// Each pass after the first reads only the parts that have moved.
Task<Status> FillSlice(ExtentReader& reader, const PartResolver& resolve,
                       const std::shared_ptr<ReadState>& state, const ReadBuffers& buffers,
                       TimePoint deadline) {
  Runtime& runtime = reader.runtime();
  const auto refresh_locations = [&](size_t index) {
    const UnreadPart& unread = state->unread_parts[index];
    return RefreshLocations(runtime, resolve, state->parts[unread.part_index].part, unread.absence,
                            deadline);
  };
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(
        std::vector<ExtentRead> reads,
        co_await RunOnWorkerIf(state->is_large, runtime, [state] { return state->PlanReads(); }));
    DEED_CO_ASSIGN_OR_RETURN(MissingObjects missing_objects,
                             co_await reader.ReadRanges(std::move(reads), buffers, deadline));
    if (missing_objects.empty()) {
      co_return Status();
    }
    auto find_parts = [state, objects = std::move(missing_objects)] {
      return state->FindAffectedParts(objects);
    };
    DEED_CO_ASSIGN_OR_RETURN(state->unread_parts, co_await RunOnWorkerIf(state->is_large, runtime,
                                                                         std::move(find_parts)));
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime, state->unread_parts.size(),
                                                   kMaxConcurrentResolveCount, refresh_locations));
  }
}

Task<Status> FillOutputs(ExtentReader& reader, const PartResolver& resolve,
                         const std::shared_ptr<ReadState>& state,
                         const std::vector<OutputSlice>& slices, const ReadBuffers& buffers,
                         TimePoint deadline) {
  for (const OutputSlice& slice : slices) {
    // Cached slices wait for nothing that has a deadline.
    if (&slice != &slices.front() && reader.runtime().GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout while reading over {} extents; split the read",
                          kMaxExtraExtentsPerSlice * (slices.size() - 1));
    }
    state->SelectSlice(slice);
    std::optional<Semaphore::Permit> permit;
    if (slice.extra_extent_count > kMaxLoopRangeCount) {
      state->is_large = true;
      DEED_CO_ASSIGN_OR_RETURN(Semaphore::Permit granted,
                               co_await reader.AdmitExtents(slice.extra_extent_count, deadline));
      permit.emplace(std::move(granted));
    }
    DEED_CO_RETURN_IF_ERROR(co_await FillSlice(reader, resolve, state, buffers, deadline));
  }
  co_return Status();
}

}  // namespace

Result<uint64_t> FindFileSize(const PartVersion& part, const std::string& path) {
  DEED_ASSIGN_OR_RETURN(const pb::File* file, FindFile(part, path));
  return GetEndOffset(*file);
}

Result<FileRange> ClampRange(const PartVersion& part, FileRange range) {
  DEED_ASSIGN_OR_RETURN(const uint64_t file_size, FindFileSize(part, range.path));
  range.length = GetClampedLength(range, file_size);
  range.offset = std::min(range.offset, file_size);
  return range;
}

Task<Result<std::vector<std::string>>> ReadPartRanges(ExtentReader& reader, PartResolver resolve,
                                                      std::vector<VersionRanges> parts,
                                                      TimePoint deadline, MemoryAdmission admit,
                                                      TransferQueue::Entry* entry) {
  std::shared_ptr<ReadState> state = CreateReadState(std::move(parts));
  DEED_CO_ASSIGN_OR_RETURN(OutputLayout layout,
                           co_await RunOnWorkerIf(state->is_large, reader.runtime(),
                                                  [state] { return MeasureRanges(state->parts); }));
  if (admit) {
    DEED_CO_RETURN_IF_ERROR(co_await admit(std::reduce(layout.sizes.begin(), layout.sizes.end())));
  }
  DEED_CO_ASSIGN_OR_RETURN(ReadBuffers buffers,
                           co_await reader.AllocateBuffers(std::move(layout.sizes), deadline));
  buffers.entry = entry;
  state->outputs = buffers.outputs;
  const Status status =
      co_await FillOutputs(reader, resolve, state, layout.slices, buffers, deadline);
  if (state->is_large) {
    DestroyOnWorker(reader.runtime(), std::move(state->parts));
  }
  DEED_CO_RETURN_IF_ERROR(reader.ReportDamage(status));
  co_return std::move(*buffers.outputs);
}

Task<Result<std::vector<std::string>>> ReadFileRanges(ExtentReader& reader, PartResolver resolve,
                                                      PartVersion part,
                                                      std::vector<FileRange> ranges,
                                                      TimePoint deadline, MemoryAdmission admit,
                                                      TransferQueue::Entry* entry) {
  std::vector<VersionRanges> parts;
  parts.push_back({std::move(part), std::move(ranges)});
  return ReadPartRanges(reader, std::move(resolve), std::move(parts), deadline, std::move(admit),
                        entry);
}

std::optional<std::vector<std::string>> CopyCachedRanges(BlockCache& cache,
                                                         const PartLocations& locations,
                                                         std::span<const FileRange> ranges,
                                                         uint64_t& remaining_bytes, TimePoint now) {
  const auto copy_extent = [&](const pb::Extent& extent, uint64_t offset, std::span<char> output) {
    const BlockRange range{CopyBytes<32>(extent.hash()), extent.size(), offset, output.size()};
    return CopyCachedRange(cache, range, output, now) ? Status()
                                                      : Status(StatusCode::kNotFound, "cache miss");
  };
  std::vector<std::string> outputs;
  outputs.reserve(ranges.size());
  for (const FileRange& range : ranges) {
    const pb::File* file = FindFile(locations, range.path);
    if (file == nullptr) {
      return std::nullopt;
    }
    const uint64_t length = GetClampedLength(range, GetEndOffset(*file));
    if (length > remaining_bytes) {
      return std::nullopt;
    }
    remaining_bytes -= length;
    outputs.push_back(AllocateUninitialized(length));
    if (!VisitExtents(*file, range.offset, outputs.back(), copy_extent).ok()) {
      return std::nullopt;
    }
  }
  return outputs;
}

}  // namespace deed
