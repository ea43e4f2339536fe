#pragma once

#include <cstddef>

#include "catalog/namespace_state.h"
#include "runtime/condition.h"

namespace deed {

// Calls `visit` for the resident parts of `state` in name order, and sleeps for
// `step_interval` after every `parts_per_step` parts. Each part that stays throughout is visited
// once; one that is added or removed meanwhile may be visited or not.
template <typename Visit>
Task<> ScanResidentParts(Runtime& runtime, const NamespaceState& state, size_t parts_per_step,
                         Duration step_interval, Visit visit) {
  size_t visited_count = 0;
  PartTable::ResidentCursor cursor(state.part_table(), /*includes_dropped=*/true);
  while (const PartPointer* entry = cursor.Next()) {
    const PartPointer part = *entry;
    visit(part);
    if (++visited_count % parts_per_step == 0) {
      co_await Sleep(runtime, step_interval);
      cursor = PartTable::ResidentCursor(state.part_table(), /*includes_dropped=*/true);
      cursor.SeekAfter(part->name());
    }
  }
}

}  // namespace deed
