// The command tree of `deed`.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/common_options.h"
#include "cli/option_validators.h"
#include "cli/output.h"
#include "deed/status.h"

namespace deed {

class Program {
 public:
  // Runs after the command line is parsed. The Program prints an error that it returns.
  using Action = std::function<Result<ExitCode>(const CommonOptions&)>;

  Program();

  // Adds a command that only has subcommands, such as `cluster`.
  CLI::App& AddGroup(const std::string& name, const std::string& description);

  // Adds a command with the common options, at the top level or in `group`. The caller adds the
  // command's own options to the result.
  CLI::App& AddCommand(const std::string& name, const std::string& description, Action action,
                       CLI::App* group = nullptr);

  // Parses the command line, runs the selected action and returns the exit code.
  int Run(int argc, char** argv);

 private:
  void AddCommonOptions(CLI::App& command);
  Result<ExitCode> RunSelectedAction();

  CLI::App app_;
  CommonOptions options_;
  std::optional<std::string> config_path_;
  const CLI::App* selected_command_ = nullptr;
  Action selected_action_;
};

inline constexpr std::chrono::milliseconds kMinTimeout{1};

// Adds an option in seconds, with fractions, that sets `duration` to at most a year.
CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name,
                              std::chrono::milliseconds& duration, const std::string& description,
                              std::chrono::milliseconds min_duration = {});

// Adds an option in bytes that accepts suffixes such as KiB and MiB.
CLI::Option* AddBytesOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                            const std::string& description, uint64_t min_bytes = 0);

// Adds an option whose value must not be empty.
CLI::Option* AddTextOption(CLI::App& command, const std::string& name, std::string& text,
                           const std::string& type_name, const std::string& description);

}  // namespace deed
