// log.
#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/file_io.h"

namespace deed {
namespace {

struct LogArguments {
  std::string namespace_name;
  std::string name;       // Empty selects all.
  std::string principal;  // The same.
};

// Leaves only the selected parts in `entry`. Returns false if it has no selected change.
bool FilterLogEntry(const LogArguments& arguments, Json& entry) {
  if (!entry.is_object() || !entry["added"].is_array() || !entry["removed"].is_array() ||
      (!arguments.principal.empty() && GetString(entry, "principal") != arguments.principal)) {
    return false;
  }
  if (arguments.name.empty()) {
    return true;
  }
  for (const char* kind : {"removed", "added"}) {
    std::erase_if(entry[kind].get_ref<Json::array_t&>(),
                  [&](const Json& part) { return GetString(part, "name") != arguments.name; });
  }
  return !entry["removed"].empty() || !entry["added"].empty() || entry.contains("parts_omitted") ||
         (entry.contains("dropped_prefix") &&
          arguments.name.starts_with(GetString(entry, "dropped_prefix")));
}

// Returns one line for each part.
std::string FormatLogEntry(const Json& entry) {
  const std::string principal = GetString(entry, "principal");
  const std::string head =
      fmt::format("{}\t{}\t{}\t", FormatTimestamp(entry.value("commit_time_ms", Json())),
                  principal.empty() ? "-" : FormatValue(principal),
                  FormatValue(GetString(entry, "operation_id")));
  std::string text;
  if (entry.contains("dropped_prefix")) {
    text += fmt::format("{}dropped\t{}*\n", head, FormatValue(entry["dropped_prefix"]));
  }
  if (entry.contains("parts_omitted")) {
    text += head + "omitted\n";
  }
  for (const char* kind : {"removed", "added"}) {
    for (const Json& part : entry[kind]) {
      text += fmt::format("{}{}\t{}\t{}\n", head, kind, FormatValue(GetString(part, "name")),
                          FormatValue(GetString(part, "version")));
    }
  }
  return text;
}

Status PrintLogEntries(const CommonOptions& options, const LogArguments& arguments, Json entries) {
  std::string text;
  for (Json& entry : entries) {
    if (FilterLogEntry(arguments, entry)) {
      text += options.is_json ? FormatJson(entry) : FormatLogEntry(entry);
    }
  }
  return WriteBytes(stdout, "standard output", text);
}

// Returns entries for the drops that can still be undone, and that precede `first_page` of the log.
// Their receipts outlast the segments from which the log is read.
Result<Json> ListEarlierDrops(Client& client, const std::string& namespace_name,
                              const Json& first_page) {
  std::set<std::string> logged_ids;
  for (const Json& entry : first_page) {
    logged_ids.insert(GetString(entry, "operation_id"));
  }
  DEED_ASSIGN_OR_RETURN(Json views, client.ListViews(namespace_name));
  Json entries = Json::array();
  for (Json& drop : views["drops"]) {
    const std::string id_text = GetString(drop, "operation_id");
    DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(id_text));
    if (logged_ids.contains(id_text) ||
        (!first_page.empty() && drop["time_ms"] > first_page[0].value("commit_time_ms", Json()))) {
      continue;
    }
    DEED_ASSIGN_OR_RETURN(const Json outcome, client.WaitForOperation({namespace_name, id}));
    for (const Json& prefix : drop["prefixes"]) {
      entries.push_back({{"operation_id", id_text},
                         {"principal", GetString(outcome, "principal")},
                         {"commit_time_ms", drop["time_ms"]},
                         {"added", Json::array()},
                         {"removed", Json::array()},
                         {"dropped_prefix", prefix}});
    }
  }
  return entries;
}

Result<ExitCode> PrintLog(const CommonOptions& options, const LogArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  ChangeRequest request{
      .namespace_name = arguments.namespace_name, .timeout = options.timeout, .reads_log = true};
  DEED_ASSIGN_OR_RETURN(Json page, client->ReadChanges(request));
  DEED_ASSIGN_OR_RETURN(Json drops,
                        ListEarlierDrops(*client, request.namespace_name, page["changes"]));
  DEED_RETURN_IF_ERROR(PrintLogEntries(options, arguments, std::move(drops)));
  while (!page["changes"].empty()) {
    DEED_RETURN_IF_ERROR(PrintLogEntries(options, arguments, std::move(page["changes"])));
    request.after = GetString(page, "revision");
    DEED_ASSIGN_OR_RETURN(page, client->ReadChanges(request));
  }
  return ExitCode::kSuccess;
}

}  // namespace

void AddLogCommand(Program& program) {
  const auto arguments = std::make_shared<LogArguments>();
  CLI::App& command = program.AddCommand(
      "log", "Print who has changed a namespace, as far back as that is retained",
      [arguments](const CommonOptions& options) { return PrintLog(options, *arguments); });
  command.add_option("NAMESPACE", arguments->namespace_name, "Namespace")->required();
  AddTextOption(command, "--name", arguments->name, "NAME", "Only the changes of this part");
  AddTextOption(command, "--principal", arguments->principal, "PRINCIPAL",
                "Only the changes by this principal, such as token:ingest");
}

}  // namespace deed
