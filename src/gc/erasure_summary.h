// What a round learns about erasure from the heads of its cut (S35).
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "format/collector.pb.h"
#include "runtime/hash.h"

namespace deed {

struct LogStatus;

// Bounds the lists of one report.
inline constexpr size_t kMaxPendingErasureCount = 1024;

// For a shard's name or an encoded object id. A collision only delays an erasure.
inline uint32_t HashPendingName(std::string_view name) { return ComputeCrc32c(name); }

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
