#include "repack/arrival_relocator.h"

#include <algorithm>
#include <utility>

#include "catalog/erasure_state.h"
#include "gc/erasure_summary.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Further parts stay unlocked until their next arrival, or until their shard is verified.
constexpr size_t kMaxArrivalCountPerBatch = 1024;
constexpr size_t kMaxRunningArrivalBatchCount = 4;
// Half of the default timeout of a commit. The relocation continues without the locks.
constexpr Duration kMaxArrivalLockDuration = 15s;

}  // namespace

ArrivalRelocator::~ArrivalRelocator() {
  tasks_.CancelAll();
  std::ranges::for_each(batches_, ReleaseLocks);
}

void ArrivalRelocator::ObserveChange(const ShardLeader& shard, const Change& change) {
  const uint64_t request_number = epochs_.erasure_request_number();
  if (request_number == 0 || change.header.is_relocation() || change.header.is_move() ||
      change.header.is_transfer()) {
    return;
  }
  // Until the log has joined that round, a new pack has an earlier epoch too.
  const Epoch epoch = GetErasureRequestEpoch(request_number);
  if (session_.min_epoch() < epoch) {
    return;
  }
  pb::Scope scope;
  for (const PartPointer& part : change.added) {
    if (GetIncomingErasedEpoch(*part) >= epoch) {
      continue;
    }
    if (batches_.empty() || batches_.back().is_closed) {
      tasks_.Spawn(RelocateBatch(batches_.emplace(batches_.end())));
    }
    Batch& batch = batches_.back();
    if (batch.references.size() == kMaxArrivalCountPerBatch) {
      break;
    }
    batch.epoch = epoch;
    batch.references.push_back({shard.namespace_name(), part, shard.MayBeInSnapshot(*part)});
    scope.add_names(std::string(part->name()));
  }
  if (!scope.names().empty()) {
    LockNames(session_.Find(shard.id()), std::move(scope), batches_.back());
  }
}

// The lock only delays writers, so it may overlap that of the try which has bound the names.
void ArrivalRelocator::LockNames(const ShardLeaderPointer& shard, pb::Scope scope, Batch& batch) {
  runtime_.Count<"repack.locked_arrivals">(scope.names_size());
  std::ranges::sort(*scope.mutable_names());
  const uint64_t try_id = ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1;
  LockTable::Lock lock{
      .state = LockTable::State::kGranted, .token = try_id, .inquiry_time = TimePoint::max()};
  lock.intent.set_try_id(try_id);
  lock.intent.set_home_shard(shard->namespace_name());
  *lock.intent.mutable_scope() = std::move(scope);
  shard->control().locks().Add(std::move(lock));
  batch.locks.emplace_back(shard, try_id);
}

Task<> ArrivalRelocator::RelocateBatch(std::list<Batch>::iterator batch) {
  const TimePoint release_time = runtime_.GetTime() + kMaxArrivalLockDuration;
  const bool may_start = co_await tasks_.Join(kMaxRunningArrivalBatchCount, release_time);
  batch->is_closed = true;
  TaskScope scope(runtime_);
  if (may_start) {
    SpawnFuture(scope, isolator_.MoveEarlierSpans(std::move(batch->references), batch->epoch));
  }
  co_await scope.Join(0, release_time);
  ReleaseLocks(*batch);
  co_await scope.Join();
  batches_.erase(batch);
}

void ArrivalRelocator::ReleaseLocks(Batch& batch) {
  for (const auto& [shard, try_id] : std::exchange(batch.locks, {})) {
    shard->control().locks().Erase(try_id);
    shard->gate().NotifyChange();
  }
}

}  // namespace deed
