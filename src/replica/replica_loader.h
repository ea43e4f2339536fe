#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "catalog/namespace_state.h"
#include "pool/binding.h"
#include "replica/log_tail_cache.h"
#include "replica/replica_loading.h"
#include "runtime/coalescer.h"

namespace deed {

// Loads a shard from the store alone, and follows its changes (S8, S11).
//
// The accessors describe the latest successful Refresh, and are valid until the caller suspends.
class ReplicaLoader {
 public:
  ReplicaLoader(PoolAccess& pool, LogTailCache& tails, ShardId shard);

  // Brings the state to an instant during this call. Reads only what is new, where it can.
  Task<Status> Refresh(TimePoint deadline) { return refresher_.Run(deadline); }

  // A load continues after the deadlines of its callers, while it makes progress.
  bool IsLoading() const { return refresher_.IsRunning(); }

  // Lets the first Refresh start from `binding`, which may be outdated, instead of reading it.
  void SetInitialBinding(BindingRevision binding) {
    if (!binding_.exists()) {
      binding_ = std::move(binding);
    }
  }

  // Applies the latest view of the current term's log, without reading the binding. The result
  // holds only if that term is still the last one, which the caller's overwrite of the binding must
  // show (S11). Requires a successful Refresh, and that none is running.
  Task<Status> CatchUp(TimePoint deadline);

  // For a caller that uses only a state whose term has ended. See LogTail::PollView.
  void AllowUncheckedEnd() { allows_unchecked_end_ = true; }

  // Returns false unless the accessors still describe a successful Refresh, maybe a later one.
  bool has_state() const { return has_state_; }
  const NamespaceState& state() const { return replica_.state(); }
  const BindingRevision& binding() const { return binding_; }

  // Returns true if the current term is released or its log is sealed, so the state is final (S10).
  bool IsTermEnded() const;

  // Returns the current term's log. Requires that the binding exists and is not unloaded.
  std::shared_ptr<LogTail> GetCurrentTail() const;
  const LogView& GetCurrentView() const { return *current_view_; }

  // Moves the replica out. The next Refresh starts over.
  ShardReplica TakeReplica() {
    has_state_ = false;
    return std::exchange(replica_, ShardReplica(shard_));
  }

 private:
  using ViewMap = std::map<uint64_t, std::shared_ptr<const LogView>>;  // By term.

  bool IsTermInProgress(const ShardReplica& replica) const;
  Task<Status> RunWhileProgressing(Task<Status> load);
  Task<Status> LoadUntilStable(TimePoint deadline);
  Task<Result<BindingRevision>> RereadBinding(const ShardReplica& replica, Status& load_status,
                                              TimePoint deadline);
  Task<Status> Load(ShardReplica& replica, TimePoint deadline);
  Task<Status> LoadUnloadedTerm(ShardReplica& replica, TimePoint deadline);
  Task<Status> PreloadCurrentTerm(ShardReplica& replica, TimePoint deadline);
  Task<Result<ViewMap>> RefreshViews(uint64_t first_term, TimePoint deadline);
  Task<Status> LoadTerm(ShardReplica& replica, uint64_t term, const LogView& view,
                        TimePoint deadline);

  PoolAccess& pool_;
  LogTailCache& tail_cache_;
  const ShardId shard_;
  bool allows_unchecked_end_ = false;
  bool has_state_ = false;
  BindingRevision binding_;
  std::optional<BindingRevision> verified_binding_;  // Read after the views of the current load.
  MarkerSummary marker_;
  std::map<LogId, std::shared_ptr<LogTail>> tails_;
  std::shared_ptr<const LogView> current_view_;
  ShardReplica replica_{shard_};
  Coalescer refresher_;
};

}  // namespace deed
