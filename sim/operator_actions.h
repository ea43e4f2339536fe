// What an operator does to the collector while the nodes run it too.
#pragma once

#include "sim/context.h"

namespace deed::sim {

// Runs another actor in `node`'s process, as `deed gc run` does.
Task<> RunCompetingCollector(Context& context, SimNode& node);

// Runs fsck, sometimes with a rebuild of the index. It must report no problem.
Task<> RunFsck(Context& context, SimNode& node, bool must_succeed);

// Runs the upgrade as a process does that has lagged while another finished it.
Task<> RepeatUpgrade(Context& context, SimNode& node);

// Pauses the collector and resumes it, or suspends it for a while.
Task<> InterruptCollector(Context& context, SimNode& node);

}  // namespace deed::sim
