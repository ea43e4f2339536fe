// Restores an earlier state of a namespace with ordinary transactions (S67, S90).
#pragma once

#include <functional>
#include <string>

#include "deed/part.h"
#include "deed/part_writer.h"
#include "deed/view.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// The most parts that a leader plans on its own thread.
inline constexpr size_t kPartsPerRestoreTransaction = 1000;

// Reads the files of `part`, which is replaced, and stages them again.
using PartStager = std::function<Task<Result<Upload>>(const Part& part)>;

// The caller's permission in the source namespace of a restore.
enum class SourceAccess { kRead, kWrite };

struct RestoreProgress {
  RestoreReport report;
  std::string next_start_after = {};  // Not empty if the restore stopped at `stop_time`.
};

// Implements Node::Restore. After `stop_time`, it returns as soon as it has processed a part.
Task<Result<RestoreProgress>> RestoreParts(
    Runtime& runtime, NodeCore& core, PartStager stage_part, RestoreRequest request,
    TimePoint stop_time, SourceAccess source_access = SourceAccess::kWrite,
    size_t parts_per_transaction = kPartsPerRestoreTransaction);

}  // namespace deed
