#include "sim/catalog_oracle.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "catalog/timeline.h"
#include "catalog/version.h"
#include "format/shard_name.h"
#include "log/segment.h"

namespace deed::sim {
namespace {

bool HasSeveralHomes(const NamespaceModel& shard, std::string_view operation_id) {
  pb::ShardMap map;
  if (const auto part = shard.parts.find(std::string(kMapPartName)); part != shard.parts.end()) {
    ParseControlPart(*SerializePart(part->second), map);
  }
  return GetShardNumbers(map, GetGenerationOfId(map, operation_id)).size() > 1;
}

}  // namespace

// A deferred drop removes its parts at once, but their purge releases their references (S37).
void CatalogOracle::ApplyChange(const pb::Change& change, const pb::Slot& slot) {
  NamespaceModel& model = shards_[change.namespace_name()];
  runs_.ObserveChange(change);
  if (change.is_purge()) {
    for (const pb::Part& part : change.removed()) {
      const auto node = change.is_former_purge()
                            ? model.detached_parts.extract(part.SerializeAsString())
                            : model.dropped_parts.extract(part.name());
      reporter_.Check(node && node.mapped().SerializeAsString() == part.SerializeAsString(),
                      "S37: a record purges {}/{}, which is not dropped", change.namespace_name(),
                      part.name());
      AddReferences(change, part, -1);
    }
    CheckViews(change);
    return;
  }
  if (!change.has_drop_list() || change.last_index() == 0) {
    ApplyListedChange(change, slot);
    return;
  }
  pb::Change listed = change;
  for (const auto& [name, part] : model.parts) {
    if (!IsInternalName(name) && name.starts_with(change.drop_list().drops().rbegin()->prefix())) {
      *listed.add_removed() = model.dropped_parts[name] = part;
      AddReferences(change, part, 1);
    }
  }
  ApplyListedChange(listed, slot);
}

void CatalogOracle::CheckUnloadedNamespace(const std::string& name, bool is_in_directory) {
  const NamespaceModel& model = shards_[name];
  reporter_.Check(model.dropped_parts.empty() && model.detached_parts.empty() &&
                      (model.parts.empty() || is_in_directory),
                  "S36: {} is unloaded with dropped parts, or without an entry in the directory",
                  name);
  for (const auto& [part_name, part] : model.parts) {
    for (const pb::Span& span : part.content().spans()) {
      reporter_.Check(span.size() == 0 ||
                          ObjectId::Decode(span.object_id())->kind() != ObjectId::Kind::kSegment,
                      "S36: {} is unloaded while its part {} is in a segment", name, part_name);
    }
  }
}

void CatalogOracle::ApplyListedChange(const pb::Change& change, const pb::Slot& slot) {
  std::vector<pb::Change> visible_changes = intents_.ObserveChange(change);
  ApplyToShard(change, slot);
  feed_.ApplyShardChange(change);
  pool_views_.ApplyShardChange(change);
  CheckViews(change);
  // S45: an abort leaves a refusal in each home, also if another one has executed the operation.
  // S48: a claim is no outcome either.
  if (change.receipt().refusal() == pb::Receipt::ABORTED &&
      (change.receipt().has_claim() ||
       HasSeveralHomes(shards_[change.namespace_name()], change.receipt().operation_id()))) {
    visible_changes.back().clear_receipt();
  }
  for (const pb::Change& visible : visible_changes) {
    ApplyToNamespace(visible, slot);
  }
}

void CatalogOracle::ApplyToNamespace(const pb::Change& change, const pb::Slot& slot) {
  const std::string& name = change.namespace_name();
  NamespaceModel& model = namespaces_[name];
  const auto check_time = [&](const pb::Part& part, uint64_t time_ms) {
    const uint64_t previous_ms = std::exchange(model.commit_times_ms[part.name()], time_ms);
    reporter_.Check(time_ms >= previous_ms, "S260: the commit time of {}/{} falls from {} to {}",
                    name, part.name(), previous_ms, time_ms);
  };
  for (const pb::Part& part : change.removed()) {
    check_time(part, GetCommitTimeMs(change));
    const auto node = model.parts.extract(part.name());
    reporter_.Check(node && FormatVersion(node.mapped().version()) == FormatVersion(part.version()),
                    "promise 2: a shard removes {}/{}, which has another version", name,
                    part.name());
  }
  for (const pb::Part& part : change.added()) {
    reporter_.Check(model.parts.emplace(part.name(), part).second,
                    "promise 2: a shard binds {}/{}, which is bound", name, part.name());
    check_time(part, part.commit_time_ms());
    model.manifest_ids[FormatVersion(part.version())] = part.content().manifest_id();
    reporter_.Check(model.version_indexes.insert(part.version().index()).second,
                    "promise 2: {} reuses the index of version {}", name,
                    FormatVersion(part.version()));
  }
  model.horizon_ms = std::max(model.horizon_ms, change.horizon().horizon_ms());
  if (change.has_receipt()) {
    AddReceipt(change, slot, model);
  }
  transactions_.ApplyChange(change);
  feed_.ApplyChange(change, reporter_.TakeTimestamp());
  if (change.removed_size() + change.added_size() > 0) {
    AddState(0, model);
  }
}

void CatalogOracle::AddState(uint64_t last_index, NamespaceModel& model) {
  last_index = std::max(last_index, model.states.back().last_index);
  NamespaceModel::State& state = model.states.emplace_back(reporter_.TakeTimestamp(), last_index);
  for (const auto& [name, part] : model.parts) {
    state.versions.emplace_hint(state.versions.end(), name, FormatVersion(part.version()));
  }
}

void CatalogOracle::ApplyToShard(const pb::Change& change, const pb::Slot& slot) {
  NamespaceModel& model = shards_[change.namespace_name()];
  const auto is_visible = [](const pb::Part& part) { return !IsInternalName(part.name()); };
  if (change.is_relocation()) {
    const auto get_identity = [](const pb::Part& part) {
      return std::tuple(part.name(), FormatVersion(part.version()), part.owner(),
                        part.operation_id(), part.content().manifest_id());
    };
    reporter_.Check(std::ranges::is_permutation(change.removed() | std::views::filter(is_visible),
                                                change.added() | std::views::filter(is_visible), {},
                                                get_identity, get_identity),
                    "promise 2: a relocation in {} changes more than locations",
                    change.namespace_name());
  }
  for (const pb::Part& part : change.removed()) {
    RemovePart(part, change, model);
  }
  for (const pb::Part& part : change.added()) {
    AddPart(part, change, model);
  }
  EditReceiptRuns(change, model);
  for (const pb::CatalogRun& run : change.catalog_edit().removed_runs()) {
    AddRunReferences(run, -1);
  }
  for (const pb::CatalogRun& run : change.catalog_edit().added_runs()) {
    reporter_.Trace("    catalog run of {} in tier {} from {} to {}", change.namespace_name(),
                    run.tier(), run.first_name(), run.last_name());
    AddRunReferences(run, 1);
  }
  if (change.has_horizon()) {
    reporter_.Check(change.horizon().horizon_ms() >= model.horizon_ms,
                    "S14: the horizon of {} fell", change.namespace_name());
    model.horizon_ms = change.horizon().horizon_ms();
  }
  if (change.has_receipt()) {
    AddReceipt(change, slot, model);
  }
  if (change.last_index() > 0 || !std::ranges::all_of(change.removed(), is_visible) ||
      !std::ranges::all_of(change.added(), is_visible)) {
    AddState(change.last_index(), model);
  }
}

std::vector<std::string> CatalogOracle::ListShards(const std::string& namespace_name) const {
  std::vector<std::string> names = {namespace_name};
  for (auto shard = shards_.upper_bound(namespace_name);
       shard != shards_.end() && GetNamespaceOfShard(shard->first) == namespace_name; ++shard) {
    names.push_back(shard->first);
  }
  return names;
}

void CatalogOracle::RemovePart(const pb::Part& part, const pb::Change& change,
                               NamespaceModel& model) {
  const std::string version = FormatVersion(part.version());
  reporter_.Trace("    removed {}/{} {}", change.namespace_name(), part.name(), version);
  const auto node = model.parts.extract(part.name());
  if (reporter_.Check(node && node.mapped().SerializeAsString() == part.SerializeAsString(),
                      "S23: a record removes {}/{} {}, which differs from the bound part",
                      change.namespace_name(), part.name(), version)) {
    AddReferences(change, part, -1);
  }
  model.part_end_times_ns[part.SerializeAsString()] = reporter_.TakeTimestamp();
  if (!change.is_relocation()) {
    NamespaceModel& owner = namespaces_[std::string(GetNamespaceOfShard(change.namespace_name()))];
    if (change.is_move()) {
      owner.move_times_ms.emplace(version, change.time_ms());
    } else {
      owner.removal_times_ms[version] = change.time_ms();
    }
    for (const pb::Span& span : part.content().spans()) {
      last_removals_ns_[span.object_id()] = reporter_.TakeTimestamp();
    }
  }
}

void CatalogOracle::AddPart(const pb::Part& part, const pb::Change& change, NamespaceModel& model) {
  const std::string version = FormatVersion(part.version());
  reporter_.Trace("    added {}/{} {}", change.namespace_name(), part.name(), version);
  reporter_.Check(
      model.parts.emplace(part.name(), part).second && !model.dropped_parts.contains(part.name()),
      "promise 2: a record binds {}/{}, which is bound", change.namespace_name(), part.name());
  if (!change.is_relocation()) {
    model.version_indexes.insert(part.version().index());
  }
  model.part_end_times_ns[part.SerializeAsString()] = std::numeric_limits<int64_t>::max();
  AddReferences(change, part, 1);
}

void CatalogOracle::AddReceipt(const pb::Change& change, const pb::Slot& slot,
                               NamespaceModel& model) {
  const OperationId id{CopyBytes<16>(change.receipt().operation_id())};
  const std::string id_text = id.ToString();
  reporter_.Trace("    receipt {} {} refusal={}", change.namespace_name(), id_text,
                  pb::Receipt::Refusal_Name(change.receipt().refusal()));
  reporter_.Check(!model.reported_aborts.contains(GetCanonicalId(id)),
                  "promise 3: operation {} is executed after it was reported aborted", id_text);
  const auto [entry, is_new] = model.receipts.emplace(GetCanonicalId(id), change.receipt());
  if (reporter_.Check(is_new, "promise 3: operation {} has a second receipt", id_text)) {
    *entry->second.mutable_slot() = slot;
  }
}

void CatalogOracle::EditReceiptRuns(const pb::Change& change, NamespaceModel& model) {
  for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
    const int64_t now_ns = reporter_.TakeTimestamp();
    reporter_.Check(
        std::exchange(model.receipt_run_end_times_ns[run.SerializeAsString()], now_ns) > now_ns,
        "S23: a record removes a receipt run that {} lacks", change.namespace_name());
    --reference_counts_[run.span().object_id()];
  }
  for (const pb::ReceiptRun& run : change.receipt_edit().added_runs()) {
    reporter_.Trace("    receipt run of {} from {} to {}", change.namespace_name(),
                    run.min_time_ms(), run.max_time_ms());
    model.receipt_run_end_times_ns[run.SerializeAsString()] = std::numeric_limits<int64_t>::max();
    ++reference_counts_[run.span().object_id()];
  }
}

// The parts of a view may have moved to any shard of its namespace (S117).
void CatalogOracle::CheckViews(const pb::Change& change) {
  for (const std::string& name :
       ListShards(std::string(GetNamespaceOfShard(change.namespace_name())))) {
    if (name == change.namespace_name() || !shards_[name].moved_versions.empty()) {
      views_.CheckShard(name, shards_[name]);
    }
  }
}

void CatalogOracle::AddRunReferences(const pb::CatalogRun& run, int64_t count) {
  for (const pb::Span& copy : run.copies()) {
    reference_counts_[copy.object_id()] += count;
    if (count < 0) {
      last_run_removals_ns_[copy.object_id()] = reporter_.TakeTimestamp();
    }
  }
}

bool CatalogOracle::IsReleasedAfter(const pb::CatalogRun& run, int64_t time_ns) const {
  return std::ranges::any_of(run.copies(), [&](const pb::Span& copy) {
    const auto removal = last_run_removals_ns_.find(copy.object_id());
    return removal != last_run_removals_ns_.end() && removal->second > time_ns &&
           reference_counts_.at(copy.object_id()) == 0;
  });
}

void CatalogOracle::AddReferences(const pb::Change& change, const pb::Part& part, int64_t count) {
  views_.CountReference(change.namespace_name(), part, count);
  for (const pb::Span& span : part.content().spans()) {
    reference_counts_[span.object_id()] += count;
  }
}

bool CatalogOracle::IsReferenced(const ObjectId& object) const {
  const auto entry = reference_counts_.find(object.encoded());
  return entry != reference_counts_.end() && entry->second > 0;
}

std::optional<int64_t> CatalogOracle::FindLastRemovalNs(const ObjectId& object) const {
  const auto entry = last_removals_ns_.find(object.encoded());
  return entry == last_removals_ns_.end() ? std::nullopt : std::optional(entry->second);
}

const pb::Receipt* CatalogOracle::FindReceipt(const std::string& home_namespace,
                                              const OperationId& id) {
  const NamespaceModel& model = namespaces_[home_namespace];
  const auto entry = model.receipts.find(GetCanonicalId(id));
  return entry == model.receipts.end() ? nullptr : &entry->second;
}

// An abort that was reported may have its refusal in any child.
const pb::Receipt* CatalogOracle::FindReportedReceipt(const Outcome& outcome) {
  const pb::Receipt* receipt = FindReceipt(outcome.home_namespace, outcome.operation_id);
  if (receipt != nullptr || outcome.reason != Reason::kAborted || !outcome.evidence) {
    return receipt;
  }
  const OperationId id = GetCanonicalId(outcome.operation_id);
  namespaces_[outcome.home_namespace].reported_aborts.insert(id);
  for (const std::string& shard_name : ListShards(outcome.home_namespace)) {
    const auto& receipts = shards_[shard_name].receipts;
    if (const auto entry = receipts.find(id);
        entry != receipts.end() &&
        GetSegmentId(entry->second.slot()).ToKey() == outcome.evidence->segment_key) {
      return &entry->second;
    }
  }
  return nullptr;
}

void CatalogOracle::CheckOutcome(const Outcome& outcome) {
  const pb::Receipt* receipt = FindReportedReceipt(outcome);
  const std::string id = outcome.operation_id.ToString();
  const bool is_committed = outcome.kind == OutcomeKind::kCommitted;
  if (!reporter_.Check(
          receipt != nullptr && is_committed == (receipt->refusal() == pb::Receipt::NONE),
          "promise {}: operation {} was reported {}, and no such receipt has taken effect",
          is_committed ? 1 : 3, id, GetOutcomeName(outcome.kind))) {
    return;
  }
  if (is_committed) {
    intents_.CheckAcknowledgement(receipt->operation_id());
  }
  if (outcome.evidence) {
    reporter_.Check(outcome.evidence->segment_key == GetSegmentId(receipt->slot()).ToKey() &&
                        outcome.evidence->attempt_id == EncodeHex(receipt->slot().attempt_id()),
                    "promise 1: the evidence of operation {} names {}, which lacks its receipt", id,
                    outcome.evidence->segment_key);
    reporter_.Check(
        ViewBytes(outcome.operation_id.bytes) == receipt->operation_id() &&
            outcome.mutation_index.has_value() == receipt->has_mutation_index() &&
            outcome.mutation_index.value_or(0) == receipt->mutation_index(),
        "promise 3: the outcome of operation {} has another id or mutation index than its receipt",
        id);
  } else {
    reporter_.Check(
        is_committed &&
            outcome.operation_id.GetTimestampMs() < namespaces_[outcome.home_namespace].horizon_ms,
        "S14: the outcome of operation {} has no evidence, although its receipt is kept", id);
  }
}

std::vector<size_t> FindStates(const NamespaceModel& model, history::Interval interval) {
  const std::vector<NamespaceModel::State>& states = model.states;
  std::vector<size_t> indexes;
  for (size_t index = states.size(); index-- > 0;) {
    if (states[index].start_ns < interval.end_ns) {
      indexes.push_back(index);
    }
    if (states[index].start_ns < interval.start_ns) {
      break;
    }
  }
  return indexes;
}

bool HasMatchingState(const NamespaceModel& model, history::Interval interval,
                      const std::function<bool(const VersionMap&)>& is_match) {
  return std::ranges::any_of(FindStates(model, interval),
                             [&](size_t index) { return is_match(model.states[index].versions); });
}

}  // namespace deed::sim
