#include "repack/location_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "replica/part_scan.h"

namespace deed {
namespace {

// A step takes well under a millisecond, and commits run between steps.
constexpr size_t kPartsPerStep = 500;
constexpr Duration kStepInterval = 1ms;

// Identifies a part within its shard. The version of a staged part does not.
uint64_t GetPartKey(const SerializedPart& part) {
  return IsInternalName(part.name()) ? ~(std::hash<std::string_view>()(part.name()) >> 1)
                                     : part.version().index();
}

}  // namespace

LocationTable::LocationTable(Runtime& runtime, LogSession& session, ChangeHandler on_change)
    : runtime_(runtime), session_(session), on_change_(std::move(on_change)) {
  session_.SetChangeObserver(std::bind_front(&LocationTable::ApplyChange, this));
}

LocationTable::~LocationTable() { session_.SetChangeObserver(nullptr); }

Task<> LocationTable::SynchronizeNamespaces() {
  for (auto entry = namespaces_.begin(); entry != namespaces_.end();) {
    const ShardLeader& shard = *entry->second;
    if (shard.is_released()) {
      co_await VisitParts(shard, [&](const PartPointer& part) { RemovePart(shard, part); });
      entry = namespaces_.erase(entry);
    } else {
      ++entry;
    }
  }
  const auto served = std::views::values(session_.shards());
  for (const ShardLeaderPointer& shard : std::vector(served.begin(), served.end())) {
    // Adding and removing are idempotent, so changes may interleave with the scan.
    if (!shard->is_partial() && namespaces_.emplace(shard->namespace_name(), shard).second) {
      co_await VisitParts(*shard, [&](const PartPointer& part) {
        AddPart(*shard, part, SpanChange::Cause::kAdoption);
      });
    }
  }
}

bool LocationTable::IsSynchronized(uint64_t erasure_request_number) const {
  return std::ranges::all_of(std::views::values(session_.shards()),
                             [&](const ShardLeaderPointer& shard) {
                               return (Contains(*shard) || HasOnlyLiveParts(*shard)) &&
                                      !shard->state().part_table().has_drops() &&
                                      shard->views().IsErased(erasure_request_number);
                             });
}

bool LocationTable::AreRetainedPartsErased(uint64_t erasure_request_number) const {
  return std::ranges::all_of(std::views::values(namespaces_), [&](const ShardLeaderPointer& shard) {
    return shard->views().IsErased(erasure_request_number);
  });
}

bool LocationTable::Contains(const ShardLeader& shard) const {
  const auto entry = namespaces_.find(shard.namespace_name());
  return entry != namespaces_.end() && entry->second.get() == &shard;
}

void LocationTable::FindReferences(std::string_view object_id,
                                   std::vector<PartReference>& references) const {
  if (const auto object = references_.find(ToAbslView(object_id)); object != references_.end()) {
    for (const auto& [key, part] : object->second) {
      const ShardLeader& shard = *namespaces_.find(key.second)->second;
      if (shard.state().part_table().FindDropPosition(*part) == 0) {
        references.push_back({std::string(key.second), part, shard.MayBeInSnapshot(*part)});
      }
    }
  }
}

void LocationTable::ApplyChange(const ShardLeader& shard, const Change& change) {
  if (!Contains(shard)) {
    return;
  }
  for (const PartPointer& part : change.removed) {
    const bool is_purge =
        change.header.is_purge() || (change.added.empty() && IsRetainedName(part->name()));
    RemovePart(shard, part, is_purge ? SpanChange::Cause::kPurge : SpanChange::Cause::kRecord);
  }
  for (size_t index = 0; index < change.added.size(); ++index) {
    AddPart(shard, change.added[index], SpanChange::Cause::kRecord,
            HasOnlyNewObjects(change, index));
  }
}

void LocationTable::ReportChange(const SerializedPart& part, SpanChange change) {
  if (change.span.write_time_ms == 0) {
    change.span.write_time_ms = part.GetFields().commit_time_ms;
  }
  on_change_(change);
}

void LocationTable::AddPart(const ShardLeader& shard, const PartPointer& part,
                            SpanChange::Cause cause, bool has_new_objects) {
  if (IsControlName(part->name())) {
    return;  // Its spans are catalog runs.
  }
  const ObjectId last_segment = ObjectId::ForSegment(session_.log(), shard.appended_position() - 1);
  for (const SpanFields& span : part->GetSpans()) {
    // A part uses all of a chunk, but a derived part may use only some files of a packed blob.
    if (MayHoldSeveralExtents(span.object_id)) {
      references_[ToAbslView(span.object_id)].try_emplace(
          {GetPartKey(*part), shard.namespace_name()}, part);
      const bool is_payload =
          cause == SpanChange::Cause::kRecord && span.object_id == last_segment.encoded();
      ReportChange(*part, {span, is_payload ? SpanChange::Cause::kPayload : cause, has_new_objects,
                           cause == SpanChange::Cause::kRecord && !is_payload && !has_new_objects});
    }
  }
}

void LocationTable::RemovePart(const ShardLeader& shard, const PartPointer& part,
                               SpanChange::Cause cause) {
  for (const SpanFields& span : part->GetSpans()) {
    const auto object = references_.find(ToAbslView(span.object_id));
    if (object != references_.end() &&
        object->second.erase({GetPartKey(*part), shard.namespace_name()}) > 0) {
      if (object->second.empty()) {
        references_.erase(object);
      }
      ReportChange(*part, {span, cause});
    }
  }
}

Task<> LocationTable::VisitParts(const ShardLeader& shard,
                                 std::function<void(const PartPointer&)> visit) {
  return ScanResidentParts(runtime_, shard.state(), kPartsPerStep, kStepInterval, std::move(visit));
}

}  // namespace deed
