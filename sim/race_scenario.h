// Scenarios that delay one step of one node while the others do what would make that step unsafe.
// The main scenario reaches these interleavings in about one of a thousand seeds.
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

// A node loses its table, or lags behind the collector, while it serves reads. Each read must show
// every part that was acknowledged before it (S8, S10, S15).
SeedResult RunStaleReadScenario(uint64_t seed, bool is_tracing);

// A node publishes or clones bytes whose last reference is removed and collected meanwhile. If that
// commits, the part must stay readable (S16, S17, S19, S20).
SeedResult RunLateReferenceScenario(uint64_t seed, bool is_tracing);

// A writer loses a reply, and reads the register back after many later revisions (S3).
SeedResult RunContendedRegisterScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
