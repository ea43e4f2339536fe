#include "cli/program.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cli/config_file.h"
#include "cli/file_io.h"

namespace deed {

namespace {

// CLI11 would take the next argument as the value of `--name=`.
void RejectEmptyValues(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") {
      return;
    }
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(std::string(argument), "the value must not be empty");
    }
  }
}

// CLI11 takes "++" for the end of a command. No real argument has the NUL that hides it.
constexpr std::string_view kDoublePlus = "++";
constexpr std::string_view kHiddenDoublePlus("++\0", 3);

void AddDoublePlusTransforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string value) {
      return value == kHiddenDoublePlus ? std::string(kDoublePlus) : std::move(value);
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    AddDoublePlusTransforms(*subcommand);
  }
}

void ParseArguments(CLI::App& app, std::span<char*> arguments) {
  RejectEmptyValues(arguments);
  std::vector<std::string> reversed_arguments(arguments.rbegin(), arguments.rend());
  if (std::ranges::count(reversed_arguments, kDoublePlus) > 0) {
    std::ranges::replace(reversed_arguments, kDoublePlus, kHiddenDoublePlus);
    AddDoublePlusTransforms(app);
  }
  app.parse(std::move(reversed_arguments));
}

}  // namespace

Program::Program()
    : app_("deedstore: content-addressed parts with proven ownership on an object store", "deed") {
  app_.require_subcommand(0, 1);
  app_.set_version_flag("--version", DEED_VERSION);
  AddCommonOptions(app_);
}

CLI::App& Program::AddGroup(const std::string& name, const std::string& description) {
  return *app_.add_subcommand(name, description)->require_subcommand(1);
}

CLI::App& Program::AddCommand(const std::string& name, const std::string& description,
                              Action action, CLI::App* group) {
  CLI::App& command = *(group == nullptr ? app_ : *group).add_subcommand(name, description);
  command.callback([this, &command, action = std::move(action)] {
    selected_command_ = &command;
    selected_action_ = action;
  });
  AddCommonOptions(command);
  return command;
}

int Program::Run(int argc, char** argv) {
  try {
    ParseArguments(app_, std::span(argv, argc).subspan(std::min(argc, 1)));
  } catch (const CLI::Success& request) {
    return app_.exit(request);
  } catch (const CLI::ParseError& error) {
    const Status usage_error(StatusCode::kInvalidArgument,
                             fmt::format("{} (see --help)", error.what()));
    return std::to_underlying(PrintError(options_, usage_error));
  }
  if (!selected_action_) {
    fmt::print(stderr, "{}", app_.help());
    return std::to_underlying(ExitCode::kInvalidInput);
  }
  Result<ExitCode> result = RunSelectedAction();
  if (result.ok() && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    result = MakeFileError("write", "standard output", errno);
  }
  return std::to_underlying(result.ok() ? *result : PrintError(options_, result.status()));
}

Result<ExitCode> Program::RunSelectedAction() {
  if (config_path_) {
    CLI::App& node_command = *app_.get_subcommand("node");
    const auto is_skipped = [&](const std::string& name) {
      const auto is_given = [&](const CLI::App& command) {
        const CLI::Option* option = command.get_option_no_throw(name);
        return option != nullptr && option->count() > 0;
      };
      // Other commands share the node's common options, but must not assume its identity.
      return is_given(app_) || is_given(*selected_command_) ||
             (name == "--server-id" && selected_command_ != &node_command);
    };
    DEED_RETURN_IF_ERROR(ApplyConfigFile(*config_path_, node_command, is_skipped));
  }
  return selected_action_(options_);
}

void Program::AddCommonOptions(CLI::App& command) {
  const std::string group = "Common options";
  const auto add_text = [&](const char* name, std::string& value, const char* type_name,
                            const char* description) {
    return AddTextOption(command, name, value, type_name, description)->group(group);
  };
  command.add_option("--config", config_path_, "TOML file of node options; flags override it")
      ->check(RequireNonEmpty())
      ->type_name("FILE")
      ->group(group)
      ->configurable(false);
  add_text("--pool", options_.store.pool_url, "URL", "s3://BUCKET/PREFIX (default: DEED_POOL)");
  add_text("--endpoint", options_.store.endpoint, "URL", "Store (default: AWS_ENDPOINT_URL)");
  add_text("--region", options_.store.region, "REGION", "Signing region (default: AWS_REGION)");
  add_text("--ca-file", options_.store.ca_file, "FILE",
           "Trust anchors for the store (default: AWS_CA_BUNDLE)");
  add_text("--sse", options_.store.server_side_encryption, "ALGORITHM",
           "Server-side encryption: AES256, aws:kms or aws:kms:dsse (default: DEED_SSE)");
  add_text("--sse-kms-key-id", options_.store.kms_key_id, "KEY",
           "Its KMS key (default: DEED_SSE_KMS_KEY_ID)");
  command
      .add_flag("--accept-unreadable-lifecycle", options_.store.accepts_unreadable_lifecycle,
                "Write although the store denies reading the bucket's lifecycle rules")
      ->group(group);
  const auto set_addressing_style = [this](const std::string& style) {
    options_.store.addressing_style =
        style == "path" ? AddressingStyle::kPath : AddressingStyle::kVirtualHost;
  };
  command
      .add_option_function<std::string>("--addressing-style", set_addressing_style,
                                        "Position of the bucket in the store's URLs")
      ->check(CLI::IsMember({"path", "virtual"}))
      ->group(group);
  add_text("--dir", options_.cluster_directory, "DIR",
           "Local cluster; supplies the pool, the endpoint and the credentials");
  add_text("--node", options_.node_url, "URL", "Go through this node instead of embedding one")
      ->configurable(false);
  add_text("--node-ca-file", options_.node_ca_file, "FILE", "Trust anchors for an https:// --node");
  add_text("--token-file", options_.token_file, "FILE", "API bearer token (default: DEED_TOKEN)");
  add_text("--server-id", options_.server_id, "ID", "Owner of the parts that this process binds");
  AddSecondsOption(command, "--timeout", options_.timeout, "Bound on each wait", kMinTimeout)
      ->group(group);
  command.add_flag("--json", options_.is_json, "Print the result as JSON")->group(group);
}

CLI::Option* AddSecondsOption(CLI::App& command, const std::string& name,
                              std::chrono::milliseconds& duration, const std::string& description,
                              std::chrono::milliseconds min_duration) {
  using Seconds = std::chrono::duration<double>;
  constexpr Seconds kMaxDuration = std::chrono::days(365);
  const auto set_duration = [&duration](const double& seconds) {
    // A positive value is never rounded to 0, which some options give a meaning of its own.
    duration =
        std::chrono::milliseconds(seconds > 0 ? std::max(1LL, std::llround(seconds * 1000)) : 0);
  };
  return command.add_option_function<double>(name, set_duration, description)
      ->check(RequireDecimal(Seconds(min_duration).count(), kMaxDuration.count()))
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", Seconds(duration).count()));
}

CLI::Option* AddBytesOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                            const std::string& description, uint64_t min_bytes) {
  return command.add_option(name, bytes, description)
      ->transform(RequireByteCount(min_bytes))
      ->type_name("BYTES")
      ->capture_default_str();
}

CLI::Option* AddTextOption(CLI::App& command, const std::string& name, std::string& text,
                           const std::string& type_name, const std::string& description) {
  return command.add_option(name, text, description)
      ->check(RequireNonEmpty())
      ->type_name(type_name);
}

}  // namespace deed
