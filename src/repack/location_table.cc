#include "repack/location_table.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "catalog/internal_parts.h"
#include "format/zonal_keys.h"
#include "repack/shard_scan.h"
#include "replica/part_scan.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A step takes well under a millisecond, and commits run between steps.
constexpr size_t kPartsPerStep = 500;
constexpr Duration kStepInterval = 1ms;
constexpr size_t kConcurrentAdoptionCount = 8;
// The memory of a part is about this multiple of its share of a run.
constexpr uint64_t kRunExpansionFactor = 2;
constexpr size_t kReferenceOverheadBytes = 128;

// Identifies a part within its shard. The version of a staged part does not.
uint64_t GetPartKey(const SerializedPart& part) {
  return IsInternalName(part.name()) ? ~(std::hash<std::string_view>()(part.name()) >> 1)
                                     : part.version().index();
}

size_t GetReferenceBytes(const SerializedPart& part) {
  return part.bytes().size() + kReferenceOverheadBytes;
}

bool HasRecentZonalLog(const NamespaceState& state) {
  return std::ranges::any_of(
      state.lineage().message().log_starts(),
      [](const pb::ShardPosition& start) { return GetZonalSetNumber({start.log_id()}) != 0; });
}

}  // namespace

bool IsZonalSegment(std::string_view object_id) {
  const std::optional<ObjectId> id = ObjectId::Decode(object_id);
  return id && id->kind() == ObjectId::Kind::kSegment && GetZonalSetNumber(id->GetLog()) != 0;
}

LocationTable::LocationTable(Runtime& runtime, LogSession& session, CatalogReader& reader,
                             size_t limit_bytes, ChangeHandler on_change)
    : runtime_(runtime),
      session_(session),
      reader_(reader),
      limit_bytes_(limit_bytes),
      on_change_(std::move(on_change)) {}

Task<> LocationTable::SynchronizeNamespaces() {
  co_await RemoveNamespaces();
  std::vector<ShardLeaderPointer> shards;
  for (const ShardLeaderPointer& shard : std::views::values(session_.shards())) {
    if (!namespaces_.contains(shard->namespace_name())) {
      shards.push_back(shard);
    }
  }
  const auto add = [&](size_t index) {
    const ShardLeaderPointer& shard = shards[index];
    return AddNamespace(namespaces_[shard->namespace_name()] = {shard});
  };
  std::ignore = co_await RunInParallel(runtime_, shards.size(), kConcurrentAdoptionCount, add);
}

// Adding and removing are idempotent, so changes may interleave with the scans.
Task<Status> LocationTable::AddNamespace(Namespace& entry) {
  const ShardLeader& shard = *entry.shard;
  const auto add_part = [&](const PartPointer& part) {
    AddPart(entry, part, SpanChange::Cause::kAdoption);
  };
  co_await ScanResidentParts(runtime_, shard.state(), kPartsPerStep, kStepInterval, add_part);
  const uint64_t run_bytes = GetRunBytes(shard.state().part_table());
  if (run_bytes == 0) {
    co_return Status();
  }
  absl::flat_hash_set<uint64_t>& removed_keys = entry.removed_keys.emplace();
  const auto add_parts = [&](std::vector<PartPointer> parts) -> Task<Status> {
    for (const PartPointer& part : parts) {
      if (!removed_keys.contains(GetPartKey(*part))) {
        add_part(part);
      }
    }
    co_return Status();
  };
  if (size_bytes_ + kRunExpansionFactor * run_bytes > limit_bytes_ ||
      !(co_await ScanLedParts(reader_, shard, add_parts)).ok()) {
    entry.untracked.may_exist = true;
    if (HasRecentZonalLog(shard.state())) {
      entry.untracked.first_zonal_time = shard.adoption_time();
    }
  }
  entry.removed_keys.reset();
  co_return Status();
}

Task<> LocationTable::RemoveNamespaces() {
  bool has_stored_parts = false;
  for (Namespace& entry : std::views::values(namespaces_)) {
    if (entry.shard->is_released()) {
      entry.is_outdated = true;
      co_await ScanResidentParts(
          runtime_, entry.shard->state(), kPartsPerStep, kStepInterval,
          [&](const PartPointer& part) { RemovePart(entry, part, /*leaves_garbage=*/false); });
    }
    has_stored_parts = has_stored_parts || (entry.is_outdated && entry.reference_count > 0);
  }
  if (has_stored_parts) {
    co_await VisitObjects([this](const std::string& object_id, const TrackedObject& /*object*/) {
      EraseReferences(object_id, [](const Namespace& entry) { return entry.is_outdated; });
    });
  }
  std::erase_if(namespaces_, [](const auto& entry) {
    return entry.second.is_outdated && entry.second.reference_count == 0;
  });
}

LocationTable::Namespace* LocationTable::FindNamespace(const ShardLeader& shard) {
  const auto entry = namespaces_.find(shard.namespace_name());
  return entry != namespaces_.end() && entry->second.shard.get() == &shard &&
                 !entry->second.is_outdated
             ? &entry->second
             : nullptr;
}

LocationTable::UntrackedParts* LocationTable::FindUntrackedParts(const ShardLeader& shard) {
  Namespace* entry = FindNamespace(shard);
  return entry == nullptr || entry->removed_keys ? nullptr : &entry->untracked;
}

bool LocationTable::AreRetainedPartsErased(uint64_t erasure_request_number) const {
  return std::ranges::all_of(std::views::values(namespaces_), [&](const Namespace& entry) {
    return entry.shard->views().IsErased(erasure_request_number);
  });
}

Task<std::vector<std::string>> LocationTable::ListObjects(
    std::span<const ShardLeaderPointer> shards) {
  std::set<std::string_view> names;
  for (const ShardLeaderPointer& shard : shards) {
    names.insert(shard->namespace_name());
  }
  std::set<std::string> object_ids;
  co_await VisitObjects([&](const std::string& object_id, const TrackedObject& object) {
    if (std::ranges::any_of(object.parts,
                            [&](const auto& user) { return names.contains(user.first.second); })) {
      object_ids.insert(object_id);
    }
  });
  co_return std::vector(object_ids.begin(), object_ids.end());
}

void LocationTable::FindReferences(std::string_view object_id,
                                   std::vector<PartReference>& references) const {
  if (const auto object = objects_.find(ToAbslView(object_id)); object != objects_.end()) {
    for (const auto& [key, part] : object->second.parts) {
      const ShardLeader& shard = *namespaces_.find(key.second)->second.shard;
      if (shard.state().part_table().FindDropPosition(*part) == 0) {
        references.push_back({std::string(key.second), part, shard.MayBeInSnapshot(*part)});
      }
    }
  }
}

void LocationTable::ApplyChange(const ShardLeader& shard, const Change& change) {
  Namespace* entry = FindNamespace(shard);
  if (entry == nullptr) {
    return;
  }
  for (const PartPointer& part : change.removed) {
    RemovePart(*entry, part, !change.header.is_relocation() || change.added.empty());
    if (entry->removed_keys) {
      entry->removed_keys->insert(GetPartKey(*part));
    }
  }
  for (const PartPointer& part : change.added) {
    AddPart(*entry, part, SpanChange::Cause::kRecord, change.header.is_relocation());
  }
  const pb::CatalogEdit& edit = change.header.catalog_edit();
  entry->is_outdated = !edit.last_name().empty() && !edit.evicts_parts();
}

void LocationTable::ReportChange(const SerializedPart& part, SpanChange change) {
  if (change.span.write_time_ms == 0) {
    change.span.write_time_ms = part.GetFields().commit_time_ms;
  }
  on_change_(change);
}

void LocationTable::AddPart(Namespace& entry, const PartPointer& part, SpanChange::Cause cause,
                            bool is_relocation) {
  if (IsControlName(part->name())) {  // Its spans are catalog runs.
    return;
  }
  const ShardLeader& shard = *entry.shard;
  const ObjectId last_segment = ObjectId::ForSegment(session_.log(), shard.appended_position() - 1);
  for (const SpanFields& span : part->GetSpans()) {
    // A part uses all of a chunk, but a derived part may use only some files of a packed blob.
    if (!MayHoldSeveralExtents(span.object_id)) {
      continue;
    }
    const auto [object, is_new] = objects_.try_emplace(ToAbslView(span.object_id));
    if (is_new) {
      object->second.serial = ++last_serial_;
      object_order_.emplace_hint(object_order_.end(), last_serial_, span.object_id);
      // Only a repack gives a span of a bound part a write time after its commit.
      if (is_relocation && span.write_time_ms > part->GetFields().commit_time_ms) {
        relocation_serials_.insert(last_serial_);
      }
    }
    if (object->second.parts.try_emplace({GetPartKey(*part), shard.namespace_name()}, part)
            .second) {
      size_bytes_ += GetReferenceBytes(*part);
      ++entry.reference_count;
    }
    const bool is_payload =
        cause == SpanChange::Cause::kRecord && span.object_id == last_segment.encoded();
    ReportChange(*part, {span, is_payload ? SpanChange::Cause::kPayload : cause});
  }
  EvictObjects();
}

void LocationTable::RemovePart(Namespace& entry, const PartPointer& part, bool leaves_garbage) {
  for (const SpanFields& span : part->GetSpans()) {
    const uint64_t garbage_bytes =
        leaves_garbage && MayHoldSeveralExtents(span.object_id) ? span.size : 0;
    const auto object = objects_.find(ToAbslView(span.object_id));
    const PartMap::node_type reference =
        object == objects_.end()
            ? PartMap::node_type()
            : object->second.parts.extract({GetPartKey(*part), entry.shard->namespace_name()});
    if (reference.empty()) {
      entry.untracked.garbage_bytes += garbage_bytes;
      continue;
    }
    size_bytes_ -= GetReferenceBytes(*reference.mapped());
    --entry.reference_count;
    object->second.removed_bytes += garbage_bytes;
    if (object->second.parts.empty()) {
      ForgetSerial(object->second.serial);
      objects_.erase(object);
    }
    ReportChange(*part, {span});
  }
}

void LocationTable::EraseReferences(const std::string& object_id,
                                    absl::FunctionRef<bool(Namespace&)> is_erased) {
  PartMap& parts = objects_.at(object_id).parts;
  absl::erase_if(parts, [&](const PartMap::value_type& reference) {
    Namespace& entry = namespaces_.find(reference.first.second)->second;
    if (!is_erased(entry)) {
      return false;
    }
    size_bytes_ -= GetReferenceBytes(*reference.second);
    --entry.reference_count;
    for (const SpanFields& span : reference.second->GetSpans()) {
      if (span.object_id == object_id) {
        ReportChange(*reference.second, {span});
      }
    }
    return true;
  });
  if (parts.empty()) {
    ForgetSerial(objects_.extract(object_id).mapped().serial);
  }
}

void LocationTable::ForgetSerial(uint64_t serial) {
  object_order_.erase(serial);
  relocation_serials_.erase(serial);
}

void LocationTable::EvictObjects() {
  while (size_bytes_ > limit_bytes_) {
    const std::string object_id = relocation_serials_.empty()
                                      ? object_order_.begin()->second
                                      : object_order_.at(*relocation_serials_.begin());
    const auto object = objects_.find(object_id);
    runtime_.Count<"repack.evicted_objects">();
    const uint64_t garbage_bytes = object->second.removed_bytes / object->second.parts.size();
    const TimePoint zonal_time = IsZonalSegment(object_id) ? runtime_.GetTime() : kNoDeadline;
    EraseReferences(object_id, [&](Namespace& entry) {
      entry.untracked = {true, entry.untracked.garbage_bytes + garbage_bytes,
                         std::min(entry.untracked.first_zonal_time, zonal_time)};
      return true;
    });
  }
}

// Visits at least the objects that stay throughout. `visit` may erase its object.
Task<> LocationTable::VisitObjects(
    std::function<void(const std::string&, const TrackedObject&)> visit) {
  size_t part_count = 0;
  const uint64_t last_serial = last_serial_;
  for (uint64_t serial = 0;;) {
    const auto next = object_order_.upper_bound(serial);
    if (next == object_order_.end() || next->first > last_serial) {
      break;
    }
    serial = next->first;
    const std::string object_id = next->second;
    part_count += objects_.at(object_id).parts.size();
    visit(object_id, objects_.at(object_id));
    if (part_count >= kPartsPerStep) {
      part_count = 0;
      co_await Sleep(runtime_, kStepInterval);
    }
  }
}

}  // namespace deed
