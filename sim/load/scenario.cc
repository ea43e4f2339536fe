#include "sim/load/scenario.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include "base/errors.h"

namespace deed::sim::load {
namespace {

Result<Target> ParseTarget(const std::string& text, const std::string& mark) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  double bound = 0;
  if (words.size() != 3 || (words[1] != "<=" && words[1] != ">=") ||
      !absl::SimpleAtod(words[2], &bound) || (mark != "met" && mark != "missed")) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"(key "{}" must be "METRIC <= NUMBER" or "METRIC >= NUMBER", )"
                     R"(with the value "met" or "missed")",
                     text);
  }
  return Target{text, words[0], words[1] == "<=", bound, mark == "missed"};
}

Result<Scenario> ParseScenario(const toml::node& node) {
  if (!node.is_table() || !node.is_homogeneous(toml::node_type::string)) {
    return MakeError(StatusCode::kInvalidArgument, "it must be a table of strings");
  }
  Scenario scenario;
  for (const auto& [key, field] : *node.as_table()) {
    const std::string& value = field.ref<std::string>();
    if (key == "description") {
      scenario.description = value;
    } else if (key == "options") {
      scenario.options = value;
    } else if (key == "control") {
      scenario.control_options = value;
    } else {
      DEED_ASSIGN_OR_RETURN(scenario.targets.emplace_back(),
                            ParseTarget(std::string(key.str()), value));
    }
  }
  return scenario;
}

}  // namespace

Result<std::map<std::string, Scenario>> ReadScenarios(const std::string& path) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                     error.description());
  }
  std::map<std::string, Scenario> scenarios;
  for (const auto& [name, node] : table) {
    const Result<Scenario> scenario = ParseScenario(node);
    DEED_RETURN_IF_ERROR(
        AddContext(scenario.status(), fmt::format("{}: scenario {}", path, name.str())));
    scenarios.emplace(name.str(), *scenario);
  }
  return scenarios;
}

}  // namespace deed::sim::load
