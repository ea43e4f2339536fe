// The parts of a seeded pool. Each is a function of its index, so any process can build any of
// them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/catalog_run.h"
#include "emulator/synthetic_blobs.h"

namespace deed {

struct SeedLayout {
  // Each blob belongs to exactly one part.
  SyntheticBlobLayout GetBlobLayout() const {
    return {table_count * parts_per_table * blobs_per_part, files_per_blob};
  }

  uint64_t table_count = 1;
  uint64_t parts_per_table = 1000;
  uint32_t blobs_per_part = 10;
  uint32_t files_per_blob = 1;
  // The other bytes of the hash of a file that shares its blob are zero, so its run compresses
  // well.
  size_t random_hash_bytes = sizeof(Sha256Digest);
};

std::string GetSeededTableName(uint64_t table_index);

// Returns the runs with the parts [first_index, end_index) of a table. Their names rise with their
// indexes, and are `part_` and 16 hexadecimal digits that cover their whole range evenly.
std::vector<BuiltCatalogRun> BuildSeededRuns(const SeedLayout& layout, uint64_t table_index,
                                             uint64_t first_index, uint64_t end_index,
                                             uint64_t commit_time_ms);

}  // namespace deed
