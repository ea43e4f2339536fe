// watch.
#include <fmt/core.h>

#include <cerrno>
#include <chrono>
#include <memory>
#include <optional>
#include <thread>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/file_io.h"

namespace deed {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{200};

struct WatchArguments {
  ChangeRequest request;
  bool is_once = false;
};

// With --json, each transaction is one line. Only the last of a page has a revision.
std::string FormatChanges(const CommonOptions& options, const Json& page) {
  std::string text;
  const Json& changes = page["changes"];
  for (size_t index = 0; index < changes.size(); ++index) {
    Json change = changes[index];
    if (options.is_json) {
      if (index + 1 == changes.size()) {
        change["revision"] = page["revision"];
      }
      text += FormatJson(change);
      continue;
    }
    for (const char* kind : {"removed", "added"}) {
      for (const Json& part : change[kind]) {
        text += fmt::format("{}\t{}\t{}\t{}{}\n", kind, FormatValue(GetString(part, "name")),
                            FormatValue(GetString(part, "version")),
                            FormatValue(GetString(change, "operation_id")),
                            FormatAttributeColumn(part));
      }
    }
  }
  if (!options.is_json && !text.empty()) {
    text += fmt::format("revision\t{}\n", FormatValue(page["revision"]));
  }
  return text;
}

// Repeats the request until transient errors have lasted for its timeout.
Result<Json> ReadChangesWithRetries(Client& client, const ChangeRequest& request) {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  while (true) {
    Result<Json> page = client.ReadChanges(request);
    const auto now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + request.timeout);
    if (page.ok() || !IsTransient(page.code()) || now >= *deadline) {
      return page;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<ExitCode> PrintChanges(const CommonOptions& options, WatchArguments arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  ChangeRequest& request = arguments.request;
  request.timeout = options.timeout;
  if (request.after.empty()) {  // A retry must not start at a later revision.
    DEED_ASSIGN_OR_RETURN(const Json page, client->ListParts(request.namespace_name, {.limit = 1}));
    request.after = GetString(page, "revision");
  }
  do {
    DEED_ASSIGN_OR_RETURN(const Json page, ReadChangesWithRetries(*client, request));
    DEED_RETURN_IF_ERROR(WriteBytes(stdout, "standard output", FormatChanges(options, page)));
    if (std::fflush(stdout) != 0) {
      return MakeFileError("write", "standard output", errno);
    }
    request.after = GetString(page, "revision");
  } while (!arguments.is_once);
  return ExitCode::kSuccess;
}

}  // namespace

void AddWatchCommand(Program& program) {
  const auto arguments = std::make_shared<WatchArguments>();
  CLI::App& command = program.AddCommand(
      "watch", "Print the changes of a namespace as they commit",
      [arguments](const CommonOptions& options) { return PrintChanges(options, *arguments); });
  command.add_option("NAMESPACE", arguments->request.namespace_name, "Namespace")->required();
  AddTextOption(command, "--after", arguments->request.after, "REVISION",
                "Start after this revision (default: the current one)");
  command.add_flag("--include-attributes", arguments->request.include_attributes,
                   "Also print the attributes of each added part");
  command.add_flag("--once", arguments->is_once, "Exit after the first changes, or the timeout");
}

}  // namespace deed
