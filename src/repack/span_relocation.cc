#include "repack/span_relocation.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/file_list.h"
#include "catalog/manifest.h"

namespace deed {
namespace {

SpanKey GetSpanKey(const pb::Span& span) { return {span.object_id(), span.offset(), span.size()}; }

void AddUsage(const PartReference& reference, UsageMap& usages) {
  const pb::Part part = reference.part->Decode();
  const pb::Content& content = part.content();
  // By span index; null for the spans of other objects.
  std::vector<std::pair<ObjectUsage*, SpanUsage*>> span_usages(content.spans_size());
  for (int index = 0; index < content.spans_size(); ++index) {
    const pb::Span& span = content.spans(index);
    if (const auto entry = usages.find(span.object_id()); entry != usages.end()) {
      ObjectUsage& usage = entry->second;
      ++usage.reference_count;
      usage.referenced_bytes += static_cast<int64_t>(span.size());
      usage.object_size = span.object_size();
      usage.oldest_commit_time_ms = std::min(usage.oldest_commit_time_ms, part.commit_time_ms());
      SpanUsage& used = usage.spans[GetSpanKey(span)];
      used.namespace_name = std::max(used.namespace_name, reference.namespace_name);
      used.is_shared = used.is_shared || span.is_shared() || reference.may_be_in_snapshot;
      span_usages[index] = {&usage, &used};
    }
  }
  const Result<pb::FileList> files = DecodeFiles(content);
  if (!files.ok()) {
    return;
  }
  for (const pb::File& file : files->files()) {
    for (const pb::Extent& extent : file.extents()) {
      const auto [object, span] = span_usages[extent.span_index()];
      if (span == nullptr || span->extents.contains(extent.offset())) {
        continue;
      }
      if (Result<LocatedExtent> located = LocateExtent(extent, content.spans()); located.ok()) {
        span->extents.emplace(extent.offset(), *std::move(located));
        object->used_bytes += GetStoredSize(extent.size());
      }
    }
  }
}

// Rewrites the offsets of the extents whose spans were copied in part. Removes from `span_moves`
// each move that lacks an extent. Returns nullopt for a corrupt manifest.
std::optional<std::string> RewriteOffsets(const pb::Content& content,
                                          std::vector<const SpanMove*>& span_moves) {
  Result<pb::FileList> files = DecodeFiles(content);
  if (!files.ok()) {
    return std::nullopt;
  }
  for (const pb::File& file : files->files()) {
    for (const pb::Extent& extent : file.extents()) {
      const SpanMove*& move = span_moves[extent.span_index()];
      if (move != nullptr && move->extent_offsets &&
          !move->extent_offsets->contains(extent.offset())) {
        move = nullptr;
      }
    }
  }
  for (pb::File& file : *files->mutable_files()) {
    for (pb::Extent& extent : *file.mutable_extents()) {
      const SpanMove* move = span_moves[extent.span_index()];
      if (move != nullptr && move->extent_offsets) {
        extent.set_offset(move->extent_offsets->at(extent.offset()));
      }
    }
  }
  return EncodeFileList(*files);
}

}  // namespace

UsageMap MeasureUsage(const std::vector<std::string>& object_ids,
                      const std::vector<PartReference>& references) {
  UsageMap usages;
  for (const std::string& object_id : object_ids) {
    usages.try_emplace(object_id);
  }
  absl::flat_hash_set<const SerializedPart*> measured_parts;
  for (const PartReference& reference : references) {
    if (measured_parts.insert(reference.part.get()).second) {
      AddUsage(reference, usages);
    }
  }
  return usages;
}

std::optional<pb::Content> RelocateContent(const pb::Content& content, const MoveMap& moves) {
  std::vector<const SpanMove*> span_moves;
  bool has_partial_move = false;
  for (const pb::Span& span : content.spans()) {
    const auto move = moves.find(GetSpanKey(span));
    span_moves.push_back(move == moves.end() ? nullptr : &move->second);
    has_partial_move |= move != moves.end() && move->second.extent_offsets.has_value();
  }
  std::optional<std::string> files =
      has_partial_move ? RewriteOffsets(content, span_moves) : content.files();
  if (!files || std::ranges::all_of(span_moves, std::logical_not())) {
    return std::nullopt;
  }
  pb::Content relocated;
  relocated.set_manifest_id(content.manifest_id());
  relocated.set_size(content.size());
  relocated.set_files(*std::move(files));
  for (int index = 0; index < content.spans_size(); ++index) {
    const SpanMove* move = span_moves[index];
    *relocated.add_spans() = move == nullptr ? content.spans(index) : move->destination;
  }
  return relocated;
}

}  // namespace deed
