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

// Records that a named checkpoint holds `term`. It precedes the removal of earlier terms from the
// binding (S30). Replaces a damaged marker.
Task<Status> RaiseBindingMarker(PoolAccess& pool, ShardId shard, uint64_t term, TimePoint deadline);

// Returns 0 if the marker is missing or corrupt.
Task<Result<uint64_t>> FindMarkerTerm(PoolAccess& pool, ShardId shard, TimePoint deadline);

// ReadBinding, which also fails with kCorrupt if the marker shows the binding to be outdated (S30).
Task<Result<BindingRevision>> ReadVerifiedBinding(PoolAccess& pool, ShardId shard,
                                                  TimePoint deadline);

// Fails with kCorrupt if `binding`, which was read after `log` stored `term`, is older than that
// term or gives it to another log.
Status CheckBindingFollowsLog(const pb::Binding& binding, const ShardId& shard, uint64_t term,
                              LogId log);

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
