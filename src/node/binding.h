// Access to the binding of a namespace (S10, S11).
#pragma once

#include <cstdint>
#include <string>

#include "attempt/register.h"
#include "format/keys.h"

namespace deed {

using BindingRevision = Revision<pb::Binding>;

// Fails with kCorrupt if the binding exists and does not list consecutive terms.
Task<Result<BindingRevision>> ReadBinding(PoolAccess& pool, std::string name, TimePoint deadline);

// Returns term 0 for a namespace that was never bound.
inline const pb::Binding::Term& GetCurrentTerm(const pb::Binding& binding) {
  return binding.terms().empty() ? pb::Binding::Term::default_instance()
                                 : *binding.terms().rbegin();
}

inline uint64_t GetOldestTermNumber(const pb::Binding& binding) {
  return binding.terms().empty() ? 0 : binding.terms(0).term();
}

}  // namespace deed
