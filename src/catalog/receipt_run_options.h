#pragma once

#include <cstddef>

namespace deed {

struct ReceiptRunOptions {
  // A run ends with the block that reaches this size.
  size_t run_bytes = size_t{4} << 20;
  size_t ids_per_block = 256;
  // The number of key runs that are merged at once. A power of two, and at least 2.
  size_t merge_width = 8;
};

}  // namespace deed
