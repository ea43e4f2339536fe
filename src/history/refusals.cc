#include <algorithm>

#include "history/checks.h"
#include "history/steps.h"

namespace deed::history {
namespace {

// Returns the states in which `condition` fails with `reason`, if there are any.
std::optional<Predicate> GetFailingStates(const Predicate& condition, std::string_view reason) {
  using enum Predicate::Kind;
  if (reason == "already_exists" && condition.kind == kAbsent) {
    return Predicate{kPresent};
  }
  if (reason == "not_found" && (condition.kind == kPresent || condition.kind == kVersion)) {
    return Predicate{kAbsent};
  }
  if (reason == "version_mismatch" && condition.kind == kVersion) {
    return Predicate{kNotVersion, condition.version};
  }
  return std::nullopt;
}

// Returns true if `mutation` can fail with `reason` whatever the states of the names are.
bool HasStatelessCause(const MutationRow& mutation, std::string_view reason) {
  if (reason == "upload_lost") {
    return mutation.type == MutationType::kPut || mutation.is_derived;
  }
  if (reason == "not_found") {  // The source of a snapshot may be unwritten.
    return mutation.type == MutationType::kSnapshot || mutation.may_drop_missing_path;
  }
  if (reason == "invalid_manifest" || reason == "memory_limit") {
    return mutation.is_derived;
  }
  if (reason == "version_mismatch") {  // GetSteps omits this condition.
    return mutation.ignores_missing && mutation.if_version != kNone<VersionId>;
  }
  return reason == "already_exists" && !mutation.is_overwrite && mutation.name == mutation.to_name;
}

// Adds one alternative for each name whose state can explain the refusal. Returns false if nothing
// can explain it.
bool AddCauses(HistoryIndex& index, const OperationRow& operation, std::string_view reason) {
  std::vector<Constraint> causes;
  for (const MutationId id : operation.GetMutations()) {
    if (HasStatelessCause(index.mutations[id], reason)) {
      return true;
    }
    for (const Step& step : GetSteps(index.mutations[id])) {
      const std::optional<Predicate> states = GetFailingStates(step.condition, reason);
      if (!states) {
        continue;
      }
      if (step.name == index.GetRootName(step.name) || IsWrittenBefore(index, id, step.name)) {
        return true;  // The cause is not the stored state of one name.
      }
      causes.push_back({operation.event, step.name, *states, /*is_alternative=*/true});
    }
  }
  if (causes.size() == 1) {
    causes.front().is_alternative = false;
  }
  index.constraints.insert(index.constraints.end(), causes.begin(), causes.end());
  return !causes.empty();
}

bool IsRefusalPossible(HistoryIndex& index, OperationIndex id) {
  const OperationRow& operation = index.operations[id];
  const Interval interval = index.GetInterval(operation.event);
  const std::string_view reason = index.reasons[operation.reason];
  if (reason == "aborted") {
    const auto abort = index.first_abort_ns.find(id);
    return abort != index.first_abort_ns.end() && abort->second <= interval.end_ns;
  }
  return interval.start_ns <= interval.end_ns && AddCauses(index, operation, reason);
}

}  // namespace

void CheckRefusalReasons(HistoryIndex& index) {
  for (const OperationIndex id : index.operations.GetIds()) {
    if (index.operations[id].outcome == Outcome::kRefused && !IsRefusalPossible(index, id)) {
      index.Report(ViolationKind::kUnjustifiedRefusal, [&] {
        return fmt::format("{} has no mutation or abort that can cause its refusal",
                           index.Describe(index.operations[id].event));
      });
    }
  }
}

}  // namespace deed::history
