// The TOML file of --config. Its keys are the options of `deed node`, without the dashes.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "deed/status.h"

namespace deed {

// Sets the option of `node_command` that each key names, unless `is_skipped` holds for the option's
// name. Fails, naming the line, for an unknown key or a value that the option rejects.
Status ApplyConfigFile(const std::string& path, CLI::App& node_command,
                       const std::function<bool(const std::string&)>& is_skipped);

}  // namespace deed
