#include "log/reference_deltas.h"

#include <algorithm>

#include "log/segment.h"

namespace deed {
namespace {

void Accumulate(pb::ReferenceDelta& sum, int64_t count, int64_t referenced_bytes, bool has_add,
                uint64_t object_size) {
  sum.set_count(sum.count() + count);
  sum.set_referenced_bytes(sum.referenced_bytes() + referenced_bytes);
  sum.set_has_add(sum.has_add() || has_add);
  sum.set_object_size(std::max(sum.object_size(), object_size));
}

}  // namespace

void ReferenceDeltas::Add(const pb::ReferenceDelta& delta) {
  Accumulate(GetEntry(delta.object_id()), delta.count(), delta.referenced_bytes(), delta.has_add(),
             delta.object_size());
}

void ReferenceDeltas::AddAll(const ReferenceDeltaList& deltas) {
  for (const pb::ReferenceDelta& delta : deltas) {
    Add(delta);
  }
}

void ReferenceDeltas::Add(const ObjectId& object, int64_t count, uint64_t object_size) {
  Accumulate(GetEntry(object.encoded()), count, 0, count > 0, object_size);
}

void ReferenceDeltas::AddSpan(const pb::Span& span, int64_t count) {
  Accumulate(GetEntry(span.object_id()), count, count * static_cast<int64_t>(span.size()),
             count > 0, span.object_size());
}

void ReferenceDeltas::AddContent(const pb::Content& content, int64_t count) {
  for (const pb::Span& span : content.spans()) {
    AddSpan(span, count);
  }
}

void ReferenceDeltas::AddChange(const pb::Change& change) {
  for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
    AddSpan(run.span(), -1);
  }
  for (const pb::ReceiptRun& run : change.receipt_edit().added_runs()) {
    AddSpan(run.span(), 1);
  }
  for (const pb::CatalogRun& run : change.catalog_edit().removed_runs()) {
    for (const pb::Span& copy : run.copies()) {
      AddSpan(copy, -1);
    }
  }
  for (const pb::CatalogRun& run : change.catalog_edit().added_runs()) {
    for (const pb::Span& copy : run.copies()) {
      AddSpan(copy, 1);
    }
  }
  for (const pb::Part& part : change.removed()) {
    AddContent(part.content(), -1);
  }
  for (const pb::Part& part : change.added()) {
    AddContent(part.content(), 1);
  }
}

void ReferenceDeltas::AddSegment(const pb::Segment& segment) {
  for (const pb::Change& change : segment.changes()) {
    AddChange(change);
  }
  AddAll(segment.hold_deltas());
  Accumulate(GetEntry(GetSegmentId(segment.slot()).encoded()), 0, 0, true, segment.payload_size());
}

ReferenceDeltaList ReferenceDeltas::TakeFirst(size_t count) {
  ReferenceDeltaList deltas;
  auto entry = entries_.begin();
  for (; count > 0 && entry != entries_.end(); --count, ++entry) {
    deltas.Add(std::move(entry->second));
  }
  entries_.erase(entries_.begin(), entry);
  return deltas;
}

pb::ReferenceDelta& ReferenceDeltas::GetEntry(const std::string& object_id) {
  const auto [entry, is_new] = entries_.try_emplace(object_id);
  if (is_new) {
    entry->second.set_object_id(object_id);
  }
  return entry->second;
}

}  // namespace deed
