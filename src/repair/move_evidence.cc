#include "repair/move_evidence.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// Returns false if `part` is malformed.
bool TryParseControlPart(const SerializedPart& part, google::protobuf::MessageLite& message) {
  if (!ValidateControlPart(part).ok()) {
    return false;
  }
  ParseControlPart(part, message);
  return true;
}

}  // namespace

const pb::Intent* MoveTry::FindIntent(std::string_view namespace_name) const {
  const auto share = shares.lower_bound(std::string(namespace_name));
  return share != shares.end() && GetNamespaceOfShard(share->first) == namespace_name
             ? &share->second.intent
             : nullptr;
}

bool MoveTry::IsPendingIn(const std::string& shard) const {
  return shares.contains(shard) && shares.at(shard).is_pending;
}

MoveTry::Share* MoveEvidence::AddIntent(const std::string& shard, const SerializedPart& part) {
  pb::Intent intent;
  if (!part.name().starts_with(kIntentPrefix) || !TryParseControlPart(part, intent) ||
      !(intent.has_map() || intent.has_transfer()) ||
      (!selected_namespaces_.empty() && !tries_.contains(intent.try_id()))) {
    return nullptr;
  }
  MoveTry::Share& share = tries_[intent.try_id()].shares[shard];
  share.intent = std::move(intent);
  return &share;
}

void MoveEvidence::AddTransactionPart(const std::string& shard, const SerializedPart& part) {
  if (part.name().starts_with(kDecisionPrefix)) {
    committed_ids_.insert(ParseTryId(part.name()));
  }
  AddIntent(shard, part);
}

void MoveEvidence::AddStagedPart(const std::string& shard, const SerializedPart& part) {
  const auto move = tries_.find(ParseTryId(part.name()));
  if (move != tries_.end() && selected_namespaces_.contains(GetNamespaceOfShard(shard))) {
    PartFields fields = part.GetFields();
    fields.name.remove_prefix(
        std::min(GetTryPartName(kStagedPrefix, 0).size(), fields.name.size()));
    move->second.staged_parts.emplace(shard, SerializePart(fields));
  }
}

void MoveEvidence::AddState(const std::string& shard, const NamespaceState& state) {
  const ShardControl control(shard, state);
  maps_.emplace(GetNamespaceOfShard(shard), control.map());
  properties_.emplace(GetNamespaceOfShard(shard), control.properties());
  for (const PartPointer& part : std::views::values(state.parts())) {
    if (IsFlushableName(part->name())) {
      break;
    }
    AddTransactionPart(shard, *part);
    if (MoveTry::Share* share = AddIntent(shard, *part)) {
      share->is_pending = true;
    } else if (part->name().starts_with(kStagedPrefix)) {
      AddStagedPart(shard, *part);
    }
  }
}

void MoveEvidence::AddSegment(const pb::Segment& segment) {
  for (const pb::Change& change : segment.changes()) {
    const std::string& shard = change.namespace_name();
    const bool is_move = change.is_move() || change.is_transfer();
    if (is_move) {
      committed_ids_.insert(change.try_id());
    }
    for (const auto* parts : {&change.added(), &change.removed()}) {
      for (const pb::Part& part : *parts) {
        if (part.name().starts_with(kStagedPrefix)) {
          AddStagedPart(shard, *SerializePart(part));
        } else if (part.name().starts_with(kIntentPrefix) ||
                   part.name().starts_with(kDecisionPrefix)) {
          AddTransactionPart(shard, *SerializePart(part));
        }
      }
    }
    for (const pb::Part& part : change.removed()) {
      if (part.name().starts_with(kIntentPrefix)) {
        AddResolution(change, part);
      } else if (IsInternalName(part.name()) || selected_namespaces_.empty()) {
        continue;
      } else if (is_move && tries_.contains(change.try_id())) {
        tries_.at(change.try_id()).removed_parts.emplace(shard, SerializePart(part));
      } else if (!is_move && !change.is_relocation() && !segment.is_continued()) {
        AddRemoval(change, part);  // A record that has no last segment has no effect.
      }
    }
  }
}

void MoveEvidence::AddResolution(const pb::Change& change, const pb::Part& intent_part) {
  MoveTry::Share* share = AddIntent(change.namespace_name(), *SerializePart(intent_part));
  if (share == nullptr) {
    return;
  }
  MoveTry& move = tries_.at(share->intent.try_id());
  if (change.added().empty()) {  // A commit adds a map or properties.
    move.is_aborted = true;
    return;
  }
  share->is_resolved = true;
  committed_ids_.insert(share->intent.try_id());
  for (const pb::Part& part : change.added()) {
    if (pb::FormerRuns former; part.name().starts_with(kFormerRunsPrefix) &&
                               TryParseControlPart(*SerializePart(part), former)) {
      move.former_runs[change.namespace_name()] = former.run_set();
    }
  }
  for (const pb::Part& part : change.removed()) {
    if (pb::Properties properties; part.name() == kPropertiesPartName &&
                                   TryParseControlPart(*SerializePart(part), properties)) {
      move.replaced_properties.push_back(std::move(properties));
    }
  }
}

void MoveEvidence::AddRemoval(const pb::Change& change, const pb::Part& part) {
  const std::string namespace_name(GetNamespaceOfShard(change.namespace_name()));
  if (selected_namespaces_.contains(namespace_name)) {
    Removal& removal = removals_[namespace_name][part.name()];
    removal.bound_index = std::max(removal.bound_index, Shadow::Describe(part).bound_index);
    removal.commit_time_ms = std::max(removal.commit_time_ms, part.commit_time_ms());
  }
}

void MoveEvidence::SelectNamespaces(std::set<std::string, std::less<>> namespace_names) {
  selected_namespaces_ = std::move(namespace_names);
  const auto is_selected = [this](const auto& share) {
    const pb::Intent& intent = share.second.intent;
    return selected_namespaces_.contains(GetNamespaceOfShard(share.first)) ||
           selected_namespaces_.contains(GetNamespaceOfShard(intent.home_shard())) ||
           selected_namespaces_.contains(intent.transfer().target_namespace());
  };
  std::erase_if(tries_, [&](const auto& entry) {
    return std::ranges::none_of(entry.second.shares, is_selected);
  });
}

bool MoveEvidence::HasMapOf(const pb::Intent& intent, const std::string& namespace_name) const {
  const int index = intent.map().generations_size() - 1;
  const auto [first, last] = maps_.equal_range(namespace_name);
  return index >= 0 && std::any_of(first, last, [&](const auto& entry) {
           return index < entry.second.generations_size() &&
                  entry.second.generations(index).SerializeAsString() ==
                      intent.map().generations(index).SerializeAsString();
         });
}

bool MoveEvidence::IsCommitted(uint64_t try_id) const {
  const MoveTry& move = tries_.at(try_id);
  if (committed_ids_.contains(try_id) || move.is_aborted) {
    return committed_ids_.contains(try_id);
  }
  const std::string namespace_name(GetNamespaceOfShard(move.shares.begin()->first));
  const pb::Intent& intent = move.GetFirstIntent();
  if (intent.has_transfer()) {  // Each resolution stores this time in the properties.
    return std::ranges::any_of(properties_, [&](const auto& entry) {
      return entry.second.time_ms() == intent.time_ms() &&
             (move.FindIntent(entry.first) != nullptr ||
              entry.first == intent.transfer().target_namespace());
    });
  }
  // Two tries may have equal generations, and only the later one can have committed.
  const auto is_later_try = [&](const MoveTry& other) {
    const pb::Intent* later = other.FindIntent(namespace_name);
    return later != nullptr && later->has_map() && later->time_ms() > intent.time_ms() &&
           GetCurrentGeneration(later->map()) == GetCurrentGeneration(intent.map());
  };
  // A try starts from the map of the previous one that has committed.
  const auto has_its_generation = [&](const MoveTry& other) {
    const pb::Intent* later = other.FindIntent(namespace_name);
    return later != nullptr &&
           GetCurrentGeneration(later->map()) > GetCurrentGeneration(intent.map());
  };
  return std::ranges::none_of(std::views::values(tries_), is_later_try) &&
         (HasMapOf(intent, namespace_name) ||
          std::ranges::any_of(std::views::values(tries_), has_its_generation));
}

// The indexes of two shards are comparable for one name, since only a move changes its shard (S44).
// After an earlier repair they may repeat, which the times detect.
bool MoveEvidence::IsRemoved(std::string_view namespace_name, const SerializedPart& part) const {
  const auto removals = removals_.find(namespace_name);
  if (removals == removals_.end()) {
    return false;
  }
  const auto removal = removals->second.find(part.name());
  const PartFields fields = part.GetFields();
  return removal != removals->second.end() &&
         fields.GetBoundIndex() <= removal->second.bound_index &&
         fields.commit_time_ms <= removal->second.commit_time_ms;
}

}  // namespace deed
