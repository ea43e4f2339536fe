// The options and the result that `import` and `export` share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "cli/common_options.h"
#include "cli/migration/part_pipeline.h"
#include "cli/migration/selection.h"
#include "server/json.h"

namespace deed {

struct MigrationArguments {
  std::string namespace_name;
  Selection selection;
  PipelineOptions pipeline;
};

// Adds NAMESPACE and the shared options.
void AddMigrationOptions(CLI::App& command, MigrationArguments& arguments);

Result<NodeOptions> GetMigrationNodeOptions(const CommonOptions& options,
                                            const MigrationArguments& arguments);

Json EncodeMigrationReport(const MigrationArguments& arguments, const MigrationReport& report);

}  // namespace deed
