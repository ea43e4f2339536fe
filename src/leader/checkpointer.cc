#include "leader/checkpointer.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "attempt/replacement.h"
#include "base/logging.h"
#include "log/checkpoint_verification.h"
#include "pool/binding.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kBindingTimeout = 5s;
constexpr size_t kMinPrunedCount = 256;
constexpr size_t kTypicalChangeBytes = 512;
// Encoding a block of receipts takes as long as encoding this many parts.
constexpr size_t kPartsPerReceiptBlock = 8;

// A term is worth a new snapshot once reading its sections costs this many times as much.
constexpr double kMaxReadCostRatio = 2;
// In units of `section_cost_bytes`.
constexpr size_t kMinSnapshotBudget = 8;

Status MakeSealedError(LogId log) {
  return MakeError(StatusCode::kUnavailable, "log {} is sealed", log.ToString());
}

}  // namespace

Checkpointer::Checkpointer(PoolAccess& pool, LogSession& session, EpochTracker& epochs,
                           HoldTable& holds)
    : pool_(pool), session_(session), epochs_(epochs), holds_(holds), runs_(runtime_, [this] {
        return RunCheckpoint();
      }) {}

bool Checkpointer::IsCheckpointDue() const {
  return session_.writer().IsCheckpointDue() || IsRewriteDue() ||
         std::max(session_.min_epoch(), session_.LimitEpoch(epochs_.GetSettledEpoch())) >
             named_epoch_ ||
         session_.first_adoption_time() <= runtime_.GetTime() - tuning_.adoption_checkpoint_delay;
}

Task<bool> Checkpointer::DetectDamage(TimePoint deadline) {
  // The next checkpoint builds on the latest one, so that is the one to verify.
  if (latest_.number() != session_.head().value().checkpoint_number()) {
    std::ignore = co_await Checkpoint(deadline);
  }
  const uint64_t number = session_.head().value().checkpoint_number();
  const Status status =
      number == 0 ? Status() : co_await VerifyCheckpoint(pool_, session_.log(), number, deadline);
  if (!IsDamage(status.code()) || session_.writer().is_ended()) {
    co_return false;
  }
  if (number != session_.head().value().checkpoint_number()) {
    co_return co_await DetectDamage(deadline);  // The collector may have deleted the older one.
  }
  GetLogger().error("rewriting checkpoint {} of log {} from memory: {}; run `deed repair`", number,
                    session_.log().ToString(), status.message());
  min_intact_number_ = latest_.number() + 1;
  co_return true;
}

bool Checkpointer::IsRewriteDue() const {
  return GetOldestRetainedNumber(latest_) <
         std::max(min_intact_number_, session_.head().value().min_checkpoint_number());
}

Task<Status> Checkpointer::RunCheckpoint() {
  session_.erasure().BeginCheckpoint(runtime_.GetTime());
  DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(kNoDeadline));
  if (session_.writer().is_ended()) {
    co_return MakeSealedError(session_.log());
  }
  // Nothing suspends between the raise and the capture, so every later record obeys the new epoch.
  const Epoch epoch =
      std::max(session_.min_epoch(), session_.LimitEpoch(epochs_.GetSettledEpoch()));
  holds_.LogHoldsBelow(epoch);
  session_.RaiseMinEpoch(epoch);
  CheckpointInput input = CaptureInput();
  // S35: a checkpoint without terms still names blobs by their hashes.
  const bool is_erasing = session_.erasure().is_rewriting() && latest_.number() > 0;
  if (!input.segments.empty() || !input.snapshots.empty() || !input.dropped_terms.empty() ||
      IsRewriteDue() || is_erasing) {
    DEED_CO_RETURN_IF_ERROR(co_await WriteCheckpoint(std::move(input)));
  }
  session_.head().SetErasureReport(
      session_.erasure().EndCheckpoint(latest_, epoch, unpruned_terms_));
  DEED_CO_RETURN_IF_ERROR(co_await NameLatest(epoch));
  co_return co_await PruneBindings();
}

Task<Status> Checkpointer::NameLatest(Epoch epoch) {
  // The capture included unproven records. It is the fold of proven slots only from here on (S8).
  DEED_CO_RETURN_IF_ERROR(co_await session_.writer().WaitUntilProven(latest_.position()));
  DEED_CO_RETURN_IF_ERROR(
      co_await session_.head().NameCheckpoint(latest_.number(), latest_.position(), epoch));
  named_epoch_ = epoch;
  co_return Status();
}

CheckpointInput Checkpointer::CaptureInput() {
  CheckpointInput input{.log = session_.log(),

                        .segments = session_.writer().TakeSegments(),
                        .dropped_terms = std::exchange(unlisted_terms_, {})};
  const auto capture = [&](ShardLeader& shard) {
    shard.RecordSnapshot();
    const TermKey key(shard.namespace_name(), shard.term());
    if (!input.snapshots.contains(key)) {
      input.snapshots[key] = shard.state().TakeSnapshot();
    }
  };
  for (const auto& [key, shard] : session_.TakeEditedTerms()) {  // No delta can hold an edit.
    capture(*shard);
  }
  for (const ShardLeaderPointer& shard : session_.TakeAdoptedTerms()) {
    capture(*shard);
    listed_terms_.emplace(TermKey(shard->namespace_name(), shard->term()), shard);
    if (shard->term() > 1) {
      unpruned_terms_.emplace(shard->namespace_name(), shard->term());
    }
  }
  if (IsRewriteDue()) {
    runtime_.Count<"node.checkpoint_rewrites">();
    for (const auto& [key, shard] : listed_terms_) {
      capture(*shard);
    }
  }
  for (const ShardLeaderPointer& shard : SelectDueSnapshots()) {
    capture(*shard);
  }
  return input;
}

// The snapshots that only make loads cheaper take at most as many bytes as the changes do. A log of
// many small tables would otherwise rewrite each for every change. Those that save the most go
// first.
std::vector<ShardLeaderPointer> Checkpointer::SelectDueSnapshots() const {
  const bool is_full =
      IsRewriteDue() || IsFullCheckpointDue(latest_) || session_.erasure().is_rewriting();
  std::vector<ShardLeaderPointer> due_terms;
  std::multimap<double, ShardLeaderPointer, std::greater<>> costly_terms;
  for (const auto& [id, shard] : session_.shards()) {
    if (!is_full && shard->appended_position() <= latest_.position()) {
      continue;
    }
    const pb::Checkpoint::TermState* term =
        FindSnapshot(latest_, {shard->namespace_name(), shard->term()});
    const NamespaceState& state = shard->state();
    const size_t snapshot_bytes = state.EstimateEncodedBytes();
    if (term == nullptr || is_full) {
      due_terms.push_back(shard);

    } else if (const double ratio = GetReadCostRatio(*term, snapshot_bytes, tuning_.log);
               ratio > kMaxReadCostRatio) {
      costly_terms.emplace(ratio, shard);
    }
  }
  const size_t max_bytes =
      std::max(previous_segment_bytes_, kMinSnapshotBudget * tuning_.log.section_cost_bytes);
  size_t size_bytes = 0;
  for (auto term = costly_terms.begin(); term != costly_terms.end() && size_bytes < max_bytes;
       ++term) {
    size_bytes += due_terms.emplace_back(term->second)->state().EstimateEncodedBytes();
  }
  return due_terms;
}

Task<Status> Checkpointer::WriteCheckpoint(CheckpointInput input) {
  size_t part_count = 0;
  for (const auto& [key, snapshot] : input.snapshots) {
    part_count += snapshot.parts.size() + snapshot.receipts.runs.size() +
                  snapshot.receipts.blocks.size() * kPartsPerReceiptBlock;
  }
  previous_segment_bytes_ = 0;
  for (const Cord& segment : input.segments) {
    previous_segment_bytes_ += segment.size();
  }
  part_count += previous_segment_bytes_ / kTypicalChangeBytes + latest_.terms_size();
  // Nothing else reads the terms until the builder returns them, and a log may have 100,000.
  auto terms = std::move(*latest_.mutable_terms());
  input.previous = latest_;
  *input.previous.mutable_terms() = std::move(terms);
  const auto builder = std::make_shared<CheckpointBuilder>(std::move(input), tuning_.log);
  while (true) {
    DEED_CO_RETURN_IF_ERROR(
        co_await WriteObjects(builder, part_count >= tuning_.min_offloaded_part_count));
    if (builder->is_finished()) {
      runtime_.Count<"node.checkpoints">();
      co_return Status();
    }
    // This only tells the collector about the objects. While the log is open, the builder must
    // finish whatever the result, because it holds the only copy of its input.
    runtime_.Count<"node.overflow_checkpoints_named">();
    std::ignore = co_await NameLatest(named_epoch_);
    if (session_.writer().is_ended()) {
      co_return MakeSealedError(session_.log());
    }
  }
}

// Writes the next few objects in parallel, which bounds the memory of a checkpoint of any size.
Task<Status> Checkpointer::WriteObjects(std::shared_ptr<CheckpointBuilder> builder,
                                        bool is_offloaded) {
  const auto build = [builder] {
    BuiltCheckpoint checkpoint = builder->BuildNext();
    ObjectBody body{ObjectKind::kCheckpoint, checkpoint.metadata.SerializeAsString(),
                    std::move(checkpoint.payload)};
    // Only the collector reads them, and a large record has millions.
    ReferenceDeltaList().Swap(checkpoint.metadata.mutable_reference_deltas());
    return std::pair(std::move(checkpoint.metadata), std::move(body));
  };
  Status error;
  TaskScope writes(runtime_);
  for (uint64_t count = 0; count < kMaxUnnamedCheckpointCount && !builder->is_finished(); ++count) {
    ObjectBody body;
    if (is_offloaded) {
      std::tie(latest_, body) = co_await RunOnWorker(runtime_, build);
    } else {
      std::tie(latest_, body) = build();
    }
    writes.Spawn(WriteObject(latest_.number(), std::move(body), error));
  }
  co_await writes.Join();
  co_return error;
}

Task<> Checkpointer::WriteObject(uint64_t number, ObjectBody body, Status& error) {
  const std::string key = ObjectId::ForCheckpoint(session_.log(), number).ToKey();
  Attempt attempt =
      Attempt::Create(key, std::move(body), pool_.CreateAttemptId(), TrafficClass::kBulk);
  attempt.request.upload_progress = session_.head().TrackCheckpointUpload();
  const AttemptOutcome outcome =
      co_await ResolveAttemptToEnd(pool_, std::move(attempt), Priority::kControl);
  if (!std::holds_alternative<Committed>(outcome)) {
    session_.writer().End();
    const auto* unresolved = std::get_if<Unresolved>(&outcome);
    error = unresolved != nullptr
                ? unresolved->cause
                : MakeError(StatusCode::kCorrupt, "{} holds a foreign object", key);
  }
}

Task<Status> Checkpointer::PruneBindings() {
  std::set<TermKey> key_set = unpruned_terms_;
  for (const pb::Checkpoint::TermState& term : latest_.terms()) {
    if (term.is_released()) {
      key_set.emplace(term.namespace_name(), term.term());
    }
  }
  std::vector<TermKey> keys(key_set.begin(), key_set.end());
  std::ranges::rotate(keys, std::ranges::upper_bound(keys, last_pruned_key_));
  Status damage;  // A damaged binding does not delay the others.
  const auto prune = [&](size_t index) -> Task<Status> {
    // A takeover of thousands of terms must not delay the next checkpoint, which continues here.
    if (index >= kMinPrunedCount && session_.writer().IsCheckpointDue()) {
      co_return Status();
    }
    last_pruned_key_ = keys[index];
    const Status status = co_await PruneBinding(keys[index]);
    if (IsDamage(status.code())) {
      damage = status;
      co_return Status();
    }
    co_return status;
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, keys.size(), 32, prune));
  co_return damage;
}

// Drops the predecessors of a term that the named checkpoint contains (S11).
Task<Status> Checkpointer::PruneBinding(TermKey key) {
  const ShardId shard(key.first);
  std::optional<BindingRevision> base;
  if (unpruned_terms_.contains(key)) {
    DEED_CO_ASSIGN_OR_RETURN(base,
                             co_await RaiseBindingMarker(pool_, shard, key.second, session_.log(),
                                                         runtime_.GetTime() + kBindingTimeout));
  }
  const auto prune = [&](pb::Binding& binding) {
    const uint64_t oldest_term = GetOldestTermNumber(binding);
    if (oldest_term >= key.second ||
        !CheckBindingFollowsLog(binding, shard, key.second, session_.log()).ok()) {
      return false;
    }
    binding.mutable_terms()->DeleteSubrange(0, static_cast<int>(key.second - oldest_term));
    return true;
  };
  DEED_CO_ASSIGN_OR_RETURN(
      const BindingRevision binding,
      co_await UpdateBinding(pool_, shard, prune, runtime_.GetTime() + kBindingTimeout,
                             std::move(base)));
  DEED_CO_RETURN_IF_ERROR(CheckBindingFollowsLog(binding.value, shard, key.second, session_.log()));
  if (GetOldestTermNumber(binding.value) >= key.second) {
    unpruned_terms_.erase(key);
  }
  // The checkpoint must hold the release, or a later segment would name a term that it lacks.
  if (GetOldestTermNumber(binding.value) > key.second && FindTerm(latest_, key)->is_released()) {
    if (const auto listed = listed_terms_.extract(key)) {
      session_.ForgetRelease(*listed.mapped());
    }
    unlisted_terms_.insert(std::move(key));
  }
  co_return Status();
}

}  // namespace deed
