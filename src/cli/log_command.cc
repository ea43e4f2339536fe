// log.
#include <fmt/core.h>

#include <algorithm>
#include <deque>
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

// The drops that can still be undone, oldest first. Their receipts outlast the segments from which
// the log is read, and older segments may outlast theirs.
class UndoableDrops {
 public:
  UndoableDrops(Client& client, std::string namespace_name, const Json& drops)
      : client_(client), namespace_name_(std::move(namespace_name)) {
    drops_.assign(drops.begin(), drops.end());
    std::ranges::sort(drops_, {}, [](const Json& drop) { return drop.value("time_ms", Json()); });
  }

  // Returns `page` with entries for the drops that precede one of its entries, and that no page has
  // had. The empty page, which ends the log, gets all remaining ones.
  Result<Json> AddMissingEntries(Json page) {
    std::set<std::string> logged_ids;
    for (const Json& entry : page) {
      logged_ids.insert(GetString(entry, "operation_id"));
    }
    std::erase_if(drops_, [&](const Json& drop) {
      return logged_ids.contains(GetString(drop, "operation_id"));
    });
    Json entries = Json::array();
    for (Json& entry : page) {
      while (!drops_.empty() && drops_.front()["time_ms"] < entry.value("commit_time_ms", Json())) {
        DEED_RETURN_IF_ERROR(MoveOldestDrop(entries));
      }
      entries.push_back(std::move(entry));
    }
    while (page.empty() && !drops_.empty()) {
      DEED_RETURN_IF_ERROR(MoveOldestDrop(entries));
    }
    return entries;
  }

 private:
  Status MoveOldestDrop(Json& entries) {
    Json drop = std::move(drops_.front());
    drops_.pop_front();
    const std::string id_text = GetString(drop, "operation_id");
    DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(id_text));
    DEED_ASSIGN_OR_RETURN(const Json outcome, client_.WaitForOperation({namespace_name_, id}));
    for (const Json& prefix : drop["prefixes"]) {
      entries.push_back({{"operation_id", id_text},
                         {"principal", GetString(outcome, "principal")},
                         {"commit_time_ms", drop["time_ms"]},
                         {"added", Json::array()},
                         {"removed", Json::array()},
                         {"dropped_prefix", prefix}});
    }
    return {};
  }

  Client& client_;
  const std::string namespace_name_;
  std::deque<Json> drops_;
};

Result<ExitCode> PrintLog(const CommonOptions& options, const LogArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  // A drop that is listed after the first page may be later than the end of the log.
  DEED_ASSIGN_OR_RETURN(Json views, client->ListViews(arguments.namespace_name));
  UndoableDrops drops(*client, arguments.namespace_name, views["drops"]);
  ChangeRequest request{
      .namespace_name = arguments.namespace_name, .timeout = options.timeout, .reads_log = true};
  for (bool is_last_page = false; !is_last_page;) {
    DEED_ASSIGN_OR_RETURN(Json page, client->ReadChanges(request));
    is_last_page = page["changes"].empty();
    DEED_ASSIGN_OR_RETURN(Json entries, drops.AddMissingEntries(std::move(page["changes"])));
    DEED_RETURN_IF_ERROR(PrintLogEntries(options, arguments, std::move(entries)));
    request.after = GetString(page, "revision");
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
