#pragma once

#include "sim/context.h"

namespace deed::sim {

// Includes the time in which the collector works off a backlog.
inline constexpr std::chrono::milliseconds kMaxErasureDuration = std::chrono::hours(2);

// S35: the objects that hold both live and removed data are released within the erasure period, and
// deleted when a request on `node` returns. Requires that faults and clients have ended.
Task<> CheckErasure(Context& context, SimNode& node);

}  // namespace deed::sim
