// The specification of the mutations: what each requires of a name, and what it does to it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "history/index.h"

namespace deed::history {

enum class Effect : uint8_t {
  kNone,
  kBind,
  kUnbind,
  kMayBind,  // A snapshot binds a name only if its source has it.
};

// A step on a root name applies to every name of that namespace.
struct Step {
  NameId name;
  Predicate condition;
  Effect effect;
};

// Returns the steps of `mutation` in order. The step of a require and the source step of a clone
// have no effect, and are evaluated at an instant of its own.
absl::InlinedVector<Step, 2> GetSteps(const MutationRow& mutation);

// Fills `index.writers`.
void GroupWriters(HistoryIndex& index);

// Returns the mutations of `operation` that would change `name`.
std::span<const MutationId> GetWritersOf(const HistoryIndex& index, const OperationRow& operation,
                                         NameId name);

// Returns true if a mutation before `mutation` in its transaction changes `name`.
bool IsWrittenBefore(const HistoryIndex& index, MutationId mutation, NameId name);

}  // namespace deed::history
