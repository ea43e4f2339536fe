// An *identity part* tells an engine that its table has all its data parts (docs/duckdb.md). So a
// restore or an import binds it after those, unless its prefix is the whole name of that part.
#pragma once

#include <string_view>

namespace deed {

inline constexpr const char* kEngineDataPrefix = "data/";

// An identity part also has no files.
inline bool IsIdentityPartName(std::string_view name) { return name.starts_with("table/"); }

}  // namespace deed
