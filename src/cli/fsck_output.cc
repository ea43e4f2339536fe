#include "cli/fsck_output.h"

#include <fmt/core.h>

#include <utility>

#include "format/shard_name.h"

namespace deed {

Json EncodeProblems(const std::vector<FsckProblem>& problems) {
  Json json = Json::array();
  for (const FsckProblem& problem : problems) {
    json.push_back({{"kind", GetProblemName(problem.kind)},
                    {"object_key", problem.object_key},
                    {"namespace", FormatShardName(problem.namespace_name)},
                    {"part", problem.part_name},
                    {"message", problem.message}});
  }
  return json;
}

std::string FormatProblems(const std::vector<FsckProblem>& problems) {
  std::string text;
  for (const FsckProblem& problem : problems) {
    text += fmt::format("{}: {}\n", GetProblemName(problem.kind), FormatValue(problem.message));
    for (const auto& [label, value] :
         {std::pair("object", problem.object_key),
          std::pair("namespace", FormatShardName(problem.namespace_name)),
          std::pair("part", problem.part_name)}) {
      text += value.empty() ? "" : fmt::format("  {}: {}\n", label, FormatValue(value));
    }
  }
  return text;
}

std::function<void(const FsckProgress&)> CreateProgressCallback(ProgressLine& line) {
  return [&line](const FsckProgress& progress) {
    line.Update([&progress] {
      return fmt::format(
          "{}: {}{}", progress.phase, progress.completed_count,
          progress.total_count > 0 ? fmt::format(" of {}", progress.total_count) : "");
    });
  };
}

}  // namespace deed
