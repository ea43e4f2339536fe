// The options and the result that `import`, `export` and `backup` share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <string_view>

#include "cli/common_options.h"
#include "copy/part_pipeline.h"
#include "migration/selection.h"
#include "server/json.h"

namespace deed {

struct MigrationArguments {
  std::string namespace_name;
  Selection selection;
  PipelineOptions pipeline;
};

// The location of an import's source or a backup's destination.
struct SecondStoreArguments {
  std::string url;
  std::string endpoint;
  std::string region;
};

void AddPipelineOptions(CLI::App& command, PipelineOptions& pipeline);
// Adds NAMESPACE and the shared options.
void AddMigrationOptions(CLI::App& command, MigrationArguments& arguments);

Result<NodeOptions> GetPipelineNodeOptions(const CommonOptions& options,
                                           const PipelineOptions& pipeline);
Result<NodeOptions> GetMigrationNodeOptions(const CommonOptions& options,
                                            const MigrationArguments& arguments);

// Returns the pool's `store` with the settings of `arguments`, and with the credentials in the
// environment variables that start with `variable_prefix`, if there are any.
StoreOptions GetSecondStoreOptions(const SecondStoreArguments& arguments,
                                   const std::string& variable_prefix, StoreOptions store);

// Fails if a key under `key_prefix` of the second store may belong to the pool. `role` names that
// store in an error.
Status CheckNoOverlap(const StoreOptions& pool_options, const StoreOptions& second_options,
                      std::string_view role, const std::string& key_prefix = "");

Json EncodeMigrationReport(const MigrationArguments& arguments, const CopyReport& report);

}  // namespace deed
