// Writes unloaded tables and the collector's index into a pool that no server has used yet.
#pragma once

#include "attempt/pool_access.h"
#include "bench/volume/seeded_table.h"

namespace deed {

struct SeedOptions {
  SeedLayout layout;
  // The workers are processes, each of which writes a share of the tables and of the index.
  uint64_t worker_index = 0;
  uint64_t worker_count = 1;
  size_t job_count = 4;  // Of each worker.
};

Task<Status> WriteSeedShare(PoolAccess& pool, SeedOptions options);

// Commits the index. Requires that WriteSeedShare has succeeded for each worker.
Task<Status> InstallSeededIndex(PoolAccess& pool, uint64_t worker_count);

}  // namespace deed
