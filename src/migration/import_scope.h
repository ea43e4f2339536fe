// What one run of an import can know about the other shares of its source.
#pragma once

#include <string>

#include "migration/selection.h"
#include "migration/source_parts.h"

namespace deed {

// The shares of an export on separate disks communicate through the markers of two names that no
// part can have.
struct ImportScope {
  // Selects all names of the source whose indexes the run can read.
  Selection SelectKnownNames() const {
    return {.share = summary.lacks_indexes ? share : Share(), .allows_empty = true};
  }

  // Its marker has the sequence offset that a share has chosen.
  std::string GetOffsetName() const { return '\0' + ("offset " + summary.id); }
  // Its marker states that a share has retired the markers of the others instead of removing them.
  std::string GetRestartName() const { return '\0' + ("restart " + summary.id); }

  Share share;
  ExportSummary summary = {};  // Read only if there are several shares.
  // The run imports an absent name whose marker is retired.
  bool imports_retired_names = false;
};

}  // namespace deed
