// view and restore.
#include <absl/time/time.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/errors.h"
#include "base/names.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/signal_report.h"

namespace deed {
namespace {

Result<ExitCode> PrintFields(const CommonOptions& options, const Result<Json>& result) {
  DEED_RETURN_IF_ERROR(result.status());
  PrintResult(options, *result, FormatFields(*result));
  return ExitCode::kSuccess;
}

void AddOpenCommand(Program& program, CLI::App& group) {
  const auto request = std::make_shared<OpenViewRequest>();
  const auto run = [request](const CommonOptions& options) -> Result<ExitCode> {
    request->timeout = options.timeout;
    DEED_ASSIGN_OR_RETURN(const auto client, CreateClient(options));
    return PrintFields(options, client->OpenView(*request));
  };
  CLI::App& command =
      program.AddCommand("open", "Keep the current revision of a namespace readable", run, &group);
  command.add_option("NAMESPACE", request->namespace_name, "Namespace")->required();
  AddSecondsOption(command, "--lease", request->lease,
                   "Time after which the view expires unless it is renewed", kMinTimeout);
}

void AddViewIdCommand(Program& program, CLI::App& group, const std::string& name,
                      const std::string& description,
                      Result<Json> (Client::*method)(const ViewRequest&)) {
  const auto request = std::make_shared<ViewRequest>();
  const auto run = [request, method](const CommonOptions& options) -> Result<ExitCode> {
    request->timeout = options.timeout;
    DEED_ASSIGN_OR_RETURN(const auto client, CreateClient(options));
    return PrintFields(options, std::invoke(method, *client, *request));
  };
  CLI::App& command = program.AddCommand(name, description, run, &group);
  command.add_option("NAMESPACE", request->namespace_name, "Namespace")->required();
  command.add_option("VIEW_ID", request->view_id, "View id")->required();
}

void AddListCommand(Program& program, CLI::App& group) {
  const auto namespace_name = std::make_shared<std::string>();
  const auto run = [namespace_name](const CommonOptions& options) -> Result<ExitCode> {
    DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
    return PrintFields(options, client->ListViews(*namespace_name));
  };
  program.AddCommand("ls", "List the open views and the drops that can be undone", run, &group)
      .add_option("NAMESPACE", *namespace_name, "Namespace")
      ->required();
}

struct RestoreArguments {
  RestoreRequest request;
  std::string operation_id;
  std::string time;
  bool allows_empty = false;
};

Result<uint64_t> ParseTimeMs(const std::string& text) {
  absl::Time time;
  if (std::string error; !absl::ParseTime(absl::RFC3339_full, text, &time, &error) ||
                         time < absl::UnixEpoch() || time == absl::InfiniteFuture()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--at must be a time such as 2027-01-31T14:05:00Z, not {}", QuoteText(text));
  }
  return absl::ToUnixMillis(time);
}

// Checks all input before it opens a node.
Result<ExitCode> RunRestore(const CommonOptions& options, const RestoreArguments& arguments) {
  RestoreRequest request = arguments.request;
  request.timeout = options.timeout;
  if (!arguments.operation_id.empty()) {
    DEED_ASSIGN_OR_RETURN(request.before, OperationId::Parse(arguments.operation_id));
  } else if (!arguments.time.empty()) {
    DEED_ASSIGN_OR_RETURN(request.time_ms, ParseTimeMs(arguments.time));
  } else if (request.revision.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "--before, --at or --revision is required");
  }
  if (request.to_namespace.empty() && !request.is_dry_run) {
    return MakeError(StatusCode::kInvalidArgument, "--to is required");
  }
  for (const auto& [flag, text] :
       {std::pair("--to", request.to_namespace), {"--prefix", request.prefix}}) {
    // JSON would replace invalid UTF-8, and so turn a name into another.
    DEED_RETURN_IF_ERROR(text.empty() ? Status() : ValidateName(flag, text, text.size()));
  }
  DEED_ASSIGN_OR_RETURN(const auto client,
                        request.is_dry_run ? CreateReadClient(options) : CreateClient(options));
  SetSignalReport("the restore may be incomplete; repeat the command to continue it");
  DEED_ASSIGN_OR_RETURN(const Json report, client->Restore(request));
  if (report["part_count"] == 0 && !request.prefix.empty() && !request.is_dry_run &&
      !arguments.allows_empty) {
    return MakeError(StatusCode::kNotFound,
                     "the state has no part with prefix {}; pass --allow-empty to accept that",
                     QuoteText(request.prefix));
  }
  return PrintFields(options, report);
}

void AddRestoreCommand(Program& program) {
  const auto arguments = std::make_shared<RestoreArguments>();
  RestoreRequest& request = arguments->request;
  CLI::App& command = program.AddCommand(
      "restore", "Bring back an earlier state of a namespace",
      [arguments](const CommonOptions& options) { return RunRestore(options, *arguments); });
  command.add_option("NAMESPACE", request.namespace_name, "Namespace")->required();
  AddTextOption(command, "--to", request.to_namespace, "NAMESPACE",
                "Namespace that gets the parts; it may be the same");
  CLI::Option* before = AddTextOption(command, "--before", arguments->operation_id, "ID",
                                      "The state before this operation");
  CLI::Option* at =
      AddTextOption(command, "--at", arguments->time, "TIME", "The state at this RFC 3339 time")
          ->excludes(before);
  AddTextOption(command, "--revision", request.revision, "REVISION",
                "The state of a view or a listing")
      ->excludes(before, at);
  AddTextOption(command, "--prefix", request.prefix, "PREFIX", "Only names with this prefix");
  command.add_flag("--keep-existing", request.keeps_existing,
                   "Accept a target with other parts, which keep their names");
  command.add_flag("--restart", request.restarts,
                   "Also bind the parts that were merged, or removed after an earlier restore");
  command.add_flag("--allow-empty", arguments->allows_empty,
                   "Succeed even if no part has the prefix");
  command.add_flag("--dry-run", request.is_dry_run, "Only count the parts of the state");
}

}  // namespace

void AddViewCommands(Program& program) {
  CLI::App& group = program.AddGroup("view", "Keep a revision readable for a long query");
  AddOpenCommand(program, group);
  AddViewIdCommand(program, group, "renew", "Restart the lease of a view", &Client::RenewView);
  AddViewIdCommand(program, group, "release", "End a view", &Client::ReleaseView);
  AddListCommand(program, group);
  AddRestoreCommand(program);
}

}  // namespace deed
