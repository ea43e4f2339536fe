#include "sim/engine_oracle.h"

#include <algorithm>
#include <utility>

namespace deed::sim {
namespace {

constexpr size_t kComparedListingCount = 4;

std::string GetEngineKey(const std::string& name) { return name.substr(0, name.find('/')); }

}  // namespace

EngineOracle::Start EngineOracle::StartCall() const {
  return {scheduler_.GetTime(), confirmed_index_, listings_.size(), max_sequences_};
}

void EngineOracle::StartChange(std::optional<NamespaceProperties> properties) {
  states_.push_back({std::move(properties)});
}

void EngineOracle::ConfirmChange(std::string version) {
  states_.back().version = std::move(version);
  confirmed_index_ = states_.size() - 1;
}

bool EngineOracle::HasStateSince(size_t first_index, bool is_deleted, size_t end_index) const {
  for (size_t index = first_index; index < std::min(end_index, states_.size()); ++index) {
    if (states_[index].properties.has_value() != is_deleted) {
      return true;
    }
  }
  return false;
}

void EngineOracle::StartWrite(const std::vector<Mutation>& mutations) {
  const TimePoint now = scheduler_.GetTime();
  for (const Mutation& mutation : mutations) {
    if (const auto* put = std::get_if<Put>(&mutation)) {
      lifetimes_[put->name] = {
          .min_removal_time = put->ttl > 0ms ? now + put->ttl - 1ms : kNoDeadline,
          .min_state_index = confirmed_index_};
    } else if (const auto* remove = std::get_if<Remove>(&mutation)) {
      TimePoint& time = lifetimes_[remove->name].min_removal_time;
      time = std::min(time, now);
    }
  }
}

void EngineOracle::CheckWrite(const Start& start, const std::vector<Mutation>& mutations,
                              std::optional<size_t> required_index, const Outcome& outcome) {
  const TimePoint now = scheduler_.GetTime();
  const std::string id = outcome.operation_id.ToString();
  if (outcome.kind == OutcomeKind::kRefused) {
    const Mutation& cause = mutations.at(outcome.mutation_index.value_or(0));
    reporter_.Check(std::holds_alternative<Remove>(cause) ||
                        (std::holds_alternative<RequireProperties>(cause)
                             ? required_index < states_.size() - 1
                             : HasStateSince(start.state_index, /*is_deleted=*/true)),
                    "S141: operation {} was refused without a cause: {}", id, outcome.message);
  }
  for (const Mutation& mutation : mutations) {
    if (const auto* put = std::get_if<Put>(&mutation);
        put != nullptr && outcome.kind == OutcomeKind::kRefused) {
      lifetimes_[put->name].absent_time = start.time;
    } else if (const auto* remove = std::get_if<Remove>(&mutation);
               remove != nullptr && outcome.kind == OutcomeKind::kCommitted) {
      reporter_.Check(std::exchange(lifetimes_[remove->name].absent_time, now) == kNoDeadline,
                      "promise 2: two merges have removed {}", remove->name);
    }
  }
  if (outcome.kind != OutcomeKind::kCommitted) {
    return;
  }
  reporter_.Check(required_index.value_or(SIZE_MAX) >= start.state_index,
                  "S141: operation {} has committed with replaced properties", id);
  reporter_.Check(HasStateSince(start.state_index, /*is_deleted=*/false),
                  "S144: operation {} has bound a name in the deleted table", id);
  for (const BoundName& part : outcome.parts) {
    if (!part.name.contains('/')) {  // It is in another namespace.
      continue;
    }
    Lifetime& lifetime = lifetimes_[part.name];
    lifetime.bound_time = now;
    lifetime.max_state_index = states_.size() - 1;
    lifetime.sequence = part.sequence;
    const std::string key = GetEngineKey(part.name);
    reporter_.Check(
        !start.max_sequences.contains(key) || start.max_sequences.at(key) < part.sequence,
        "S142: {} has a lower sequence than an earlier part of its key", part.name);
    max_sequences_[key] = std::max(max_sequences_[key], part.sequence);
  }
}

void EngineOracle::CheckProperties(const Start& start,
                                   const std::optional<VersionedProperties>& read) {
  for (size_t index = start.state_index; index < states_.size(); ++index) {
    const State& state = states_[index];
    if (read ? state.properties == read->properties &&
                   (state.version.empty() || state.version == read->version)
             : !state.properties) {
      confirmed_index_ = std::max(confirmed_index_, index);
      return;
    }
  }
  reporter_.Check(false, "S141: a read after change {} of the properties has returned {}",
                  start.state_index, read ? read->version : "none");
}

void EngineOracle::CheckNamespaceListing(const Start& start, bool is_listed) {
  reporter_.Check(HasStateSince(start.state_index, /*is_deleted=*/!is_listed), "S144: a listing {}",
                  is_listed ? "has the deleted table" : "omits the table");
}

void EngineOracle::CheckParts(const Start& start, const std::vector<PartInfo>& parts) {
  std::set<std::string_view> names;
  for (const PartInfo& part : parts) {
    names.insert(part.name);
    const Lifetime& lifetime = lifetimes_.at(part.name);
    reporter_.Check(lifetime.absent_time >= start.time &&
                        (lifetime.max_state_index == SIZE_MAX ||
                         !HasStateSince(lifetime.max_state_index + 1, /*is_deleted=*/true,
                                        start.state_index + 1)),
                    "promise 5: {} is listed after its refusal, removal or deletion", part.name);
    reporter_.Check(lifetime.sequence == 0 || lifetime.sequence == part.sequence,
                    "S142: {} is listed with another sequence than in its outcome", part.name);
  }
  for (const auto& [name, lifetime] : lifetimes_) {
    reporter_.Check(names.contains(name) || lifetime.bound_time >= start.time ||
                        lifetime.min_removal_time <= scheduler_.GetTime() ||
                        HasStateSince(lifetime.min_state_index, /*is_deleted=*/true),
                    "promise 1, S143: {} is absent before its removal or expiry", name);
  }
  CheckSequences(start, parts);
}

// A listing that has a sequence also has each lower one of that key that is bound later.
void EngineOracle::CheckSequences(const Start& start, const std::vector<PartInfo>& parts) {
  std::map<std::string, std::set<uint64_t>> listing;
  for (const PartInfo& part : parts) {
    const std::string key = GetEngineKey(part.name);
    listing[key].insert(part.sequence);
    for (size_t index = start.listing_count - std::min(start.listing_count, kComparedListingCount);
         index < start.listing_count; ++index) {
      const std::set<uint64_t>& earlier = listings_[index][key];
      reporter_.Check(
          earlier.contains(part.sequence) || earlier.upper_bound(part.sequence) == earlier.end(),
          "S142: {} was bound after a part of its key with a higher sequence", part.name);
    }
  }
  listings_.push_back(std::move(listing));
}

}  // namespace deed::sim
