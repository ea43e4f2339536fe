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
// binding (S30). Replaces a damaged marker, and removes the snapshot of an earlier term.
Task<Status> RaiseBindingMarker(PoolAccess& pool, ShardId shard, uint64_t term, TimePoint deadline);

// Returns the default value if the marker is missing or corrupt.
Task<Result<pb::BindingMarker>> FindMarker(PoolAccess& pool, ShardId shard, TimePoint deadline);

// Stores `marker`, which has the state after the release of its term, and binds an unloaded term
// unless a successor comes first (S36). Fails with kUnavailable until RaiseBindingMarker has
// reached that term.
Task<Status> BindUnloadedTerm(PoolAccess& pool, ShardId shard, const pb::BindingMarker& marker,
                              TimePoint deadline);

// ReadBinding, which also fails with kCorrupt if the marker shows the binding to be outdated (S30).
// `snapshot_term` receives the term of the marker's snapshot, or 0.
Task<Result<BindingRevision>> ReadVerifiedBinding(PoolAccess& pool, ShardId shard,
                                                  uint64_t& snapshot_term, TimePoint deadline);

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

// Returns true if the shard has no leader, and its state is in its marker (S36).
inline bool IsUnloaded(const pb::Binding& binding) {
  return !binding.terms().empty() && GetCurrentTerm(binding).log_id() == 0;
}

// Returns the term that the marker has reached before `binding` was written.
inline uint64_t GetMinMarkerTerm(const pb::Binding& binding) {
  const bool starts_unloaded = !binding.terms().empty() && binding.terms(0).log_id() == 0;
  return GetOldestTermNumber(binding) - (starts_unloaded ? 1 : 0);
}

}  // namespace deed
