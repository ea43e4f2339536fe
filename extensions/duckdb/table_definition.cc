#include "extensions/duckdb/table_definition.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "duckdb/common/enum_util.hpp"
#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/parser/constraints/not_null_constraint.hpp"
#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression_binder/constant_binder.hpp"

namespace duckdb::deedstore {
namespace {

constexpr int kDefinitionFormat = 1;

bool IsStoredAsText(const LogicalType& type) {
  using enum LogicalTypeId;
  constexpr LogicalTypeId kIds[] = {HUGEINT, UHUGEINT, BIGNUM, INTERVAL, TIME_TZ, BIT, ENUM};
  return std::ranges::count(kIds, type.id()) > 0;
}

bool IsUnsupported(const LogicalType& type) {
  using enum LogicalTypeId;
  constexpr LogicalTypeId kIds[] = {BOOLEAN,       BLOB,         UUID,         DATE, TIME,
                                    TIMESTAMP,     TIMESTAMP_TZ, TIMESTAMP_MS, LIST, MAP,
                                    TIMESTAMP_SEC, TIMESTAMP_NS, ARRAY};
  if (type.HasAlias()) {
    return !type.IsJSONType();  // Other processes lack a user's own types.
  }
  if (type.id() == VARCHAR) {
    return !StringType::GetCollation(type).empty();
  }
  if (type.id() == STRUCT) {
    return StructType::IsUnnamed(type);
  }
  return !type.IsNumeric() && !IsStoredAsText(type) && std::ranges::count(kIds, type.id()) == 0;
}

unique_ptr<ParsedExpression> ParseExpression(const std::string& sql) {
  return std::move(Parser::ParseExpressionList(sql)[0]);
}

bool HasExactText(const ParsedExpression& expression) {
  try {
    return ParseExpression(expression.ToString())->Equals(expression);
  } catch (const std::exception&) {
    return false;
  }
}

bool HasExactText(ClientContext& context, const LogicalType& type) {
  try {
    return TransformStringToLogicalType(type.ToString(), context) == type;
  } catch (const std::exception&) {
    return false;
  }
}

// The text of a constant may be a literal of another type: the DOUBLE 1e-1 prints as 0.1.
void CastInexactConstants(unique_ptr<ParsedExpression>& expression) {
  if (expression->GetExpressionClass() != ExpressionClass::CONSTANT) {
    ParsedExpressionIterator::EnumerateChildren(*expression, CastInexactConstants);
    return;
  }
  const Value& value = expression->Cast<ConstantExpression>().value;
  if (!value.type().IsNumeric() || HasExactText(*expression)) {
    return;
  }
  auto cast = make_uniq<CastExpression>(value.type(),
                                        make_uniq<ConstantExpression>(Value(value.ToString())));
  cast->SetAlias(expression->GetAlias());
  expression = std::move(cast);
}

std::string FormatDefault(const ColumnDefinition& column) {
  auto expression = column.DefaultValue().Copy();
  CastInexactConstants(expression);
  if (!HasExactText(*expression)) {
    ThrowUnsupported(StringUtil::Format("the default of column \"%s\" (%s)", column.Name(),
                                        expression->ToString()));
  }
  return expression->ToString();
}

Column ConvertColumn(ClientContext& context, const ColumnDefinition& source) {
  if (source.Generated()) {
    ThrowUnsupported("generated columns");
  }
  if (TypeVisitor::Contains(source.Type(), IsUnsupported) ||
      !HasExactText(context, source.Type())) {
    ThrowUnsupported(StringUtil::Format("the type or collation of column \"%s\" (%s)",
                                        source.Name(), source.Type().ToString()));
  }
  Column column{.name = source.Name(), .stored_name = source.Name(), .type = source.Type()};
  column.initial_value = Value(column.type);
  if (source.HasDefaultValue()) {
    column.default_sql = FormatDefault(source);
  }
  return column;
}

Column* FindColumn(std::vector<Column>& columns, std::string Column::* field,
                   const std::string& name) {
  const auto match = std::ranges::find_if(
      columns, [&](const Column& column) { return StringUtil::CIEquals(column.*field, name); });
  return match == columns.end() ? nullptr : &*match;
}

Value EvaluateInitialValue(ClientContext& context, const ColumnDefinition& column) {
  const auto binder = Binder::CreateBinder(context);
  ConstantBinder constant_binder(*binder, context, "DEFAULT value");
  constant_binder.target_type = column.Type();
  auto parsed = column.DefaultValue().Copy();
  const auto expression = constant_binder.Bind(parsed);
  if (!expression->IsFoldable()) {
    ThrowUnsupported("adding a column with a volatile default");
  }
  Value value = ExpressionExecutor::EvaluateScalar(context, *expression);
  if (!value.IsNull() && !FormatExactly(value)) {
    ThrowUnsupported("adding a column with the default " + value.ToSQLString());
  }
  return value;
}

}  // namespace

TableDefinition TableDefinition::Create(ClientContext& context, const CreateTableInfo& info,
                                        std::string table_id) {
  TableDefinition definition{.id = std::move(table_id), .name = info.table};
  for (const auto& column : info.columns.Logical()) {
    definition.columns.push_back(ConvertColumn(context, column));
  }
  definition.created_column_count = definition.columns.size();
  for (const auto& constraint : info.constraints) {
    if (constraint->type != ConstraintType::NOT_NULL) {
      ThrowUnsupported(EnumUtil::ToString(constraint->type) + " constraints");
    }
    definition.columns[constraint->Cast<NotNullConstraint>().index.index].is_nullable = false;
  }
  return definition;
}

TableDefinition TableDefinition::Decode(ClientContext& context, const std::string& text) {
  const auto document = nlohmann::json::parse(text);
  if (document.at("format") != kDefinitionFormat) {
    throw IOException("The table definition has format %s. Upgrade the deed extension.",
                      document.at("format").dump());
  }
  TableDefinition definition{.id = document.at("id"), .name = document.at("name")};
  if (document.contains("created_column_count")) {
    definition.created_column_count = document["created_column_count"].get<size_t>();
  }
  for (const auto& entry : document.at("columns")) {
    Column column{.name = entry.at("name"),
                  .stored_name = entry.at("stored_name"),
                  .type = LogicalType::SQLNULL,
                  .is_nullable = entry.at("is_nullable")};
    try {
      const LogicalType type = TransformStringToLogicalType(entry.at("type"), context);
      if (entry.contains("default")) {
        std::ignore = ParseExpression(entry["default"]);
        column.default_sql = entry["default"].get<std::string>();
      }
      const Value initial_value = entry.contains("initial_value")
                                      ? Value(entry["initial_value"].get<std::string>())
                                      : Value();
      column.initial_value = initial_value.DefaultCastAs(type);
      column.type = type;
    } catch (const Exception& exception) {
      definition.decoding_error =
          "column \"" + column.name + "\": " + ErrorData(exception).RawMessage();
    }
    definition.columns.push_back(std::move(column));
  }
  return definition;
}

void TableDefinition::CheckUsable() const {
  if (!decoding_error.empty()) {
    throw IOException("Table \"%s\" has an invalid definition, and can only be dropped: %s", name,
                      decoding_error);
  }
}

std::string TableDefinition::Encode() const {
  CheckUsable();
  nlohmann::json document = {{"format", kDefinitionFormat}, {"id", id}, {"name", name}};
  if (created_column_count) {
    document["created_column_count"] = *created_column_count;
  }
  for (const Column& column : columns) {
    nlohmann::json entry = {{"name", column.name},
                            {"stored_name", column.stored_name},
                            {"type", column.type.ToString()},
                            {"is_nullable", column.is_nullable}};
    if (column.default_sql) {
      entry["default"] = *column.default_sql;
    }
    if (!column.initial_value.IsNull()) {
      entry["initial_value"] = column.initial_value.ToString();
    }
    document["columns"].push_back(std::move(entry));
  }
  return document.dump();
}

unique_ptr<CreateTableInfo> TableDefinition::CreateCatalogInfo(SchemaCatalogEntry& schema) const {
  auto info = make_uniq<CreateTableInfo>(schema, name);
  for (const Column& column : columns) {
    ColumnDefinition converted(column.name, column.type);
    if (column.default_sql) {
      converted.SetDefaultValue(ParseExpression(*column.default_sql));
    }
    if (!column.is_nullable) {
      const LogicalIndex index(info->columns.LogicalColumnCount());
      info->constraints.push_back(make_uniq<NotNullConstraint>(index));
    }
    info->columns.AddColumn(std::move(converted));
  }
  return info;
}

vector<LogicalType> TableDefinition::GetTypes() const {
  vector<LogicalType> types;
  for (const Column& column : columns) {
    types.push_back(column.type);
  }
  return types;
}

void TableDefinition::AddColumn(ClientContext& context, const AddColumnInfo& info) {
  ColumnDefinition source = info.new_column.Copy();
  if (FindColumn(columns, &Column::name, source.Name()) != nullptr) {
    if (info.if_column_not_exists) {
      return;
    }
    throw CatalogException("Table \"%s\" already has a column \"%s\"", name, source.Name());
  }
  Binder::CreateBinder(context)->BindLogicalType(source.TypeMutable());
  Column column = ConvertColumn(context, source);
  while (FindColumn(columns, &Column::stored_name, column.stored_name) != nullptr) {
    column.stored_name += '_';
  }
  if (source.HasDefaultValue()) {
    column.initial_value = EvaluateInitialValue(context, source);
  }
  columns.push_back(std::move(column));
}

void TableDefinition::RenameColumn(const RenameColumnInfo& info) {
  Column* column = FindColumn(columns, &Column::name, info.old_name);
  if (column == nullptr) {
    throw BinderException("Table \"%s\" has no column \"%s\"", name, info.old_name);
  }
  const Column* existing = FindColumn(columns, &Column::name, info.new_name);
  if (existing != nullptr && existing != column) {
    throw CatalogException("Table \"%s\" already has a column \"%s\"", name, info.new_name);
  }
  column->name = info.new_name;
}

LogicalType GetStoredType(const LogicalType& type) {
  if (!TypeVisitor::Contains(type, IsStoredAsText)) {
    return type;
  }
  return TypeVisitor::VisitReplace(type, [](const LogicalType& nested_type) -> LogicalType {
    return IsStoredAsText(nested_type) ? LogicalType::VARCHAR : nested_type;
  });
}

std::optional<std::string> FormatExactly(const Value& value) {
  try {
    std::string text = value.ToString();
    if (Value::NotDistinctFrom(Value(text).DefaultCastAs(value.type()), value)) {
      return text;
    }
    return std::nullopt;
  } catch (const ConversionException&) {
    return std::nullopt;
  }
}

void ThrowUnsupported(const std::string& feature) {
  throw NotImplementedException("A deed database does not support %s", feature);
}

}  // namespace duckdb::deedstore
