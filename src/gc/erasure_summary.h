// What a round learns about erasure from the heads of its cut (S35).
#pragma once

#include <cstdint>
#include <vector>

#include "format/collector.pb.h"

namespace deed {

struct LogStatus;

// The number of a request is at least this multiple of the round that was announced before it.
inline constexpr uint64_t kMaxErasureRequestsPerRound = 1000;

// Returns an epoch that is announced after the request with `number`.
inline uint64_t GetErasureRequestEpoch(uint64_t number) {
  return number / kMaxErasureRequestsPerRound + 1;
}

// Returns the number of the request that leaders must execute, or 0.
inline uint64_t GetActiveErasureRequest(const pb::CollectorState& state) {
  return state.clock_ms() < state.erase_until_clock_ms() ? state.erasure_request_number() : 0;
}

// Returns the least epoch of the views that the newest request does not end (S81).
inline uint64_t GetErasureViewEpoch(const pb::CollectorState& state) {
  return state.bounded_erasure_number() == state.erasure_request_number()
             ? state.erasure_view_epoch()
             : UINT64_MAX;
}

bool IsLogOpen(const LogStatus& log);

// `logs` has the heads that the round read after `announced`, and `root` the cut of that round. The
// summary ignores the sealed logs without terms, so an erasure must wait for their retirement.
pb::ErasureSummary SummarizeErasure(const pb::CollectorState& announced,
                                    const pb::ErasureSummary& parent,
                                    const std::vector<LogStatus>& logs, const pb::IndexRoot& root);

}  // namespace deed
