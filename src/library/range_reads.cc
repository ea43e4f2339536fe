// The reads of deed::Node that return whole ranges.
#include <array>
#include <iterator>
#include <utility>

#include "library/embedded_node.h"

namespace deed {
namespace {

// Groups `contents` into consecutive lists with `range_counts` entries.
PartContents GroupContents(std::vector<std::string> contents,
                           const std::vector<size_t>& range_counts) {
  PartContents groups;
  groups.reserve(range_counts.size());
  auto next = std::make_move_iterator(contents.begin());
  for (const size_t count : range_counts) {
    const auto first = std::exchange(next, next + static_cast<ptrdiff_t>(count));
    groups.emplace_back(first, next);
  }
  return groups;
}

}  // namespace

void EmbeddedNode::ReadAsync(const Part& part, std::vector<FileRange> ranges,
                             std::chrono::milliseconds timeout,
                             Callback<std::vector<std::string>> callback) {
  calls_->StartCall(std::move(callback), [this, version = PartVersion::Of(part),
                                          ranges = std::move(ranges),
                                          deadline = GetDeadlineAfter(timeout)]() mutable {
    std::string namespace_name = version.namespace_name;
    return monitor().MeasureRead("Read", std::move(namespace_name),
                                 service().Read(std::move(version), std::move(ranges), deadline),
                                 CountContentBytes);
  });
}

Result<std::vector<std::string>> EmbeddedNode::Read(const Part& part, std::vector<FileRange> ranges,
                                                    std::chrono::milliseconds timeout) {
  std::array parts = {PartRanges{&part, std::move(ranges)}};
  if (std::optional<PartContents> contents = CopyCachedParts(parts)) {
    return std::move(contents->front());
  }
  return CallBlocking<std::vector<std::string>>(this, &Node::ReadAsync, part,
                                                std::move(parts.front().ranges), timeout);
}

void EmbeddedNode::ReadPartsAsync(const std::vector<PartRanges>& parts,
                                  std::chrono::milliseconds timeout,
                                  Callback<PartContents> callback) {
  Status status;
  std::vector<VersionRanges> versions;
  std::vector<size_t> range_counts;
  versions.reserve(parts.size());
  for (const auto& [part, ranges] : parts) {
    if (part == nullptr) {
      status = MakeError(StatusCode::kInvalidArgument, "parts[{}].part is null", versions.size());
      break;
    }
    versions.push_back({PartVersion::Of(*part), ranges});
    range_counts.push_back(ranges.size());
  }
  calls_->StartCall(
      std::move(callback),
      [this, status, versions = std::move(versions), range_counts = std::move(range_counts),
       deadline = GetDeadlineAfter(timeout)]() mutable -> Task<Result<PartContents>> {
        DEED_CO_RETURN_IF_ERROR(status);
        MemoryReservation memory(service().account());
        std::string namespace_name = versions.empty() ? "" : versions.front().part.namespace_name;
        DEED_CO_ASSIGN_OR_RETURN(
            std::vector<std::string> contents,
            co_await monitor().MeasureRead(
                "ReadParts", std::move(namespace_name),
                service().ReadParts(std::move(versions), memory, deadline), CountContentBytes));
        co_return GroupContents(std::move(contents), range_counts);
      });
}

Result<PartContents> EmbeddedNode::ReadParts(const std::vector<PartRanges>& parts,
                                             std::chrono::milliseconds timeout) {
  if (std::optional<PartContents> contents = CopyCachedParts(parts)) {
    return *std::move(contents);
  }
  return CallBlocking<PartContents>(this, &Node::ReadPartsAsync, parts, timeout);
}

std::optional<PartContents> EmbeddedNode::CopyCachedParts(std::span<const PartRanges> parts) {
  return is_node_thread || IsInherited() ? std::nullopt : service().CopyCachedParts(parts);
}

}  // namespace deed
