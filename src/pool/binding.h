// Access to the binding of a shard (S10, S11).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "attempt/register.h"
#include "format/keys.h"
#include "pool/shard_id.h"

namespace deed {

using BindingRevision = Revision<pb::Binding>;

// Fails with kCorrupt if the binding is lost (S26) or does not list consecutive terms.
Task<Result<BindingRevision>> ReadBinding(PoolAccess& pool, ShardId shard, TimePoint deadline);

// Requires that the binding exists. No record of `shard` precedes its marker (S26).
Task<Status> CreateBindingMarker(PoolAccess& pool, ShardId shard, TimePoint deadline);

// See UpdateRegister.
Task<Result<BindingRevision>> UpdateBinding(PoolAccess& pool, const ShardId& shard,
                                            std::function<bool(pb::Binding&)> edit,
                                            TimePoint deadline,
                                            std::optional<BindingRevision> base = std::nullopt);

// Returns term 0 for a namespace that was never bound.
inline const pb::Binding::Term& GetCurrentTerm(const pb::Binding& binding) {
  return binding.terms().empty() ? pb::Binding::Term::default_instance()
                                 : *binding.terms().rbegin();
}

inline uint64_t GetOldestTermNumber(const pb::Binding& binding) {
  return binding.terms().empty() ? 0 : binding.terms(0).term();
}

}  // namespace deed
