#include "sharding/resolution.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "catalog/internal_parts.h"
#include "catalog/part_cursor.h"
#include "catalog/properties.h"
#include "catalog/purge_plan.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "catalog/work_budget.h"
#include "format/shard_name.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kMaxPartBytesPerChange = size_t{2} << 20;

// Returning false ends the visit.
using PartVisitor = absl::FunctionRef<bool(const PartPointer&)>;

void VisitPrefix(const ResolutionInput& input, std::string prefix, PartVisitor visit) {
  PartCursor cursor(input.parts, {.prefix = std::move(prefix)}, *input.blocks);
  PartPointer part = cursor.Next();
  while (part != nullptr && visit(part)) {
    part = cursor.Next();
  }
}

// Returns true for a split, a join or a transfer.
bool MovesAllParts(const pb::Intent& intent) { return intent.has_map() || intent.has_transfer(); }

bool HasStagedParts(const ResolutionInput& input) {
  const std::string prefix = GetTryPartName(kStagedPrefix, input.intent.try_id());
  const auto entry = input.parts.map().lower_bound(prefix);
  return entry != input.parts.map().end() && entry->second->name().starts_with(prefix);
}

// S37
bool IsDeferredDrop(const ResolutionInput& input) {
  const pb::Scope& removed = input.intent.removed();
  return input.is_committed && !MovesAllParts(input.intent) && removed.names().empty() &&
         removed.prefixes_size() == 1 && !HasStagedParts(input) &&
         ShouldDeferDrop(input.parts, removed.prefixes(0), input.max_parts_per_change,
                         *input.blocks);
}

// May visit a part twice.
void VisitRemovedParts(const ResolutionInput& input, PartVisitor visit) {
  if (!input.is_committed || IsDeferredDrop(input)) {
    return;
  }
  if (input.intent.has_transfer()) {  // S152: the stored parts leave with their runs.
    const PartTable::Map& parts = input.parts.map();
    auto entry = parts.lower_bound(GetFirstVisibleName(""));
    while (entry != parts.end() && visit(entry->second)) {
      ++entry;
    }
    return;
  }
  for (const std::string& prefix : input.intent.removed().prefixes()) {
    VisitPrefix(input, prefix, visit);
  }
  for (const std::string& name : input.intent.removed().names()) {
    if (const PartPointer part = input.parts.Find(name, *input.blocks);
        part != nullptr && !visit(part)) {
      return;
    }
  }
}

// Distributes parts over changes of bounded size.
class ChangeSequence {
 public:
  ChangeSequence(std::vector<Change>& changes, pb::Change header, size_t max_part_count)
      : changes_(changes), header_(std::move(header)), max_part_count_(max_part_count) {
    changes_.push_back({header_});
  }

  void Remove(PartPointer part) { GetChange(*part).removed.push_back(std::move(part)); }
  void Add(PartPointer part) { GetChange(*part).added.push_back(std::move(part)); }

 private:
  Change& GetChange(const SerializedPart& part) {
    if (part_count_ >= max_part_count_ || part_bytes_ >= kMaxPartBytesPerChange) {
      changes_.push_back({header_});
      part_count_ = part_bytes_ = 0;
    }
    ++part_count_;
    part_bytes_ += part.bytes().size();
    return changes_.back();
  }

  std::vector<Change>& changes_;
  const pb::Change header_;
  const size_t max_part_count_;
  size_t part_count_ = 0;
  size_t part_bytes_ = 0;
};

// S116: a move purges the resident dropped parts, and leaves the others in the former runs.
void VisitPartsPurgedByMove(const ResolutionInput& input, PartVisitor visit) {
  if (input.is_committed && MovesAllParts(input.intent)) {
    const PartTable::Map& parts = input.parts.dropped_map();
    auto entry = parts.begin();
    while (entry != parts.end() && visit(entry->second)) {
      ++entry;
    }
  }
}

// S37: a dropped part is purged before its name is bound again.
void PlanPurges(const ResolutionInput& input, const std::vector<PartPointer>& staged,
                size_t staged_prefix_size, std::vector<Change>& changes) {
  std::map<uint64_t, std::vector<PartPointer>> dropped_parts;  // By the position of their drop.
  const auto add = [&](const PartPointer& part) {
    return dropped_parts[input.parts.FindDropPosition(*part)].push_back(part), true;
  };
  VisitPartsPurgedByMove(input, add);
  for (size_t index = 0; index < staged.size() && !MovesAllParts(input.intent); ++index) {
    if (const PartPointer dropped = input.parts.FindDropped(
            staged[index]->name().substr(staged_prefix_size), *input.blocks)) {
      add(dropped);
    }
  }
  for (auto& [position, parts] : dropped_parts) {
    pb::Change header = input.header;
    MarkAsPurge(*input.parts.FindDrop(*parts.front()), header);
    ChangeSequence sequence(changes, header, input.max_parts_per_change);
    for (PartPointer& part : parts) {
      sequence.Remove(std::move(part));
    }
  }
}

// Appends the changes that callers see, if there are any.
void PlanVisibleChanges(const ResolutionInput& input, const std::vector<PartPointer>& staged,
                        size_t staged_prefix_size, std::vector<Change>& changes) {
  const pb::Intent& intent = input.intent;
  std::vector<PartPointer> removed;
  VisitRemovedParts(input, [&](const PartPointer& part) { return removed.push_back(part), true; });
  // The intent removes these too, unless a repair has brought an older part back.
  for (size_t index = 0; index < staged.size() && !intent.has_transfer(); ++index) {
    if (PartPointer replaced =
            input.parts.Find(staged[index]->name().substr(staged_prefix_size), *input.blocks)) {
      removed.push_back(std::move(replaced));
    }
  }
  std::ranges::sort(removed, {}, &SerializedPart::name);
  removed.erase(std::ranges::unique(removed, {}, &SerializedPart::name).begin(), removed.end());
  const bool is_deferred_drop = IsDeferredDrop(input);
  if (removed.empty() && !is_deferred_drop && staged.empty() && intent.version_count() == 0 &&
      !intent.has_map() && !intent.has_properties() && intent.share_count() == 0 &&
      intent.partner_ids().empty()) {
    return;
  }
  const uint32_t shard_number = GetShardNumber(input.header.namespace_name());
  const pb::Version& first = intent.first_version();
  const auto get_index = [&](uint64_t provisional_index) {
    return AdvanceIndex(shard_number, first.index() - 1, provisional_index);
  };
  const uint64_t reserved_index =
      intent.version_count() == 0 ? 0 : get_index(intent.version_count());
  const uint64_t min_index = shard_number == 0 ? intent.min_root_index() : intent.min_index();
  pb::Change header = input.header;
  header.set_last_index(
      AdvanceIndex(shard_number, std::max({input.last_index, reserved_index, min_index})));
  header.set_is_move(intent.has_map());
  header.set_is_transfer(intent.has_transfer());
  header.set_transfers_runs(intent.has_transfer() && ReplacesRuns(input.parts, intent));
  header.set_try_id(intent.try_id());
  header.set_transaction_time_ms(intent.time_ms());
  header.set_operation_id(intent.operation_id());
  header.set_principal(intent.principal());
  header.set_share_count(intent.share_count());
  header.set_restored_state_digest(intent.restored_state_digest());
  header.set_restore_record_id(intent.restore_record_id());
  if (intent.has_map()) {
    pb::MoveTarget& target = *header.mutable_move_target();
    const auto numbers = GetShardNumbers(intent.map(), GetCurrentGeneration(intent.map()));
    target.set_first_shard_number(numbers.front());
    target.set_shard_count(numbers.size());
    target.set_min_root_index(intent.min_root_index());
    target.set_min_index(intent.min_index());
  }
  ChangeSequence sequence(changes, header, input.max_parts_per_change);
  input.partners.AddNextLinks(std::vector(intent.partner_ids().begin(), intent.partner_ids().end()),
                              intent.operation_id(), changes.back().header);
  if (!intent.has_map()) {  // A split or a join also removes a prefix, and is no drop.
    for (const std::string& prefix : intent.removed().prefixes()) {
      changes.back().header.add_dropped_prefix_digests(ComputeNameDigest(prefix));
    }
  }
  if (is_deferred_drop) {
    AddDeferredDrop(input.parts, intent.removed().prefixes(0), changes.back().header);
  }
  if (intent.has_undo()) {
    const auto undo = std::make_shared<pb::Undo>(intent.undo());
    if (intent.has_epoch()) {
      undo->set_epoch(intent.epoch());
    }
    undo->set_binds_names(undo->binds_names() || !staged.empty() || intent.has_transfer());
    changes.back().undo = undo;
  }
  for (PartPointer& part : removed) {
    sequence.Remove(std::move(part));
  }
  for (const PartPointer& part : staged) {
    PartFields fields = part->GetFields();
    fields.name.remove_prefix(staged_prefix_size);
    if (!MovesAllParts(intent)) {
      fields.term = first.term();
      fields.term_nonce = first.term_nonce();
      fields.index = get_index(fields.index);
    }
    fields.bound_index = header.last_index();  // S15: no earlier position shows the part.
    sequence.Add(SerializePart(fields));
  }
}

// Names the position that resolves `try_id` in memory. It depends on the position of `state`, since
// a removal may advance that without passing the versions that the try has reserved.
uint64_t ComputeResolvedLogId(const NamespaceState& state, uint64_t try_id) {
  const pb::ShardPosition position = state.lineage().GetPosition(state.last_index());
  std::string input;
  for (const uint64_t field : {try_id, position.index(), position.log_id()}) {
    AppendBigEndian(field, sizeof(field), input);
  }
  return ParseBigEndian(ViewBytes(ComputeSha256(input)).substr(0, sizeof(uint64_t)));
}

// S142: returns the tries in the order of their indexes, with `keeps_key_order` without those that
// must follow an intent outside `try_ids`.
std::vector<uint64_t> OrderResolutions(const std::string& shard_name, const NamespaceState& state,
                                       const std::set<uint64_t>& try_ids, bool keeps_key_order) {
  if (try_ids.empty()) {
    return {};
  }
  ShardControl control(shard_name, state);
  std::multimap<uint64_t, const pb::Intent*> intents;
  for (const uint64_t try_id : try_ids) {
    if (const LockTable::Lock* lock = control.locks().Find(try_id)) {
      const pb::Intent& intent = lock->intent;
      intents.emplace(intent.shard_keys().empty() ? 0 : intent.first_version().index(), &intent);
    }
  }
  std::vector<uint64_t> ordered_ids;
  for (const auto& [index, intent] : intents) {
    if (!keeps_key_order || !control.key_reservations().HasEarlierIntent(*intent)) {
      control.key_reservations().Erase(*intent);
      ordered_ids.push_back(intent->try_id());
    }
  }
  return ordered_ids;
}

}  // namespace

bool IsSmallResolution(const ResolutionInput& input) {
  WorkBudget budget(input.max_parts_per_change);
  const auto spend = [&](const PartPointer& part) {
    return budget.SpendOnParts(1) && budget.SpendOnCopying(part->bytes().size());
  };
  VisitPrefix(input, GetTryPartName(kStagedPrefix, input.intent.try_id()), spend);
  VisitRemovedParts(input, spend);
  VisitPartsPurgedByMove(input, spend);
  return !budget.IsExceeded();
}

std::vector<Change> PlanResolution(const ResolutionInput& input) {
  const std::string staged_prefix = GetTryPartName(kStagedPrefix, input.intent.try_id());
  std::vector<PartPointer> staged;
  VisitPrefix(input, staged_prefix,
              [&](const PartPointer& part) { return staged.push_back(part), true; });
  std::vector<Change> changes;
  if (input.is_committed) {
    PlanPurges(input, staged, staged_prefix.size(), changes);
    PlanVisibleChanges(input, staged, staged_prefix.size(), changes);
  }
  if (!input.blocks->is_complete()) {
    return {};
  }
  const uint64_t position = changes.empty() ? 0 : changes.back().header.last_index();
  pb::Change header = input.header;
  header.set_is_relocation(true);
  ChangeSequence sequence(changes, header, input.max_parts_per_change);
  for (PartPointer& part : staged) {
    sequence.Remove(std::move(part));
  }
  Change& last = changes.back();
  last.removed.push_back(
      input.parts.FindResident(GetTryPartName(kIntentPrefix, input.intent.try_id())));
  DEED_CHECK(last.removed.back() != nullptr);
  if (input.is_committed && input.intent.has_properties()) {
    pb::Properties properties = input.intent.properties();
    if (!input.intent.has_map()) {  // A split or a join only copies them.
      properties.set_min_index(position);
      properties.set_time_ms(input.intent.time_ms());
    }
    ReplaceProperties(input.parts, properties, last);
  }
  if (input.is_committed && input.intent.has_map()) {
    if (PartPointer old_map = input.parts.FindResident(kMapPartName)) {
      last.removed.push_back(std::move(old_map));
    }
    last.added.push_back(CreateControlPart(kMapPartName, input.intent.map()));
  }
  if (input.is_committed && MovesAllParts(input.intent)) {
    PlanInheritance(input.parts, input.intent, position, last);
  }
  return changes;
}

Result<std::optional<ResolvedState>> ResolveInMemory(const std::string& shard_name,
                                                     const NamespaceState& state,
                                                     const std::set<uint64_t>& try_ids,
                                                     bool keeps_key_order,
                                                     const std::shared_ptr<BlockSet>& blocks) {
  std::optional<ResolvedState> resolved;
  for (const uint64_t try_id : OrderResolutions(shard_name, state, try_ids, keeps_key_order)) {
    const PartPointer intent_part = state.FindPart(GetTryPartName(kIntentPrefix, try_id));
    if (intent_part == nullptr) {
      continue;
    }
    auto& [copy, resolution] = resolved ? *resolved : resolved.emplace(state);
    ResolutionInput input{{}, copy.part_table(), copy.last_index(), {}, true, SIZE_MAX};
    input.blocks = blocks;
    input.header.set_namespace_name(shard_name);
    ParseControlPart(*intent_part, input.intent);
    pb::Slot slot;
    slot.set_log_id(ComputeResolvedLogId(copy, try_id));
    for (const Change& change : PlanResolution(input)) {
      DEED_RETURN_IF_ERROR(copy.Apply(change, slot));
    }
    if (copy.last_index() > input.last_index) {
      *resolution.mutable_stored_position() = state.lineage().GetPosition(state.last_index());
      resolution.add_try_ids(try_id);
    }
  }
  return resolved;
}

}  // namespace deed
