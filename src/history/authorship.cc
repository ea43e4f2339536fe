#include <algorithm>

#include "base/names.h"
#include "history/checks.h"
#include "history/steps.h"

namespace deed::history {
namespace {

void AssignCommittedVersions(HistoryIndex& index, const OperationRow& operation) {
  const Interval interval = index.GetInterval(operation.event);
  if (interval.start_ns > interval.end_ns) {
    index.Report(ViolationKind::kUnknownAuthor, [&] {
      return fmt::format("{} committed before it was submitted", index.Describe(operation.event));
    });
    index.events[operation.event].interval.end_ns = interval.start_ns;
    return;
  }
  uint32_t binding_count = 0;
  for (const MutationId id : operation.GetMutations()) {
    const BindingId binding = index.mutations[id].binding;
    if (binding != kNone<BindingId> && binding_count++ < operation.version_count) {
      index.bindings[binding].version =
          index.committed_versions[operation.first_version_index + binding_count - 1];
    }
  }
  if (binding_count != operation.version_count) {
    index.Report(ViolationKind::kNotAtomic, [&] {
      return fmt::format("{} binds {} names but returned {} versions",
                         index.Describe(operation.event), binding_count, operation.version_count);
    });
  }
}

// Returns the last mutation of `operation` that binds `name`.
std::optional<MutationId> FindLastBinder(const HistoryIndex& index, const OperationRow& operation,
                                         NameId name) {
  for (const MutationId id : GetWritersOf(index, operation, name) | std::views::reverse) {
    const Step step = GetSteps(index.mutations[id]).back();
    if (step.name == name && step.effect != Effect::kUnbind) {
      return id;
    }
  }
  return std::nullopt;
}

// Returns what `operation` leaves at `name`. The bindings of a snapshot are created on demand.
BindingId FindBinding(HistoryIndex& index, const OperationRow& operation, NameId name) {
  const std::optional<MutationId> binder =
      std::max(FindLastBinder(index, operation, name),
               FindLastBinder(index, operation, index.GetRootName(name)));
  if (!binder) {
    return kNone<BindingId>;
  }
  if (index.mutations[*binder].type != MutationType::kSnapshot) {
    return index.mutations[*binder].binding;
  }
  const auto [entry, is_new] = index.snapshot_bindings.try_emplace({*binder, name});
  if (is_new) {
    entry->second = index.bindings.Add({.mutation = *binder, .name = name});
  }
  return entry->second;
}

void ReportObservation(HistoryIndex& index, ViolationKind kind, const Observation& observation,
                       std::string_view problem) {
  index.Report(kind, [&] {
    return fmt::format("{} returned {} version {} with owner {} from {}, {}",
                       index.Describe(observation.event), index.Describe(observation.name),
                       QuoteText(index.versions[observation.version]),
                       QuoteText(index.servers[observation.owner]),
                       index.Describe(index.operations[observation.operation].event), problem);
  });
}

void CheckOwner(HistoryIndex& index, const Observation& observation) {
  ServerId& owner = index.bindings[observation.binding].owner;
  if (observation.owner != index.operations[observation.operation].first_server &&
      !index.retry_servers.contains({observation.operation, observation.owner})) {
    ReportObservation(index, ViolationKind::kWrongOwner, observation,
                      "which was never submitted to that server");
  } else if (owner == kNone<ServerId>) {
    owner = observation.owner;
  } else if (owner != observation.owner) {
    ReportObservation(index, ViolationKind::kWrongOwner, observation,
                      "which was also observed with another owner");
  }
}

void CheckObservation(HistoryIndex& index, Observation& observation) {
  OperationRow& operation = index.operations[observation.operation];
  Interval& interval = index.events[operation.event].interval;
  const int64_t observed_ns = index.GetInterval(observation.event).end_ns;
  const BindingId binding = FindBinding(index, operation, observation.name);
  if (binding == kNone<BindingId> || observed_ns < interval.start_ns) {
    ReportObservation(index, ViolationKind::kUnknownAuthor, observation,
                      "which had not been submitted to bind that name");
    return;
  }
  if (operation.outcome == Outcome::kRefused) {
    ReportObservation(index, ViolationKind::kVisibleRefusal, observation, "which was refused");
    return;
  }
  VersionId& version = index.bindings[binding].version;
  if (version != kNone<VersionId> && version != observation.version) {
    ReportObservation(index, ViolationKind::kExecutedTwice, observation,
                      "which also bound version " + QuoteText(index.versions[version]));
    return;
  }
  version = observation.version;
  observation.binding = binding;
  operation.outcome = Outcome::kCommitted;
  interval.end_ns = std::min(interval.end_ns, observed_ns);
  CheckOwner(index, observation);
}

}  // namespace

void CheckAuthorship(HistoryIndex& index) {
  for (const OperationIndex id : index.operations.GetIds()) {
    if (index.operations[id].outcome == Outcome::kCommitted) {
      AssignCommittedVersions(index, index.operations[id]);
    }
  }
  for (Observation& observation : index.observations) {
    CheckObservation(index, observation);
    // A faulty observation is reported once: its constraint only keeps a page from implying
    // absence.
    const bool is_valid = observation.binding != kNone<BindingId>;
    index.constraints.push_back(
        {observation.event,
         observation.name,
         {is_valid ? Predicate::Kind::kVersion : Predicate::Kind::kAlways, observation.version}});
  }
}

}  // namespace deed::history
