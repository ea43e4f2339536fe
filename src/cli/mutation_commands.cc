// publish, rename, clone, rm, drop, snapshot, set-properties, delete-namespace,
// rename-namespace, exchange-namespaces, transaction and operation.
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/evidence_check.h"
#include "cli/file_io.h"
#include "cli/option_validators.h"
#include "cli/signal_report.h"
#include "cli/undo_report.h"
#include "deed/limits.h"
#include "runtime/event_loop.h"
#include "server/transaction_json.h"
#include "store/store_config.h"

namespace deed {
namespace {

// Takes the local "directory" that a mutation may have in place of "upload_id", and leaves a
// placeholder for that id. Returns the directories by the index of their mutation.
Result<std::map<size_t, LocalPart>> TakeDirectories(Json& transaction) {
  std::map<size_t, LocalPart> parts;
  Json& mutations = transaction["mutations"];
  for (size_t index = 0; mutations.is_array() && index < mutations.size(); ++index) {
    Json& mutation = mutations[index];
    if (!mutation.contains("directory") || mutation["directory"].is_null()) {
      continue;
    }
    if (!mutation["directory"].is_string() || !mutation["upload_id"].is_null()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "mutations[{}]: field \"directory\" must be a string, and excludes "
                       "\"upload_id\"",
                       index);
    }
    DEED_ASSIGN_OR_RETURN(parts[index], ScanDirectory(GetString(mutation, "directory")));
    mutation.erase("directory");
    mutation["upload_id"] = "placeholder";
  }
  return parts;
}

// Gives the target of `snapshot` the properties of its source, such as a schema, unless it has
// others. A retry after the commit gets the same `mutations`, as its operation id requires.
Status AddPropertyCopy(Client& client, const Snapshot& snapshot, Json& mutations) {
  Result<Json> source = client.GetProperties(snapshot.namespace_name);
  if (!source.ok()) {
    return source.code() == StatusCode::kNotFound ? Status() : source.status();
  }
  source->erase("version");
  source->erase("namespace");
  if (Result<Json> target = client.GetProperties(snapshot.to_namespace); target.ok()) {
    target->erase("version");
    target->erase("namespace");
    if (*target != *source) {
      return {};
    }
  } else if (target.code() != StatusCode::kNotFound) {
    return target.status();
  }
  source->update(
      {{"type", "set_properties"}, {"namespace", snapshot.to_namespace}, {"overwrite", true}});
  mutations.insert(mutations.begin(), *source);
  return {};
}

void ReportUnresolvedOnSignal(const OperationRequest& operation) {
  Json outcome = {{"outcome", GetOutcomeName(OutcomeKind::kUnresolved)},
                  {"operation_id", operation.operation_id.ToString()},
                  {"namespace", operation.home_namespace}};
  if (operation.first_name) {
    outcome["first_name"] = *operation.first_name;
  }
  SetSignalReport(DescribeOutcome(outcome));
}

// Checks all local input before it opens a node or uploads anything.
Result<ExitCode> RunTransaction(const CommonOptions& options, Json transaction,
                                const std::optional<std::string>& operation_id_text,
                                bool copies_properties = false) {
  SetSignalReport("this run has changed nothing");
  std::optional<OperationId> operation_id;
  if (operation_id_text) {
    DEED_ASSIGN_OR_RETURN(operation_id, OperationId::Parse(*operation_id_text));
  }
  DEED_ASSIGN_OR_RETURN(const auto parts, TakeDirectories(transaction));
  const auto decode = [&] {
    return DecodeMutations(transaction, [](const std::string&) { return nullptr; });
  };
  DEED_ASSIGN_OR_RETURN(auto mutations, decode());
  DEED_ASSIGN_OR_RETURN(const auto client, CreateClient(options));
  if (copies_properties) {
    DEED_RETURN_IF_ERROR(
        AddPropertyCopy(*client, std::get<Snapshot>(mutations.front()), transaction["mutations"]));
    DEED_ASSIGN_OR_RETURN(mutations, decode());
  }
  for (const auto& [index, part] : parts) {
    DEED_ASSIGN_OR_RETURN(transaction["mutations"][index]["upload_id"],
                          client->Stage(GetHomeNamespace(mutations), part));
  }
  // A new id is created only now, because a long upload could leave it below the horizon.
  const OperationRequest operation{.home_namespace = GetHomeNamespace(mutations),
                                   .operation_id = operation_id.value_or(
                                       AlignOperationId(client->CreateOperationId(), mutations)),
                                   .first_name = GetFirstName(mutations)};
  ReportUnresolvedOnSignal(operation);
  DEED_ASSIGN_OR_RETURN(Json outcome, client->Commit(transaction, operation));
  if (const auto* drop = std::get_if<Drop>(&mutations.front());
      drop != nullptr && mutations.size() == 1 && GetString(outcome, "outcome") == "committed") {
    SetSignalReport(DescribeOutcome(outcome));
    AddUndoReport(options, *client, *drop, outcome);
  }
  return PrintOutcome(options, outcome);
}

void AddOperationIdOption(CLI::App& command, std::optional<std::string>& operation_id) {
  command
      .add_option("--operation-id", operation_id,
                  "From `deed operation-id`, or a UUIDv7; repeat it to retry an operation")
      ->type_name("ID");
}

// A command whose arguments are the fields of one mutation.
class MutationCommand {
 public:
  MutationCommand(Program& program, const std::string& name, const std::string& type,
                  const std::string& description)
      : command_(program.AddCommand(name, description, [state = state_](CommonOptions options) {
          options.creates_missing_pool =
              state->mutation["type"] == "put" && !state->mutation.contains("if_version");
          if (state->duration.count() > 0) {
            state->mutation[state->duration_field] = static_cast<uint64_t>(state->duration.count());
          }
          return RunTransaction(options, {{"mutations", Json::array({state->mutation})}},
                                state->operation_id, state->mutation["type"] == "snapshot");
        })) {
    state_->mutation["type"] = type;
    AddOperationIdOption(command_, state_->operation_id);
    AddField("NAMESPACE", "namespace", "Namespace");
  }

  // An argument is required if it is positional.
  template <typename T = std::string>
  CLI::Option* AddField(const std::string& argument, const std::string& field,
                        const std::string& description) {
    const auto set_field = [state = state_, field, argument](const T& value) {
      // JSON would replace invalid UTF-8, and so turn a name into another.
      if (field != "directory" && !IsValidText(value)) {
        throw CLI::ValidationError(argument, "must be UTF-8");
      }
      state->mutation[field] = value;
    };
    return command_.add_option_function<T>(argument, set_field, description)
        ->required(!argument.starts_with('-'));
  }

  void AddSecondsField(const std::string& argument, const std::string& field,
                       const std::string& description) {
    AddSecondsOption(command_, argument, state_->duration, description)->default_str("");
    state_->duration_field = field;
  }

  void AddFlag(const std::string& argument, const std::string& field,
               const std::string& description) {
    command_.add_flag_callback(
        argument, [state = state_, field] { state->mutation[field] = true; }, description);
  }

  void AddAttributes() {
    const auto add = [state = state_](const std::vector<std::string>& entries) {
      for (const std::string& entry : entries) {
        const size_t offset = entry.find('=');
        if (offset == std::string::npos || !IsValidText(entry)) {
          throw CLI::ValidationError("--attribute", "must be KEY=VALUE, in UTF-8");
        }
        state->mutation["attributes"][entry.substr(0, offset)] = entry.substr(offset + 1);
      }
    };
    command_.add_option_function<std::vector<std::string>>("--attribute", add, "May be repeated")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
  }

  void AddPartName() {
    AddField("NAME", "name", "Part name");
    AddField("--if-version", "if_version", "Require this current version of NAME");
  }

  void AddDestination() {
    AddPartName();
    AddField("TO_NAME", "to_name", "New name, which must be absent");
    AddField("--to-namespace", "to_namespace", "Namespace of the new name (default: NAMESPACE)");
  }

 private:
  struct State {
    Json mutation;
    std::optional<std::string> operation_id;
    std::string duration_field;  // In milliseconds.
    std::chrono::milliseconds duration{};
  };

  static bool IsValidText(uint64_t /*number*/) { return true; }
  static bool IsValidText(const std::string& text) {
    return text.empty() || ValidateName("", text, text.size()).ok();
  }
  static bool IsValidText(const std::vector<std::string>& texts) {
    return std::ranges::all_of(texts, [](const std::string& text) { return IsValidText(text); });
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
  CLI::App& command_;
};

void AddTransactionCommand(Program& program) {
  struct Arguments {
    std::string path;
    std::optional<std::string> operation_id;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto run = [arguments](const CommonOptions& options) -> Result<ExitCode> {
    const std::string path = arguments->path == "-" ? "/dev/stdin" : arguments->path;
    DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxJsonBytes));
    DEED_ASSIGN_OR_RETURN(Json transaction, ParseJsonObject(text));
    return RunTransaction(options, std::move(transaction), arguments->operation_id);
  };
  CLI::App& command = program.AddCommand("transaction", "Apply mutations atomically", run);
  command.add_option("FILE", arguments->path, "{\"mutations\": [...]}; - is standard input")
      ->required();
  AddOperationIdOption(command, arguments->operation_id);
}

// After an abort, the exit code of an error would claim that nothing has changed.
Result<ExitCode> ReportFailedVerification(const CommonOptions& options, Json outcome,
                                          const Status& cause, bool is_abort) {
  const Status error = AddContext(
      cause, fmt::format("cannot verify that the operation is {}", GetString(outcome, "outcome")));
  if (!is_abort) {
    return error;
  }
  outcome["evidence"]["verified"] = false;
  PrintOutcome(options, outcome);
  fmt::print(stderr, "deed: {}: {}\n", GetCodeName(error.code()), error.message());
  return ExitCode::kUnresolved;
}

void AddOperationCommand(Program& program) {
  struct Arguments {
    std::string home_namespace;
    std::string operation_id;
    std::optional<std::string> first_name;
    bool is_abort = false;
    bool is_verified = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto run = [arguments](const CommonOptions& options) -> Result<ExitCode> {
    DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(arguments->operation_id));
    const OperationRequest request{.home_namespace = arguments->home_namespace,
                                   .operation_id = id,
                                   .timeout = options.timeout,
                                   .first_name = arguments->first_name};
    if (arguments->is_verified) {
      DEED_ASSIGN_OR_RETURN(const StoreOptions store, GetStoreOptions(options));
      DEED_RETURN_IF_ERROR(ResolveStoreConfig(store).status());
    }
    ReportUnresolvedOnSignal(request);
    DEED_ASSIGN_OR_RETURN(const auto client,
                          arguments->is_abort ? CreateClient(options) : CreateReadClient(options));
    DEED_ASSIGN_OR_RETURN(Json outcome, arguments->is_abort ? client->AbortOperation(request)
                                                            : client->WaitForOperation(request));
    if (arguments->is_verified && GetString(outcome, "outcome") != "unresolved") {
      if (const Status status = CheckEvidence(options, request, outcome); !status.ok()) {
        return ReportFailedVerification(options, std::move(outcome), status, arguments->is_abort);
      }
      outcome["evidence"]["verified"] = true;
    }
    return PrintOutcome(options, outcome);
  };
  CLI::App& command =
      program.AddCommand("operation", "Wait for an operation's outcome and show its evidence", run);
  command.add_option("NAMESPACE", arguments->home_namespace, "Its home namespace")->required();
  command.add_option("ID", arguments->operation_id, "Its operation id")->required();
  // An empty value is the first name of a mutation of a whole namespace.
  command
      .add_option_function<std::string>(
          "--first-name", [arguments](const std::string& name) { arguments->first_name = name; },
          "Its first name, which excludes other uses of the id")
      ->type_name("NAME");
  command.add_flag("--abort", arguments->is_abort, "Refuse it unless it has an outcome");
  command.add_flag("--verify", arguments->is_verified, "Check the evidence against the store");
}

void AddOperationIdCommand(Program& program) {
  struct Arguments {
    std::string home_namespace;
    std::string name;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto run = [arguments](const CommonOptions& options) -> Result<ExitCode> {
    DEED_RETURN_IF_ERROR(ValidateName("namespace", arguments->home_namespace, kMaxNamespaceBytes));
    EventLoop loop;
    const std::string id = OperationId::Create(loop.GetWallTimeMs(), loop.GenerateBytes<16>())
                               .AlignWith(arguments->home_namespace, arguments->name)
                               .ToString();
    PrintResult(options, {{"operation_id", id}}, id + '\n');
    return ExitCode::kSuccess;
  };
  CLI::App& command = program.AddCommand("operation-id", "Print a new id for --operation-id", run);
  command
      .add_option("NAMESPACE", arguments->home_namespace,
                  "The least namespace that the operation mutates")
      ->required();
  command.add_option("NAME", arguments->name, "The first part name that it has there");
}

}  // namespace

void AddMutationCommands(Program& program) {
  MutationCommand publish(program, "publish", "put", "Publish a directory as a part");
  publish.AddPartName();
  publish.AddField("DIRECTORY", "directory", "The part's files");
  publish.AddFlag("--overwrite", "overwrite", "Replace any current version");
  publish.AddFlag("--background", "background", "Commit later, so as not to delay other publishes");
  publish.AddField<uint64_t>("--ttl-ms", "ttl_ms", "Have a server remove the part after this time")
      ->transform(RequireInteger());

  MutationCommand(program, "rename", "rename", "Move a part to a new name").AddDestination();

  MutationCommand clone(program, "clone", "clone", "Give a part a second name, copying no bytes");
  clone.AddDestination();
  clone.AddField("--add", "directory", "Directory of files to add or replace")->type_name("DIR");
  clone.AddField<std::vector<std::string>>("--remove", "remove_paths", "File to leave out")
      ->type_name("PATH")
      ->allow_extra_args(false);

  MutationCommand(program, "rm", "remove", "Remove a part").AddPartName();
  MutationCommand drop(program, "drop", "drop", "Remove every part of a namespace");
  drop.AddField("--prefix", "prefix", "Only names with this prefix");
  drop.AddFlag("--permanent", "permanent", "Do not keep the parts for `deed restore`");
  MutationCommand(program, "snapshot", "snapshot",
                  "Clone the parts and the properties of a namespace atomically")
      .AddField("TO_NAMESPACE", "to_namespace", "An empty namespace");

  MutationCommand set(program, "set-properties", "set_properties",
                      "Replace all properties of a namespace");
  set.AddAttributes();
  set.AddField<uint64_t>("--max-shards", "max_shards", "Limit the shards of the namespace")
      ->transform(RequireInteger());
  set.AddField("--shard-key-delimiter", "shard_key_delimiter",
               "Keep the names that are equal up to this text in one shard");
  set.AddSecondsField("--undo-period", "undo_period_ms",
                      "Time for which a drop can be undone, if it exceeds the pool's");
  set.AddField("--if-version", "if_version", "Require this current version of the properties");
  set.AddFlag("--overwrite", "overwrite", "Replace any current properties");
  MutationCommand deletion(program, "delete-namespace", "delete_namespace",
                           "Drop a namespace, hide its name and refuse new parts");
  deletion.AddField("--if-version", "if_version", "Require this current version of the properties");
  deletion.AddFlag("--permanent", "permanent", "Do not keep the parts for `deed restore`");
  MutationCommand(program, "rename-namespace", "rename_namespace",
                  "Move all parts and the properties of a namespace, and delete it")
      .AddField("TO_NAMESPACE", "to_namespace", "A namespace without parts and properties");
  MutationCommand(program, "exchange-namespaces", "exchange_namespaces",
                  "Exchange all parts and the properties of two namespaces")
      .AddField("TO_NAMESPACE", "to_namespace", "The other namespace");
  AddTransactionCommand(program);
  AddOperationCommand(program);
  AddOperationIdCommand(program);
}

}  // namespace deed
