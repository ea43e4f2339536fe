#include "extensions/duckdb/sql_functions.h"

#include <string>
#include <utility>

#include "extensions/duckdb/pool_catalog.h"

namespace duckdb::deedstore {
namespace {

// A function that returns one row. Its arguments are strings, and the first names a database.
struct RowFunction : TableFunctionInfo {
  using Body = vector<Value> (*)(PoolCatalog& catalog, const vector<string>& arguments);

  RowFunction(child_list_t<LogicalType> columns, Body compute_row)
      : columns(std::move(columns)), compute_row(compute_row) {}

  child_list_t<LogicalType> columns;
  Body compute_row;
};

struct RowCall : TableFunctionData {
  RowFunction::Body compute_row = nullptr;
  vector<string> arguments;
};

struct RowCallState : GlobalTableFunctionState {
  bool is_finished = false;
};

unique_ptr<FunctionData> BindRowCall(ClientContext& /*context*/, TableFunctionBindInput& input,
                                     vector<LogicalType>& types, vector<string>& names) {
  const auto& function = input.info->Cast<RowFunction>();
  for (const auto& [name, type] : function.columns) {
    names.push_back(name);
    types.push_back(type);
  }
  auto call = make_uniq<RowCall>();
  call->compute_row = function.compute_row;
  for (const Value& argument : input.inputs) {
    if (argument.IsNull()) {
      throw BinderException("An argument of %s is NULL", input.table_function.name);
    }
    call->arguments.push_back(argument.ToString());
  }
  return call;
}

unique_ptr<GlobalTableFunctionState> StartRowCall(ClientContext& /*context*/,
                                                  TableFunctionInitInput& /*input*/) {
  return make_uniq<RowCallState>();
}

void ExecuteRowCall(ClientContext& context, TableFunctionInput& input, DataChunk& output) {
  if (std::exchange(input.global_state->Cast<RowCallState>().is_finished, true)) {
    return;
  }
  const auto& call = input.bind_data->Cast<RowCall>();
  Catalog& catalog = Catalog::GetCatalog(context, call.arguments[0]);
  if (catalog.GetCatalogType() != kCatalogType) {
    throw InvalidInputException("Database \"%s\" is not of type deed", call.arguments[0]);
  }
  const vector<Value> row = call.compute_row(catalog.Cast<PoolCatalog>(), call.arguments);
  for (idx_t column = 0; column < row.size(); ++column) {
    output.SetValue(column, 0, row[column]);
  }
  output.SetCardinality(1);
}

template <deed::Result<deed::Outcome> (deed::Node::*kMethod)(deed::OperationRequest)>
vector<Value> FindOutcome(PoolCatalog& catalog, const vector<string>& arguments) {
  const deed::OperationRequest request{
      .home_namespace = arguments[1],
      .operation_id = GetValueOrThrow(deed::OperationId::Parse(arguments[2])),
      .timeout = catalog.pool().timeout(),
      .first_name = arguments.size() > 3 ? std::optional(arguments[3]) : std::nullopt};
  const deed::Outcome outcome = GetValueOrThrow((catalog.pool().node().*kMethod)(request));
  return {Value(std::string(deed::GetOutcomeName(outcome.kind))),
          outcome.reason == deed::Reason::kNone
              ? Value()
              : Value(std::string(deed::GetReasonName(outcome.reason)))};
}

vector<Value> GetDatabaseStatus(PoolCatalog& catalog, const vector<string>& /*arguments*/) {
  const deed::NodeStatus status = GetValueOrThrow(catalog.pool().node().GetStatus());
  const MergeStatistics merges = catalog.GetMergeStatistics();
  vector<Value> counter_names;
  vector<Value> counts;
  for (const auto& [name, count] : status.counters) {
    counter_names.emplace_back(name);
    counts.push_back(Value::UBIGINT(count));
  }
  const auto convert_error = [](const std::string& text) {
    return text.empty() ? Value() : Value(text);
  };
  return {Value(status.server_id),
          convert_error(status.stop_reason.empty() ? status.store_error : status.stop_reason),
          Value::UBIGINT(merges.merge_count),
          Value::UBIGINT(merges.error_count),
          convert_error(merges.last_error),
          Value::MAP(LogicalType::VARCHAR, LogicalType::UBIGINT, counter_names, counts)};
}

// Registers one overload for each of `argument_counts`.
void RegisterRowFunction(ExtensionLoader& loader, const std::string& name,
                         const std::vector<size_t>& argument_counts,
                         const child_list_t<LogicalType>& columns, RowFunction::Body compute_row) {
  TableFunctionSet overloads(name);
  for (const size_t argument_count : argument_counts) {
    TableFunction function(name, vector<LogicalType>(argument_count, LogicalType::VARCHAR),
                           ExecuteRowCall, BindRowCall, StartRowCall);
    function.function_info = make_shared_ptr<RowFunction>(columns, compute_row);
    overloads.AddFunction(std::move(function));
  }
  loader.RegisterFunction(std::move(overloads));
}

}  // namespace

void RegisterSqlFunctions(ExtensionLoader& loader) {
  const LogicalType text = LogicalType::VARCHAR;
  const LogicalType count = LogicalType::UBIGINT;
  const child_list_t<LogicalType> outcome = {{"outcome", text}, {"reason", text}};
  RegisterRowFunction(loader, "deed_wait", {3, 4}, outcome,
                      FindOutcome<&deed::Node::WaitForOperation>);
  RegisterRowFunction(loader, "deed_abort", {3, 4}, outcome,
                      FindOutcome<&deed::Node::AbortOperation>);
  const child_list_t<LogicalType> status = {
      {"server_id", text},    {"node_error", text},
      {"merge_count", count}, {"merge_error_count", count},
      {"merge_error", text},  {"counters", LogicalType::MAP(text, count)}};
  RegisterRowFunction(loader, "deed_status", {1}, status, GetDatabaseStatus);
}

}  // namespace duckdb::deedstore
