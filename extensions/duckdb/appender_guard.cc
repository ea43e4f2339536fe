#include "extensions/duckdb/appender_guard.h"

#include <utility>

#include "duckdb/execution/operator/scan/physical_column_data_scan.hpp"
#include "duckdb/main/config.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {
namespace {

[[noreturn]] void ThrowAutocommitAppender() {
  ThrowUnsupported("an appender or an ADBC ingest outside BEGIN and COMMIT");
}

bool IsRunningStatement(ClientContext& context) {
  return context.transaction.GetActiveQuery() != MAXIMUM_QUERY_ID;
}

class GuardedDefault : public CastExpression {
 public:
  GuardedDefault(LogicalType type, unique_ptr<ParsedExpression> value,
                 std::weak_ptr<void> entry_lifetime, std::weak_ptr<void> copy_lifetime)
      : CastExpression(std::move(type), std::move(value)),
        entry_lifetime_(std::move(entry_lifetime)),
        copy_lifetime_(std::move(copy_lifetime)) {}

  unique_ptr<ParsedExpression> Copy() const override {
    if (entry_lifetime_.expired()) {
      ThrowAutocommitAppender();
    }
    return make_uniq<GuardedDefault>(cast_type, child->Copy(), copy_lifetime_, copy_lifetime_);
  }

 private:
  std::weak_ptr<void> entry_lifetime_;
  std::weak_ptr<void> copy_lifetime_;  // The `entry_lifetime_` of each copy.
};

void SetGuardedDefault(CreateTableInfo& info, std::weak_ptr<void> entry_lifetime,
                       std::weak_ptr<void> copy_lifetime) {
  ColumnDefinition& column = info.columns.GetColumnMutable(LogicalIndex(0));
  auto value = column.HasDefaultValue() ? column.DefaultValue().Copy()
                                        : make_uniq<ConstantExpression>(Value());
  column.SetDefaultValue(make_uniq<GuardedDefault>(
      column.Type(), std::move(value), std::move(entry_lifetime), std::move(copy_lifetime)));
}

}  // namespace

bool IsAppenderFlush(ClientContext& context) {
  return IsRunningStatement(context) &&
         context.GetCurrentQuery().ends_with(" FROM __duckdb_internal_appended_data");
}

void CheckAppenderInput(ClientContext& context, const PhysicalOperator& input) {
  if (!context.transaction.IsAutoCommit()) {
    return;
  }
  // Only an appender lends its rows to a plan.
  if (input.type == PhysicalOperatorType::COLUMN_DATA_SCAN) {
    const auto& rows = input.Cast<PhysicalColumnDataScan>().collection;
    if (rows && !rows.is_owned()) {
      ThrowAutocommitAppender();
    }
  }
  for (const PhysicalOperator& child : input.GetChildren()) {
    CheckAppenderInput(context, child);
  }
}

bool IsShell(ClientContext& context) {
  return DBConfig::GetConfig(context).options.duckdb_api == "cli";
}

void ThrowAutocommitImport() { ThrowUnsupported("the shell's .import outside BEGIN and COMMIT"); }

void CheckShellImport(ClientContext& context) {
  if (context.transaction.IsAutoCommit() && !IsRunningStatement(context) && IsShell(context)) {
    ThrowAutocommitImport();
  }
}

void AddAppenderGuard(ClientContext& context, CreateTableInfo& info,
                      const std::weak_ptr<void>& entry_lifetime) {
  if (context.transaction.IsAutoCommit() && !IsRunningStatement(context)) {
    SetGuardedDefault(info, entry_lifetime, entry_lifetime);
  }
}

void AddAppenderGuardBesideResult(CreateTableInfo& info, std::weak_ptr<void> entry_lifetime) {
  SetGuardedDefault(info, std::move(entry_lifetime), /*copy_lifetime=*/{});
}

}  // namespace duckdb::deedstore
