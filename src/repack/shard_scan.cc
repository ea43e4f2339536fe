#include "repack/shard_scan.h"

#include <algorithm>
#include <ranges>

#include "base/name_hash.h"
#include "catalog/internal_parts.h"
#include "catalog/manifest.h"
#include "data/extent_reader.h"

namespace deed {
namespace {

// No sum of results equals another one, except by chance. A CRC would be linear.
uint64_t HashOffset(uint64_t offset) {
  for (int round = 0; round < 3; ++round) {
    offset = ((offset ^ (offset >> 32)) + 1) * 0x9e3779b97f4a7c15;
  }
  return offset ^ (offset >> 32);
}

}  // namespace

uint64_t GetRunBytes(const PartTable& table) {
  uint64_t size_bytes = 0;
  for (const CatalogTier& tier : table.runs().tiers()) {
    size_bytes += tier.size_bytes;
  }
  return size_bytes;
}

Task<Status> ScanLedParts(CatalogReader& reader, const ShardLeader& shard,
                          CatalogReader::BatchVisitor visit) {
  std::string last_name;
  const auto visit_batch = [&](std::vector<PartPointer> parts) {
    last_name = parts.back()->name();
    std::erase_if(parts, [](const PartPointer& part) { return IsControlName(part->name()); });
    return visit(std::move(parts));
  };
  // A missing run was compacted during the scan, unless the current table needs it too.
  for (std::string previous_error;;) {
    const Status status =
        co_await reader.ScanParts(shard.state().part_table(), {.includes_internal = true},
                                  visit_batch, kNoDeadline, last_name);
    if (status.code() != StatusCode::kMissingObject ||
        std::exchange(previous_error, status.message()) == status.message()) {
      co_return status;
    }
  }
}

std::vector<UsedRange> ListUsedRanges(const SerializedPart& part) {
  const auto is_shared_object = [](const SpanFields& span) {
    return span.object_size > 0 && MayHoldSeveralExtents(span.object_id);
  };
  const auto spans = part.GetSpans();
  std::vector<UsedRange> ranges;
  if (std::ranges::none_of(spans, is_shared_object)) {
    return ranges;
  }
  const Result<pb::FileList> files = DecodeFiles(part.DecodeContent());
  for (const pb::File& file : (files.ok() ? *files : pb::FileList::default_instance()).files()) {
    for (const pb::Extent& extent : file.extents()) {
      const SpanFields& span = spans[extent.span_index()];
      if (!is_shared_object(span)) {
        continue;
      }
      const uint64_t offset = span.offset + extent.offset();
      if (ranges.empty() || ranges.back().end_offset != offset ||
          ranges.back().object_id != span.object_id) {
        ranges.push_back({std::string(span.object_id), span.object_size, offset});
      }
      ranges.back().end_offset = offset + GetStoredSize(extent.size());
    }
  }
  return ranges;
}

void CoverageMap::AddRange(const UsedRange& range) {
  if (const uint32_t hash = HashName(range.object_id); hash < first_hash_ || hash >= end_hash_) {
    return;
  }
  if (mode_ == Mode::kRangesOfKnownObjects && !objects_.contains(range.object_id)) {
    return;
  }
  Coverage& coverage = objects_[range.object_id];
  coverage.object_size = range.object_size;
  coverage.checksum += HashOffset(range.end_offset) - HashOffset(range.offset);
  if (mode_ != Mode::kChecksums) {
    MergeRange(range, coverage);
  } else if (coverage.IsFilled()) {
    objects_.erase(range.object_id);
  }
  ReduceMemory();
}

bool CoverageMap::StartNextScan() {
  if (mode_ != Mode::kChecksums) {
    return false;
  }
  mode_ = Mode::kRangesOfKnownObjects;
  return !objects_.empty();
}

void CoverageMap::MergeRange(const UsedRange& range, Coverage& coverage) {
  auto& ranges = coverage.ranges;
  using Range = std::pair<uint64_t, uint64_t>;
  Range merged(range.offset, range.end_offset);
  const auto first = std::ranges::lower_bound(ranges, merged.first, {}, &Range::second);
  const auto end = std::ranges::upper_bound(ranges, merged.second, {}, &Range::first);
  if (first != end) {
    merged = {std::min(merged.first, first->first),
              std::max(merged.second, std::prev(end)->second)};
  }
  range_count_ += 1 - (end - first);
  ranges.insert(ranges.erase(first, end), merged);
}

void CoverageMap::ReduceMemory() {
  if (mode_ == Mode::kAllRanges && range_count_ > max_range_count_) {
    mode_ = Mode::kChecksums;
    range_count_ = 0;
    absl::erase_if(objects_, [](const auto& entry) { return entry.second.IsFilled(); });
    for (Coverage& coverage : std::views::values(objects_)) {
      coverage.ranges.clear();
    }
  }
  while (std::max(range_count_, objects_.size()) > max_range_count_ && objects_.size() > 1 &&
         end_hash_ > first_hash_ + 1) {
    end_hash_ -= (end_hash_ - first_hash_) / 2;
    absl::erase_if(objects_, [this](const auto& entry) {
      const bool is_excluded = HashName(entry.first) >= end_hash_;
      range_count_ -= is_excluded ? entry.second.ranges.size() : 0;
      return is_excluded;
    });
  }
}

// The terms of the checksum cancel exactly if the ranges tile the object, in any order.
bool CoverageMap::Coverage::IsFilled() const {
  return checksum == HashOffset(object_size) - HashOffset(0);
}

bool CoverageMap::Coverage::IsSparse(double min_fraction) const {
  uint64_t used_bytes = 0;
  for (const auto& [offset, end_offset] : ranges) {
    used_bytes += end_offset - offset;
  }
  return static_cast<double>(used_bytes) < min_fraction * static_cast<double>(object_size);
}

bool CoverageMap::IsSparse(std::string_view object_id, double min_fraction) const {
  const auto entry = objects_.find(ToAbslView(object_id));
  return entry != objects_.end() && entry->second.IsSparse(min_fraction);
}

bool CoverageMap::HasSparseObject(double min_fraction) const {
  return std::ranges::any_of(
      objects_, [min_fraction](const auto& entry) { return entry.second.IsSparse(min_fraction); });
}

}  // namespace deed
