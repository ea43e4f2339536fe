// The protocol of `deed export`. docs/migration.md describes it.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "copy/node_client.h"
#include "copy/part_pipeline.h"
#include "deed/limits.h"
#include "migration/export_target.h"
#include "migration/selection.h"

namespace deed {

struct ExportOptions {
  std::string namespace_name;
  std::string output_directory;  // For error messages.
  Selection selection = {};
  // An open view. By default, the export opens one with `lease`, and releases it at its end.
  std::string view_id = {};
  std::chrono::milliseconds lease{kMaxViewLeaseMs};
  bool has_objects = false;  // Each part of one file becomes a file instead of a directory.
  PipelineOptions pipeline = {};
};

// Writes the selected parts of one instant to `target`. It is safe to cancel, and a repetition
// continues at the same instant.
Task<Result<CopyReport>> ExportParts(const NodeClient& node, std::shared_ptr<ExportTarget> target,
                                     ExportOptions options);

}  // namespace deed
