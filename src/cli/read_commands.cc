// fetch, cat, resolve and ls.
#include <fmt/core.h>

#include <future>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/directory_writer.h"
#include "cli/option_validators.h"
#include "deed/limits.h"
#include "runtime/termination_signals.h"

namespace deed {
namespace {

struct ReadArguments {
  PartRequest part;
  std::string output_directory;
  FileRange range;
  std::vector<std::string> further_names;
};

using ReadAction = Status (*)(const CommonOptions&, const ReadArguments&);

CLI::App& AddReadCommand(Program& program, const std::string& name, const std::string& description,
                         const std::shared_ptr<ReadArguments>& arguments, ReadAction action) {
  const auto run = [arguments, action](const CommonOptions& options) -> Result<ExitCode> {
    arguments->part.timeout = options.timeout;
    DEED_RETURN_IF_ERROR(action(options, *arguments));
    return ExitCode::kSuccess;
  };
  CLI::App& command = program.AddCommand(name, description, run);
  command.add_option("NAMESPACE", arguments->part.namespace_name, "Namespace")->required();
  command.add_option("NAME", arguments->part.name, "Part name")->required();
  CLI::Option* version = command.add_option("--version", arguments->part.version,
                                            "Read this version, even if replaced");
  AddTextOption(command, "--revision", arguments->part.revision, "REVISION",
                "Read the version at the instant of a listing or a view")
      ->excludes(version);
  AddTextOption(command, "--min-revision", arguments->part.min_revision, "REVISION",
                "Accept any state from this revision on, which is faster")
      ->excludes("--revision");
  return command;
}

// Returns the version.
Result<std::string> DownloadPart(const CommonOptions& options, const ReadArguments& arguments,
                                 DirectoryWriter& writer) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  DEED_RETURN_IF_ERROR(writer.Open(arguments.output_directory));
  DEED_ASSIGN_OR_RETURN(std::string version, client->ReadPart(arguments.part, writer));
  DEED_RETURN_IF_ERROR(writer.Finish());
  return version;
}

// SIGINT and SIGTERM end the process only after the incomplete files are removed.
Status FetchPart(const CommonOptions& options, const ReadArguments& arguments) {
  constexpr std::chrono::milliseconds kSignalPollInterval{50};
  const TerminationSignals signals;
  DirectoryWriter writer;
  auto download =
      std::async(std::launch::async, [&] { return DownloadPart(options, arguments, writer); });
  while (download.wait_for(kSignalPollInterval) != std::future_status::ready) {
    if (TerminationSignals::IsPending()) {
      writer.Discard();
      signals.Unblock();
    }
  }
  DEED_ASSIGN_OR_RETURN(const std::string version, download.get());
  const Json result = {{"namespace", arguments.part.namespace_name},
                       {"name", arguments.part.name},
                       {"version", version},
                       {"directory", arguments.output_directory}};
  PrintResult(options, result, FormatFields(result));
  return {};
}

Status PrintFile(const CommonOptions& options, const ReadArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  TransferDisplay progress("downloading");
  // A program that reads a pipe may write to the same terminal.
  std::error_code ignored;
  const bool shows_progress = std::filesystem::is_regular_file("/dev/stdout", ignored);
  return client->ReadFile(arguments.part, arguments.range, [&](std::string_view bytes) {
    if (shows_progress) {
      progress.AddBytes(bytes.size());
    }
    return WriteBytes(stdout, "standard output", bytes);
  });
}

// An absent part is null in the JSON result, and otherwise an error after the other parts.
Status PrintParts(const CommonOptions& options, const ReadArguments& arguments) {
  if (arguments.part.version) {
    return MakeError(StatusCode::kInvalidArgument, "--version requires a single NAME");
  }
  ResolveRequest request{arguments.part.namespace_name,
                         {{arguments.part.name}},
                         options.timeout,
                         arguments.part.revision,
                         arguments.part.min_revision};
  for (const std::string& name : arguments.further_names) {
    request.parts.push_back({name});
  }
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  DEED_ASSIGN_OR_RETURN(const Json result, client->ResolveParts(request));
  std::string text;
  Status status;
  for (size_t index = 0; index < request.parts.size(); ++index) {
    if (const Json& part = result["parts"][index]; !part.is_null()) {
      text += (text.empty() ? "" : "\n") + FormatFields(part);
    } else if (status.ok() && !options.is_json) {
      status = MakeError(StatusCode::kNotFound, "part {} does not exist in namespace {}",
                         QuoteText(request.parts[index].name), QuoteText(request.namespace_name));
    }
  }
  PrintResult(options, result, text);
  return status;
}

Status PrintPart(const CommonOptions& options, const ReadArguments& arguments) {
  if (!arguments.further_names.empty()) {
    return PrintParts(options, arguments);
  }
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  DEED_ASSIGN_OR_RETURN(const Json part, client->Resolve(arguments.part));
  PrintResult(options, part, FormatFields(part));
  return {};
}

struct ListArguments {
  std::optional<std::string> namespace_name;
  ListOptions page{.limit = kMaxListLimit};
};

std::string FormatListEntry(const Json& entry) {
  if (!entry.is_object()) {
    return FormatValue(entry) + '\n';
  }
  const auto format_field = [&](const char* key) { return FormatValue(entry.value(key, Json())); };
  return fmt::format("{}\t{}\t{}\t{}{}\n", format_field("name"), format_field("version"),
                     format_field("owner"), format_field("size"), FormatAttributeColumn(entry));
}

// Prints page by page, so that memory does not grow with the listing. All pages of parts have the
// revision of the first.
Result<ExitCode> PrintListing(const CommonOptions& options, ListArguments arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  const std::string key = arguments.namespace_name ? "parts" : "namespaces";
  std::string text = options.is_json ? fmt::format("{{\"{}\":[", key) : "";
  std::string_view separator;
  for (bool is_truncated = true; is_truncated; text.clear()) {
    DEED_ASSIGN_OR_RETURN(Json page,
                          arguments.namespace_name
                              ? client->ListParts(*arguments.namespace_name, arguments.page)
                              : client->ListNamespaces(arguments.page));
    for (const Json& entry : page[key]) {
      text += std::exchange(separator, options.is_json ? "," : "");
      text += options.is_json ? FormatCompactJson(entry) : FormatListEntry(entry);
      arguments.page.start_after =
          entry.is_string() ? entry.get<std::string>() : GetString(entry, "name");
    }
    is_truncated = page["truncated"] == true;
    arguments.page.revision = GetString(page, "revision");
    arguments.page.min_revision.clear();
    if (options.is_json && !is_truncated) {
      text += "],\"truncated\":false";
      text +=
          arguments.namespace_name ? ",\"revision\":" + FormatCompactJson(page["revision"]) : "";
      text += "}\n";
    }
    DEED_RETURN_IF_ERROR(WriteBytes(stdout, "standard output", text));
  }
  return ExitCode::kSuccess;
}

void AddPropertiesCommand(Program& program) {
  const auto namespace_name = std::make_shared<std::string>();
  const auto run = [namespace_name](const CommonOptions& options) -> Result<ExitCode> {
    DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
    DEED_ASSIGN_OR_RETURN(const Json properties, client->GetProperties(*namespace_name));
    PrintResult(options, properties, FormatFields(properties));
    return ExitCode::kSuccess;
  };
  program.AddCommand("properties", "Show the properties of a namespace", run)
      .add_option("NAMESPACE", *namespace_name, "Namespace")
      ->required();
}

void AddListCommand(Program& program) {
  const auto arguments = std::make_shared<ListArguments>();
  CLI::App& command = program.AddCommand(
      "ls", "List the namespaces, or the parts of one",
      [arguments](const CommonOptions& options) { return PrintListing(options, *arguments); });
  CLI::Option* namespace_option =
      command.add_option("NAMESPACE", arguments->namespace_name, "Namespace");
  AddTextOption(command, "--revision", arguments->page.revision, "REVISION",
                "List the instant of an earlier listing")
      ->needs(namespace_option);
  AddTextOption(command, "--min-revision", arguments->page.min_revision, "REVISION",
                "Accept any state from this revision on, which is faster")
      ->needs(namespace_option)
      ->excludes("--revision");
  command
      .add_flag("--include-attributes", arguments->page.include_attributes,
                "Also print the attributes of each part")
      ->needs(namespace_option);
  command.add_option("--prefix", arguments->page.prefix, "Only names with this prefix");
  command.add_option("--start-after", arguments->page.start_after, "Only names after this one");
  command.add_option("--page-size", arguments->page.limit, "Names per request")
      ->transform(RequireInteger(1, kMaxListLimit))
      ->capture_default_str();
}

}  // namespace

void AddReadCommands(Program& program) {
  const auto arguments = std::make_shared<ReadArguments>();
  AddReadCommand(program, "fetch", "Copy a part into a new directory", arguments, FetchPart)
      .add_option("DIRECTORY", arguments->output_directory, "Absent or empty directory")
      ->required();

  CLI::App& cat =
      AddReadCommand(program, "cat", "Write one file to standard output", arguments, PrintFile);
  cat.add_option("PATH", arguments->range.path, "File within the part")->required();
  AddBytesOption(cat, "--offset", arguments->range.offset, "First byte");
  AddBytesOption(cat, "--length", arguments->range.length, "Most bytes to write", /*min_bytes=*/1)
      ->default_str("");

  CLI::App& resolve = AddReadCommand(program, "resolve", "Show a part's version, owner and files",
                                     arguments, PrintPart);
  TakeLiteralArguments(resolve.add_option("NAMES", arguments->further_names, "Further part names"));
  AddListCommand(program);
  AddPropertiesCommand(program);
}

}  // namespace deed
