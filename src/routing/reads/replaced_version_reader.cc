#include "routing/reads/replaced_version_reader.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/version.h"

namespace deed {
namespace {

// A read with the caller's deadline then fails first, with an error that names the cause.
constexpr Duration kErrorMargin = 1ms;

}  // namespace

Task<Result<PartPointer>> ReplacedVersionReader::ReadVersion(const pb::Request& request,
                                                             const pb::Slot& slot,
                                                             TimePoint deadline) {
  const SegmentKey segment(request.namespace_name(), slot.log_id(), slot.sequence());
  const VersionKey version(request.resolve().name(), request.resolve().version());
  const auto [entry, is_idle] = next_batches_.try_emplace(segment);
  std::optional<Batch>& next = entry->second;
  Batch& batch = next ? *next : next.emplace(Batch{{}, deadline, {}});
  batch.versions.insert(version);
  batch.deadline = std::max(batch.deadline, deadline);
  const Future<Result<PartMap>> result = batch.result;
  if (is_idle) {
    reads_.Spawn(ReadBatches(segment));
  }
  if (!co_await result.Wait(deadline == kNoDeadline ? deadline : deadline + kErrorMargin)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while reading version {} of part {}",
                        QuoteText(version.second), QuoteText(version.first));
  }
  const Result<PartMap>& parts = result.Get();
  if (parts.code() == StatusCode::kExpired) {
    co_return MakeError(StatusCode::kExpired, "version {} of part {} was replaced and collected",
                        QuoteText(version.second), QuoteText(version.first));
  }
  DEED_CO_RETURN_IF_ERROR(parts.status());
  runtime_.Count<"node.replaced_versions_read">();
  const auto part = parts->find(version);
  co_return part == parts->end() ? PartPointer() : part->second;
}

Task<> ReplacedVersionReader::ReadBatches(SegmentKey segment) {
  while (std::optional<Batch> batch = std::exchange(next_batches_.at(segment), std::nullopt)) {
    batch->result.Set(co_await ReadParts(segment, std::move(batch->versions), batch->deadline));
  }
  next_batches_.erase(segment);
}

Task<Result<ReplacedVersionReader::PartMap>> ReplacedVersionReader::ReadParts(
    SegmentKey segment, std::set<VersionKey> versions, TimePoint deadline) {
  const auto select = [versions = std::move(versions)](const pb::Change& change,
                                                       const pb::Part& part) {
    const auto next = versions.lower_bound({part.name(), ""});
    return !change.is_move() && next != versions.end() && next->first == part.name() &&
                   versions.contains({part.name(), FormatVersion(part.version())})
               ? SerializePart(part)
               : nullptr;
  };
  const auto& [shard_name, log_id, sequence] = segment;
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<PartPointer> selected,
      co_await reader_.ReadRemovedParts(shard_name, {log_id}, sequence, select, deadline));
  PartMap parts;
  for (const PartPointer& part : selected) {
    parts.try_emplace(VersionKey(part->name(), FormatVersion(part->version())), part);
  }
  co_return parts;
}

}  // namespace deed
