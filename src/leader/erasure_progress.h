#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "format/change.h"
#include "format/control.pb.h"
#include "log/checkpoint.h"
#include "runtime/runtime.h"

namespace deed {

class RetentionClock;
class ShardLeader;

// See catalog/erasure_state.h.
uint64_t GetErasedEpoch(const ShardLeader& shard);

// The erased epoch of one log (S35): the least of those of its terms, its checkpoints and its
// holds. The sections of a checkpoint keep removed manifests until every snapshot is rewritten.
class ErasureProgress {
 public:
  // `min_epoch` is the first one of the log, which has written nothing before it.
  explicit ErasureProgress(uint64_t min_epoch)
      : repacked_epoch_(min_epoch), rewritten_epoch_(min_epoch), checkpoint_min_epoch_(min_epoch) {}

  // Schedules a rewrite of all snapshots for each `period` after `now`.
  void Start(TimePoint now, Duration period);

  // In the following methods, `min_epoch` is the current one of the log.
  void RecordAdoption(const ShardLeader& shard, uint64_t min_epoch);
  // A released term counts until its successor's head has named a checkpoint with its parts.
  void ForgetTerm(const ShardLeader& shard) { UncountTerm(GetErasedEpoch(shard)); }
  // Stores in `change`, which is about to be appended, how it lowers the epoch of `shard` (S123).
  void PrepareChange(ShardLeader& shard, uint64_t min_epoch, RetentionClock& clock, Change& change);

  // All shards of the log have reached `epoch`.
  void RecordRepack(uint64_t epoch) { repacked_epoch_ = std::max(repacked_epoch_, epoch); }
  void set_has_unerased_holds(bool value) { has_unerased_holds_ = value; }
  void set_unerased_bytes(uint64_t value) { unerased_bytes_ = value; }

  // Decides whether the checkpoint that starts now rewrites all snapshots.
  void BeginCheckpoint(TimePoint now);
  bool is_rewriting() const { return is_rewriting_; }

  // Returns the report for a head that names that checkpoint. The markers of `unpruned_terms` may
  // still hold parts that are removed (S36).
  pb::ErasureReport EndCheckpoint(const pb::Checkpoint& checkpoint, uint64_t min_epoch,
                                  const std::set<TermKey>& unpruned_terms);

 private:
  void CountTerm(uint64_t epoch, uint64_t min_epoch);
  void UncountTerm(uint64_t epoch);

  Duration period_ = Duration::zero();
  TimePoint rewrite_time_ = kNoDeadline;
  uint64_t repacked_epoch_;
  uint64_t rewritten_epoch_;
  uint64_t checkpoint_min_epoch_;                // Of the latest checkpoint.
  std::map<uint64_t, size_t> term_counts_;       // By erased epoch.
  uint64_t term_epoch_ = 0;                      // The least of them when the checkpoint began.
  std::map<TermKey, uint64_t> adoption_epochs_;  // Of the unpruned terms.
  // The least epoch that a shard has arrived with or fallen to, by the `min_epoch` at that time.
  std::map<uint64_t, uint64_t> low_epochs_;
  uint64_t unerased_bytes_ = 0;
  bool has_unerased_holds_ = false;
  bool is_rewriting_ = false;
};

}  // namespace deed
