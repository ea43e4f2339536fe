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

using MarkerRevision = Revision<pb::BindingMarker>;

// Stores in the marker that `log` will serve `term`, which the binding has given it (S26, S78).
// Fails with kCorrupt if the marker shows that the binding was rolled back. `marker` is an earlier
// read. A missing marker is created only if `is_new_shard`; a damaged one is left to the repair.
Task<Status> RecordServedTerm(PoolAccess& pool, ShardId shard, uint64_t term, LogId log,
                              Result<MarkerRevision> marker, bool is_new_shard, TimePoint deadline);

// Records that a named checkpoint of `log` has a snapshot of `term`. Only the writer of that
// checkpoint may call it, because it removes the snapshot of an earlier term from the marker (S36).
// It precedes the removal of earlier terms from the binding (S30), and replaces a damaged marker.
// Returns the binding, which it reads first and checks with CheckBindingFollowsLog.
Task<Result<BindingRevision>> RaiseBindingMarker(PoolAccess& pool, ShardId shard, uint64_t term,
                                                 LogId log, TimePoint deadline);

// Gives a missing, corrupt or outdated marker the oldest term of the binding. Does nothing if that
// term is unloaded, since the marker may then have the only copy of the state (S36).
Task<Status> RestoreBindingMarker(PoolAccess& pool, ShardId shard, TimePoint deadline);

// Returns the default value if the marker is missing or corrupt.
Task<Result<pb::BindingMarker>> FindMarker(PoolAccess& pool, ShardId shard, TimePoint deadline);

// Stores `marker`, which has the state after the release of its term, and binds an unloaded term
// unless a successor comes first (S36). Fails with kUnavailable until RaiseBindingMarker has
// reached that term.
Task<Status> BindUnloadedTerm(PoolAccess& pool, ShardId shard, const pb::BindingMarker& marker,
                              TimePoint deadline);

// What one version of a marker shows about the binding.
struct MarkerSummary {
  std::optional<VersionToken> token;
  uint64_t snapshot_term = 0;  // 0 if it has no snapshot.
  uint64_t last_term = 0;
  std::optional<LogId> last_log;  // Of `last_term`.
};

// FindMarker, which also replaces `summary`.
Task<Result<pb::BindingMarker>> FindMarker(PoolAccess& pool, ShardId shard, MarkerSummary& summary,
                                           TimePoint deadline);

// ReadBinding, which also fails with kCorrupt if the marker shows the binding to be outdated (S30).
// Updates `summary`, and does not read a snapshot again that it already describes.
Task<Result<BindingRevision>> ReadVerifiedBinding(PoolAccess& pool, ShardId shard,
                                                  MarkerSummary& summary, TimePoint deadline);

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

// Returns true if a load of the shard starts with the snapshot in its marker (S36).
inline bool StartsUnloaded(const pb::Binding& binding) {
  return !binding.terms().empty() && binding.terms(0).log_id() == 0;
}

// Returns the term that the marker has reached before `binding` was written.
inline uint64_t GetMinMarkerTerm(const pb::Binding& binding) {
  return GetOldestTermNumber(binding) - (StartsUnloaded(binding) ? 1 : 0);
}

}  // namespace deed
