#include "history/steps.h"

#include <algorithm>

namespace deed::history {

absl::InlinedVector<Step, 2> GetSteps(const MutationRow& mutation) {
  using enum Predicate::Kind;
  const bool has_version = mutation.if_version != kNone<VersionId>;
  const Predicate source{has_version ? kVersion : kPresent, mutation.if_version,
                         mutation.is_derived ? kNone<BindingId> : mutation.binding};
  const Step bind_destination{
      mutation.to_name, {mutation.is_overwrite ? kAlways : kAbsent}, Effect::kBind};
  switch (mutation.type) {
    case MutationType::kPut:
      if (has_version) {
        return {{mutation.name, {kVersion, mutation.if_version}, Effect::kBind}};
      }
      return {{mutation.name, {mutation.is_overwrite ? kAlways : kAbsent}, Effect::kBind}};
    case MutationType::kRemove:
      return {{mutation.name, mutation.ignores_missing ? Predicate() : source, Effect::kUnbind}};
    case MutationType::kRequire:
      return {{mutation.name, source, Effect::kNone}};
    case MutationType::kRename:
      return {{mutation.name, source, Effect::kUnbind}, bind_destination};
    case MutationType::kClone:
      return {{mutation.name, source, Effect::kNone}, bind_destination};
    case MutationType::kDrop:
      return {{mutation.name, {kAlways}, Effect::kUnbind}};
    case MutationType::kSnapshot:
      return {{mutation.to_name, {kAbsent}, Effect::kMayBind}};
  }
  std::unreachable();
}

void GroupWriters(HistoryIndex& index) {
  index.writers = Groups<NameId, MutationId>(index.names.size(), [&](auto emit) {
    for (const MutationId id : index.mutations.GetIds()) {
      NameId previous_name = kNone<NameId>;
      for (const Step& step : GetSteps(index.mutations[id])) {
        if (step.effect != Effect::kNone && std::exchange(previous_name, step.name) != step.name) {
          emit(step.name, id);
        }
      }
    }
  });
}

std::span<const MutationId> GetWritersOf(const HistoryIndex& index, const OperationRow& operation,
                                         NameId name) {
  const std::span<const MutationId> writers = index.writers[name];
  const MutationId end{std::to_underlying(operation.first_mutation) + operation.mutation_count};
  return {std::ranges::lower_bound(writers, operation.first_mutation),
          std::ranges::lower_bound(writers, end)};
}

bool IsWrittenBefore(const HistoryIndex& index, MutationId mutation, NameId name) {
  return std::ranges::any_of(std::array{name, index.GetRootName(name)}, [&](NameId written_name) {
    const auto writers = GetWritersOf(index, index.GetOperation(mutation), written_name);
    return !writers.empty() && writers.front() < mutation;
  });
}

}  // namespace deed::history
