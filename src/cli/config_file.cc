#include "cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "base/errors.h"
#include "base/names.h"
#include "cli/file_io.h"

namespace deed {
namespace {

constexpr size_t kMaxConfigBytes = size_t{64} << 10;

// Returns `value` as the command line would spell it.
Result<std::string> FormatArgument(const toml::node& value, bool is_flag) {
  if (is_flag && value.is_boolean()) {
    return fmt::to_string(value.ref<bool>());
  }
  if (!is_flag && value.is_string() && !value.ref<std::string>().contains('\0')) {
    return value.ref<std::string>();
  }
  if (!is_flag && value.is_number()) {
    return value.is_integer() ? fmt::to_string(value.ref<int64_t>())
                              : fmt::to_string(value.ref<double>());
  }
  return MakeError(StatusCode::kInvalidArgument, "the value must be {}",
                   is_flag ? "true or false" : "a number, or a string without NUL");
}

Status SetOption(CLI::Option* option, const toml::node& value, bool is_skipped) {
  if (option == nullptr || !option->get_configurable()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown key; keys are the options of `deed node --help` without the leading "
                     "dashes, outside any table");
  }
  DEED_ASSIGN_OR_RETURN(std::string argument,
                        FormatArgument(value, /*is_flag=*/option->get_expected_max() == 0));
  try {
    if (!is_skipped) {
      option->add_result(std::move(argument))->run_callback();
    }
  } catch (const CLI::ParseError& error) {
    return {StatusCode::kInvalidArgument, error.what()};
  }
  return {};
}

}  // namespace

Status ApplyConfigFile(const std::string& path, CLI::App& node_command,
                       const std::function<bool(const std::string&)>& is_skipped) {
  DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxConfigBytes));
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "line {} of {}: {}", error.source().begin.line,
                     QuoteText(path), error.description());
  }
  for (const auto& [key, value] : table) {
    const std::string name = "--" + std::string(key.str());
    const Status status =
        SetOption(node_command.get_option_no_throw(name), value, is_skipped(name));
    if (!status.ok()) {
      return AddContext(status, fmt::format("line {} of {}: key {}", key.source().begin.line,
                                            QuoteText(path), QuoteText(key.str())));
    }
  }
  return {};
}

}  // namespace deed
