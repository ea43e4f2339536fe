#pragma once

#include <cstddef>
#include <cstdint>

namespace deed {

struct CatalogRunOptions {
  size_t block_bytes = size_t{64} << 10;  // Before compression.
  size_t run_bytes = size_t{8} << 20;     // A run ends with the entry that reaches this size.
  size_t filter_bits_per_key = 20;
};

struct CompactionOptions {
  // This many adjacent tiers of one size class merge into one. The classes grow by this factor.
  size_t merge_width = 8;
  uint64_t min_class_bytes = uint64_t{64} << 10;
  // A range with fewer dead names is not worth the rewrite of the runs at its ends (S263).
  uint64_t min_excised_count = 8192;
};

}  // namespace deed
