// The output that `deed fsck` and `deed repair` share.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/output.h"
#include "cli/progress.h"
#include "deed/admin.h"

namespace deed {

Json EncodeProblems(const std::vector<FsckProblem>& problems);
std::string FormatProblems(const std::vector<FsckProblem>& problems);

// Returns a value for `on_progress` that updates `line`.
std::function<void(const FsckProgress&)> CreateProgressCallback(ProgressLine& line);

}  // namespace deed
