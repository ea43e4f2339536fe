// What one run of an import can know about the other shares of its source.
#pragma once

#include "migration/selection.h"
#include "migration/source_parts.h"

namespace deed {

struct ImportScope {
  // Selects all names of the source whose indexes the run can read.
  Selection SelectKnownNames() const {
    return {.share = summary.lacks_indexes ? share : Share(), .allows_empty = true};
  }

  Share share;
  ExportSummary summary = {};
  // The run imports an absent name whose marker is retired.
  bool imports_retired_names = false;
};

}  // namespace deed
