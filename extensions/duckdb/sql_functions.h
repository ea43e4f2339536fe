// The table functions deed_wait, deed_abort and deed_status.
#pragma once

#include "duckdb/main/extension/extension_loader.hpp"

namespace duckdb::deedstore {

void RegisterSqlFunctions(ExtensionLoader& loader);

}  // namespace duckdb::deedstore
