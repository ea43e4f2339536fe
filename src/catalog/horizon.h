// The receipt horizon (S14).
#pragma once

#include <cstdint>
#include <optional>

#include "catalog/namespace_state.h"

namespace deed {

// Returns the length of the intervals in which a leader logs that it serves a namespace.
uint64_t GetServiceIntervalMs(uint64_t receipt_retention_ms);

// Returns the horizon that a healthy leader logs at `now_ms`, or nullopt if none is due.
//
// The horizon passes a time only after enough later intervals had service, so an outage or a clock
// jump counts as one interval. It never passes the newest receipt.
std::optional<pb::Horizon> AdvanceHorizon(const NamespaceState& state, uint64_t now_ms,
                                          uint64_t receipt_retention_ms);

}  // namespace deed
