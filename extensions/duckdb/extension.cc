// The entry point: registers the database type "deed".
#include <string>
#include <string_view>
#include <utility>

#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/parser/parsed_data/attach_info.hpp"
#include "duckdb/planner/operator/logical_simple.hpp"
#include "duckdb/storage/storage_extension.hpp"
#include "extensions/duckdb/commit_statement.h"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/join_filters.h"
#include "extensions/duckdb/part_file_system.h"
#include "extensions/duckdb/sql_functions.h"
#include "extensions/duckdb/transaction_manager.h"

namespace duckdb::deedstore {
namespace {

// DuckDB takes a path that starts with s3:// for a database file: it requires the extension httpfs,
// and attaches the path read-only. So the path has this prefix between the plan and AttachPool.
constexpr std::string_view kPoolUrlPrefix = "pool=";

void PrefixPoolUrl(OptimizerExtensionInput& /*input*/, unique_ptr<LogicalOperator>& plan) {
  if (plan->type != LogicalOperatorType::LOGICAL_ATTACH) {
    return;
  }
  auto& info = plan->Cast<LogicalSimple>().info->Cast<AttachInfo>();
  const auto type = info.options.find("type");
  if (type != info.options.end() && StringUtil::CIEquals(type->second.ToString(), kCatalogType)) {
    type->second = Value(kCatalogType);
    info.path.insert(0, kPoolUrlPrefix);
  }
}

unique_ptr<Catalog> AttachPool(optional_ptr<StorageExtensionInfo> /*storage_info*/,
                               ClientContext& context, AttachedDatabase& database,
                               const string& /*name*/, AttachInfo& info, AttachOptions& options) {
  if (!DBConfig::GetConfig(context).options.enable_external_access) {
    throw PermissionException("Attaching a pool needs the setting enable_external_access");
  }
  const size_t url_offset = info.path.starts_with(kPoolUrlPrefix) ? kPoolUrlPrefix.size() : 0;
  return make_uniq<PoolCatalog>(database,
                                ParseAttachOptions(context, info.path.substr(url_offset), options));
}

void RegisterExtension(ExtensionLoader& loader) {
  DatabaseInstance& instance = loader.GetDatabaseInstance();
  auto storage = make_uniq<StorageExtension>();
  storage->attach = AttachPool;
  storage->create_transaction_manager = [](optional_ptr<StorageExtensionInfo>,
                                           AttachedDatabase& database, Catalog& catalog) {
    return CreateTransactionManager(database, catalog.Cast<PoolCatalog>());
  };
  instance.config.storage_extensions[kCatalogType] = std::move(storage);
  instance.config.optimizer_extensions.emplace_back().optimize_function = PrefixPoolUrl;
  instance.config.optimizer_extensions.emplace_back().optimize_function = ReplaceCommitOperator;
  instance.config.optimizer_extensions.emplace_back().optimize_function = RemoveUnsafeJoinFilters;
  instance.GetFileSystem().RegisterSubSystem(CreatePartFileSystem());
  RegisterConnectionStates(instance);
  RegisterSqlFunctions(loader);
}

}  // namespace
}  // namespace duckdb::deedstore

extern "C" DUCKDB_CPP_EXTENSION_ENTRY(deed, loader) {
  duckdb::deedstore::RegisterExtension(loader);
}
