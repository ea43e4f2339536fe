#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "leader/epoch_tracker.h"
#include "leader/hold_table.h"
#include "leader/log_session.h"
#include "log/checkpoint_builder.h"
#include "runtime/coalescer.h"

namespace deed {

// Writes the checkpoints of one log, raises its min_epoch with them, and drops the terms that they
// supersede from bindings and from later checkpoints (S8, S11, S16).
class Checkpointer {
 public:
  Checkpointer(PoolAccess& pool, LogSession& session, EpochTracker& epochs, HoldTable& holds);

  bool IsCheckpointDue() const;

  // Returns once the head names a checkpoint of everything appended before the call.
  Task<Status> Checkpoint(TimePoint deadline) { return runs_.Run(deadline); }

  // Reads the named checkpoint back. If it is damaged, returns true, and the next checkpoint is
  // written from memory alone (S31).
  Task<bool> DetectDamage(TimePoint deadline);

 private:
  bool IsRewriteDue() const;
  Task<Status> RunCheckpoint();
  CheckpointInput CaptureInput();
  std::vector<ShardLeaderPointer> SelectDueSnapshots() const;
  Task<Status> WriteCheckpoint(CheckpointInput input);
  Task<Status> WriteObjects(std::shared_ptr<CheckpointBuilder> builder, bool is_offloaded);
  Task<> WriteObject(uint64_t number, ObjectBody body, Status& error);
  Task<Status> NameLatest(Epoch epoch);
  Task<Status> PruneBindings();
  Task<Status> PruneBinding(TermKey key);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  LogSession& session_;
  const LeaderTuning& tuning_ = session_.tuning();
  EpochTracker& epochs_;
  HoldTable& holds_;
  pb::Checkpoint latest_;
  Epoch named_epoch_ = 0;  // The min_epoch in the head.
  // Terms in `latest_` whose bindings may still list predecessors.
  std::set<TermKey> unpruned_terms_;
  // Released terms in `latest_` that their bindings no longer list.
  std::set<TermKey> unlisted_terms_;
  // The state of each term that its binding may list, also after its release, for a rewrite.
  std::map<TermKey, ShardLeaderPointer> listed_terms_;
  TermKey last_pruned_key_;
  uint64_t min_intact_number_ = 0;     // Checkpoints with lower numbers may be damaged.
  size_t previous_segment_bytes_ = 0;  // The metadata that the latest checkpoint has folded.
  Coalescer runs_;
};

}  // namespace deed
