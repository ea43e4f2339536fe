// Checks each verdict of src/attempt against the writes that the store applied (S1-S4).
//
// The protocol above it tolerates some wrong verdicts, and never writes equal bytes twice where
// that would matter. So nodes also compete, with equal bytes, for keys of their own.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "attempt/attempt.h"
#include "attempt/pool_access.h"
#include "emulator/model/store_model.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {

class AttemptOracle {
 public:
  AttemptOracle(Reporter& reporter, RandomSource& random) : reporter_(reporter), random_(random) {}

  void Observe(const AppliedChange& change);

  // Creates objects and overwrites one register until `end_time`.
  Task<> RunWriter(PoolAccess& pool, Duration mean_think_time, TimePoint end_time);

 private:
  Task<AttemptOutcome> ResolveAndCheck(PoolAccess& pool, Attempt attempt);

  Reporter& reporter_;
  RandomSource& random_;
  std::set<AttemptId> applied_ids_;
  std::map<std::string, uint64_t> write_counts_;
};

}  // namespace deed::sim
