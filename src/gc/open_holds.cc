#include "gc/open_holds.h"

#include "base/errors.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxHoldReadsInFlight = 32;

// Returns a later checkpoint if another actor has deleted that of `cut` meanwhile.
Task<Result<pb::Checkpoint>> ReadCheckpointFromCut(PoolAccess& pool, const pb::LogCut& cut,
                                                   TimePoint deadline) {
  const LogId log{cut.log_id()};
  for (uint64_t number = cut.has_sealed() ? 0 : cut.checkpoint_number(); number != 0;) {
    Result<pb::Checkpoint> checkpoint = co_await ReadCheckpoint(pool, log, number, deadline);
    if (checkpoint.code() != StatusCode::kMissingObject) {
      co_return checkpoint;
    }
    DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head, co_await FindHead(pool, log, deadline));
    if (head.value.state() != pb::Head::OPEN) {
      break;
    }
    if (head.value.checkpoint_number() <= number) {
      co_return checkpoint;
    }
    number = head.value.checkpoint_number();
  }
  co_return pb::Checkpoint();
}

}  // namespace

Task<Result<OpenHoldMap>> ReadOpenHolds(PoolAccess& pool, const pb::IndexRoot& root,
                                        TimePoint deadline) {
  OpenHoldMap holds;
  const auto add_holds = [&](size_t index) -> Task<Status> {
    const pb::LogCut& cut = root.cut(static_cast<int>(index));
    DEED_CO_ASSIGN_OR_RETURN(const pb::Checkpoint checkpoint,
                             co_await ReadCheckpointFromCut(pool, cut, deadline));
    for (const pb::ReferenceDelta& hold : checkpoint.open_holds()) {
      holds[hold.object_id()] = {cut.log_id()};
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, root.cut_size(), kMaxHoldReadsInFlight, add_holds));
  co_return holds;
}

}  // namespace deed
