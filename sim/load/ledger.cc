#include "sim/load/ledger.h"

#include <fmt/core.h>

#include <algorithm>

namespace deed::sim::load {
namespace {

// Calls `visit(table, name)` for each name whose version `mutations` remove or replace.
template <typename Visitor>
void VisitRemovedNames(const std::vector<Mutation>& mutations, Visitor visit) {
  for (const Mutation& mutation : mutations) {
    if (const auto* remove = std::get_if<Remove>(&mutation)) {
      visit(remove->namespace_name, remove->name);
    } else if (const auto* rename = std::get_if<Rename>(&mutation)) {
      visit(rename->namespace_name, rename->name);
    } else if (const auto* put = std::get_if<Put>(&mutation); put != nullptr && put->if_version) {
      visit(put->namespace_name, put->name);
    } else if (const auto* set = std::get_if<SetProperties>(&mutation)) {
      visit(set->namespace_name, "");
    }
  }
}

// The properties have the empty name, as in an outcome.
std::optional<Require> FindRequirement(const Mutation& mutation) {
  if (const auto* require = std::get_if<RequireProperties>(&mutation)) {
    return Require{require->namespace_name, "", require->if_version};
  }
  const auto* require = std::get_if<Require>(&mutation);
  return require == nullptr ? std::nullopt : std::optional(*require);
}

}  // namespace

void Ledger::RecordStart(const std::vector<Mutation>& mutations) {
  VisitRemovedNames(mutations, [this](const std::string& table, const std::string& name) {
    tables_[table][name].is_uncertain = true;
  });
}

bool Ledger::RequiresReplacedVersion(const std::vector<Mutation>& mutations) {
  return std::ranges::any_of(mutations, [this](const Mutation& mutation) {
    const std::optional<Require> require = FindRequirement(mutation);
    return require &&
           require->if_version != tables_[require->namespace_name][require->name].version;
  });
}

bool Ledger::IsRefusalPossible(const std::vector<Mutation>& mutations, Reason reason,
                               bool is_race) {
  if (reason != Reason::kVersionMismatch) {
    return is_race && reason == Reason::kAlreadyExists;
  }
  return RequiresReplacedVersion(mutations) ||
         std::ranges::any_of(mutations, [this](const Mutation& mutation) {
           const std::optional<Require> require = FindRequirement(mutation);
           return require && tables_[require->namespace_name][require->name].is_uncertain;
         });
}

void Ledger::RecordOutcome(const std::vector<Mutation>& mutations, const Outcome& outcome,
                           bool is_race) {
  if (outcome.kind == OutcomeKind::kRefused) {
    if (!IsRefusalPossible(mutations, outcome.reason, is_race)) {
      AddViolation(fmt::format("an operation in {} was refused with {}: {}", outcome.home_namespace,
                               GetReasonName(outcome.reason), outcome.message));
    }
    return;
  }
  if (outcome.kind == OutcomeKind::kUnresolved) {
    for (const Mutation& mutation : mutations) {
      if (const auto* put = std::get_if<Put>(&mutation)) {
        tables_[put->namespace_name][put->name].is_uncertain = true;
      } else if (const auto* rename = std::get_if<Rename>(&mutation)) {
        tables_[rename->to_namespace.empty() ? rename->namespace_name : rename->to_namespace]
               [rename->to_name]
                   .is_uncertain = true;
      }
    }
    return;
  }
  VisitRemovedNames(mutations, [this](const std::string& table, const std::string& name) {
    tables_[table].erase(name);
  });
  if (const auto* drop = std::get_if<Drop>(&mutations.front())) {
    tables_[drop->namespace_name].clear();
  }
  for (const BoundName& part : outcome.parts) {
    Entry& entry = tables_[part.namespace_name][part.name];
    if (!entry.version.empty()) {
      AddViolation(fmt::format("{}/{} has two owners, with versions {} and {}", part.namespace_name,
                               part.name, entry.version, part.version));
    }
    entry.version = part.version;
  }
}

void Ledger::CheckResolve(const BoundName& part, const std::optional<std::string>& version) {
  const Table& table = tables_[part.namespace_name];
  const auto entry = table.find(part.name);
  const bool may_be_absent = entry == table.end() || entry->second.is_uncertain;
  if (version ? *version != part.version : !may_be_absent) {
    AddViolation(fmt::format("{}/{} was acknowledged with version {}, and resolved as {}",
                             part.namespace_name, part.name, part.version,
                             version.value_or("absent")));
  }
}

void Ledger::CheckListing(const std::string& table, const std::vector<PartInfo>& parts) {
  Table unlisted = tables_[table];
  unlisted.erase("");
  for (const PartInfo& part : parts) {
    const Entry& entry = unlisted[part.name];
    if (entry.version.empty() ? !entry.is_uncertain : entry.version != part.version) {
      AddViolation(
          fmt::format("{}/{} is listed with version {}, which was removed or never committed",
                      table, part.name, part.version));
    }
    unlisted.erase(part.name);
  }
  std::vector<std::string> lost_names;
  for (const auto& [name, entry] : unlisted) {
    if (!entry.is_uncertain) {
      lost_names.push_back(name);
    }
  }
  if (!lost_names.empty()) {
    AddViolation(fmt::format("{} lacks {} acknowledged parts, such as {}", table, lost_names.size(),
                             std::ranges::min(lost_names)));
  }
}

std::vector<std::string> Ledger::ListTables() const {
  std::vector<std::string> names;
  names.reserve(tables_.size());
  for (const auto& [name, table] : tables_) {
    names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace deed::sim::load
