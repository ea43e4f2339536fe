// The protocol of `deed import`. docs/migration.md describes it.
#pragma once

#include <cstddef>
#include <functional>
#include <string>

#include "copy/node_client.h"
#include "copy/part_pipeline.h"
#include "migration/selection.h"
#include "migration/source.h"

namespace deed {

// What to do with a part that an earlier run has imported, and that the namespace no longer has.
// kImportOnce imports it if that run has preceded a restart, and otherwise skips it.
enum class RemovedPartPolicy { kFail, kSkip, kImportOnce, kImport };

struct ImportOptions {
  std::string namespace_name;
  Selection selection = {};
  size_t part_depth = 1;    // See VisitSourceParts.
  bool overwrites = false;  // Replaces a part whose content differs.
  bool verifies = false;    // Compares every part with a further read of its source.
  bool checks_md5 = true;
  RemovedPartPolicy removed_part_policy = RemovedPartPolicy::kFail;
  // The caller states that the namespace has had no import whose markers are missing.
  bool is_first_import = false;
  // If the namespace is empty, the import first forgets the markers of its source's names.
  bool restarts = false;
  // The parts may get another sequence offset than those of earlier imports from the same table.
  bool allows_reorder = false;
  PipelineOptions pipeline = {};
  // If set, it receives the error of each part that fails without ending the import.
  std::function<void(const Status&)> on_failed_part = nullptr;
};

// Makes the namespace have the selected parts of `source`. It is safe to cancel and to repeat.
Task<Result<CopyReport>> ImportParts(const NodeClient& node, Source& source, ImportOptions options);

}  // namespace deed
