#include "sim/intent_oracle.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "format/shard_name.h"

namespace deed::sim {
namespace {

template <typename Message>
Message ParseControlMessage(const pb::Part& part) {
  Message message;
  ParseControlPart(*SerializePart(part), message);
  return message;
}

std::pair<std::string, std::string> GetIdentity(const pb::Part& part) {
  return {part.name(), FormatVersion(part.version())};
}

bool IsRemoved(const pb::Intent& intent, const std::string& name) {
  return std::ranges::count(intent.removed().names(), name) > 0 ||
         std::ranges::any_of(intent.removed().prefixes(),
                             [&](const std::string& prefix) { return name.starts_with(prefix); });
}

}  // namespace

std::vector<pb::Change> IntentOracle::ObserveChange(const pb::Change& change) {
  if (change.try_id() != 0) {
    ObserveResolution(change);
    return {};
  }
  std::vector<pb::Change> visible;
  for (const pb::Part& part : change.removed()) {
    ObserveInternalRemoval(change.namespace_name(), part.name());
  }
  for (const pb::Part& part : change.added()) {
    if (part.name().starts_with(kDecisionPrefix)) {
      visible = ObserveDecision(ParseTryId(part.name()), ParseControlMessage<pb::Decision>(part));
    }
  }
  pb::Change& own = visible.emplace_back(change);
  own.set_namespace_name(std::string(GetNamespaceOfShard(change.namespace_name())));
  if (change.is_relocation()) {
    own.clear_removed();
    own.clear_added();
  }
  return visible;
}

std::vector<pb::Change> IntentOracle::ObserveDecision(uint64_t try_id,
                                                      const pb::Decision& decision) {
  reporter_.Trace("    decided {:016x}", try_id);
  reporter_.Check(!committed_tries_.contains(try_id), "S41: try {:x} is decided twice", try_id);
  CommittedTry& committed = committed_tries_[try_id] = {reporter_.TakeTimestamp()};
  std::map<std::string, pb::Change> changes;  // By namespace.
  std::multiset<std::pair<std::string, std::string>> moved_out;
  std::multiset<std::pair<std::string, std::string>> moved_in;
  for (const std::string& shard_name : decision.shards()) {
    const auto& parts = shards_[shard_name].parts;
    const auto stored = parts.find(GetTryPartName(kIntentPrefix, try_id));
    if (!reporter_.Check(stored != parts.end(), "S40: try {:x} is decided without an intent in {}",
                         try_id, FormatShardName(shard_name))) {
      continue;
    }
    const auto intent = ParseControlMessage<pb::Intent>(stored->second);
    const pb::Change change = ExecuteIntent(shard_name, intent);
    try_ids_[intent.operation_id()] = try_id;
    Share& share = committed.shares[shard_name];
    std::ranges::transform(change.removed(), std::inserter(share.removed, share.removed.end()),
                           GetIdentity);
    std::ranges::transform(change.added(), std::inserter(share.added, share.added.end()),
                           GetIdentity);
    share.is_changing = !share.removed.empty() || !share.added.empty();
    if (intent.has_map()) {
      moved_out.insert(share.removed.begin(), share.removed.end());
      moved_in.insert(share.added.begin(), share.added.end());
    } else {
      changes[change.namespace_name()].MergeFrom(change);
    }
  }
  reporter_.Check(moved_out == moved_in, "S44: a split or a join changes the versions of parts");
  const auto values = std::views::values(changes);
  return {values.begin(), values.end()};
}

pb::Change IntentOracle::ExecuteIntent(const std::string& shard_name, const pb::Intent& intent) {
  const std::string staged_prefix = GetTryPartName(kStagedPrefix, intent.try_id());
  const uint64_t stride = GetShardNumber(shard_name) == 0 ? 1 : kMaxShardCount;
  pb::Change change;
  change.set_namespace_name(std::string(GetNamespaceOfShard(shard_name)));
  change.set_last_index(intent.version_count());
  change.set_time_ms(intent.time_ms());
  for (const auto& [name, part] : shards_[shard_name].parts) {
    if (!IsInternalName(name) && IsRemoved(intent, name)) {
      *change.add_removed() = part;
    } else if (name.starts_with(staged_prefix)) {
      pb::Part& added = *change.add_added() = part;
      added.set_name(name.substr(staged_prefix.size()));
      if (!intent.has_map()) {
        *added.mutable_version() = intent.first_version();
        added.mutable_version()->set_index(intent.first_version().index() +
                                           (part.version().index() - 1) * stride);
      }
    }
  }
  return change;
}

void IntentOracle::ObserveResolution(const pb::Change& change) {
  const auto committed = committed_tries_.find(change.try_id());
  if (!reporter_.Check(committed != committed_tries_.end(),
                       "S41: try {:x} is applied without a decision", change.try_id())) {
    return;
  }
  Share& share = committed->second.shares[change.namespace_name()];
  share.resolution_index = change.last_index();
  const auto erase_all = [](const auto& parts, auto& expected) {
    return std::ranges::all_of(
        parts, [&](const pb::Part& part) { return expected.erase(GetIdentity(part)) == 1; });
  };
  reporter_.Check(!share.is_resolved && erase_all(change.removed(), share.removed) &&
                      erase_all(change.added(), share.added),
                  "S40: try {:x} changes other parts in {} than at its decision", change.try_id(),
                  FormatShardName(change.namespace_name()));
}

void IntentOracle::ObserveInternalRemoval(const std::string& shard_name,
                                          const std::string& part_name) {
  if (part_name.starts_with(kDecisionPrefix)) {
    const auto shares = std::views::values(committed_tries_[ParseTryId(part_name)].shares);
    reporter_.Check(std::ranges::all_of(shares, &Share::is_resolved),
                    "S41: the decision of try {:x} is removed before one of its intents",
                    ParseTryId(part_name));
  } else if (part_name.starts_with(kIntentPrefix) &&
             committed_tries_.contains(ParseTryId(part_name))) {
    CommittedTry& committed = committed_tries_.at(ParseTryId(part_name));
    committed.last_resolution_ns = reporter_.TakeTimestamp();
    Share& share = committed.shares[shard_name];
    share.is_resolved = true;
    reporter_.Check(share.removed.empty() && share.added.empty(),
                    "S41: {} drops the intent of the committed try {:x}",
                    FormatShardName(shard_name), ParseTryId(part_name));
  }
}

void IntentOracle::CheckAcknowledgement(const std::string& operation_id) {
  if (const auto entry = try_ids_.find(operation_id); entry != try_ids_.end()) {
    for (const auto& [shard_name, share] : committed_tries_.at(entry->second).shares) {
      reporter_.Check(share.is_resolved, "S47: try {:x} is acknowledged before {} has applied it",
                      entry->second, FormatShardName(shard_name));
    }
  }
}

bool IntentOracle::IsPartialShare(const std::string& shard_name, uint64_t index,
                                  int64_t time_ns) const {
  return std::ranges::any_of(std::views::values(committed_tries_), [&](const CommittedTry& entry) {
    const auto share = entry.shares.find(shard_name);
    return share != entry.shares.end() && share->second.resolution_index == index &&
           (entry.last_resolution_ns > time_ns ||
            !std::ranges::all_of(std::views::values(entry.shares), &Share::is_resolved));
  });
}

std::optional<VersionMap> IntentOracle::FindCut(const std::string& namespace_name,
                                                const pb::RevisionToken& revision,
                                                history::Interval interval) {
  VersionMap versions;
  std::map<std::string, uint64_t> indexes;  // By shard name.
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    const std::string shard_name = GetShardName(namespace_name, shard.id());
    const std::vector<NamespaceModel::State>& states = shards_[shard_name].states;
    const auto next = std::ranges::upper_bound(states, shard.position().index(), {},
                                               &NamespaceModel::State::last_index);
    if (next != states.end() && next->start_ns < interval.start_ns) {
      return std::nullopt;
    }
    std::ranges::copy_if(std::prev(next)->versions, std::inserter(versions, versions.end()),
                         [](const auto& entry) { return !IsInternalName(entry.first); });
    indexes[shard_name] = shard.position().index();
  }
  // The cut has all of a transaction or none, and all if it was decided before the listing.
  for (const auto& [try_id, committed] : committed_tries_) {
    bool is_included = committed.decision_ns < interval.start_ns;
    bool is_excluded = false;
    for (const auto& [shard_name, share] : committed.shares) {
      if (share.is_changing && indexes.contains(shard_name)) {
        (share.resolution_index.value_or(UINT64_MAX) <= indexes.at(shard_name) ? is_included
                                                                               : is_excluded) =
            true;
      }
    }
    if (is_included && is_excluded) {
      return std::nullopt;
    }
  }
  return versions;
}

}  // namespace deed::sim
