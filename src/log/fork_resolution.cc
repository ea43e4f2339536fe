#include "log/fork_resolution.h"

#include <algorithm>
#include <map>
#include <string>

#include "attempt/replacement.h"
#include "log/log_tail.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 16;
constexpr Duration kTimeout = 30s;

using SegmentMap = std::map<uint64_t, SegmentPointer>;

Task<Result<SegmentMap>> ReadSegments(PoolAccess& pool, LogId log, uint64_t first_sequence,
                                      size_t count, TimePoint deadline) {
  SegmentMap segments;
  const auto read = [&](size_t index) -> Task<Status> {
    const Result<SlotObject> slot = co_await ReadSlot(pool, log, first_sequence + index, deadline);
    if (slot.ok() && slot->segment != nullptr) {
      segments[first_sequence + index] = slot->segment;
    }
    co_return IsDamage(slot.code()) ? Status() : slot.status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(pool.runtime, count, kMaxRequestsInFlight, read));
  co_return segments;
}

}  // namespace

Task<Status> WithdrawForkedSegments(PoolAccess& pool, LogWriter& writer) {
  DEED_CHECK(writer.is_ended());
  if (!writer.MayHaveForked()) {
    co_return Status();
  }
  co_await writer.WaitForWrites();
  const std::map<uint64_t, std::string> own_ids = writer.GetUnansweredAttemptIds();
  if (own_ids.empty()) {
    co_return Status();
  }
  const TimePoint deadline = pool.runtime.GetTime() + kTimeout;
  DEED_CO_ASSIGN_OR_RETURN(const SegmentMap segments,
                           co_await ReadSegments(pool, writer.log(), own_ids.begin()->first,
                                                 own_ids.size() + kMaxRepeatDistance, deadline));
  uint64_t fork_position = UINT64_MAX;
  const auto add_version = [&](uint64_t sequence, const std::string& attempt_id) {
    if (const auto own = own_ids.find(sequence);
        own != own_ids.end() && own->second != attempt_id) {
      fork_position = std::min(fork_position, sequence);
    }
  };
  for (const auto& [sequence, segment] : segments) {
    add_version(sequence, segment->slot().attempt_id());
    for (const pb::Segment::Copy& copy : segment->copies()) {
      add_version(copy.sequence(), copy.attempt_id());
    }
  }
  // Each is withdrawn before its predecessor, so no reader takes a remainder for the log.
  for (auto own = own_ids.rbegin(); own != own_ids.rend() && own->first >= fork_position; ++own) {
    const auto stored = segments.find(own->first);
    if (stored != segments.end() && stored->second->slot().attempt_id() == own->second) {
      DEED_CO_RETURN_IF_ERROR((co_await FenceHead(pool, writer.log(), deadline)).status());
      pool.runtime.Count<"log.withdrawn_segments">();
      DEED_CO_RETURN_IF_ERROR(
          co_await RestoreObject(pool, ObjectId::ForSegment(writer.log(), own->first).ToKey(),
                                 EncodeSeal(own->first, writer.effective_position()), deadline));
    }
  }
  co_return Status();
}

}  // namespace deed
