#include "extensions/duckdb/pool_catalog.h"

#include <utility>

#include "duckdb/parser/parsed_data/create_schema_info.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/operator/logical_create_table.hpp"
#include "duckdb/planner/operator/logical_delete.hpp"
#include "duckdb/planner/operator/logical_insert.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "duckdb/storage/database_size.hpp"
#include "extensions/duckdb/write_operator.h"

namespace duckdb::deedstore {
namespace {

vector<unique_ptr<Expression>> ReferenceAllColumns(const PhysicalOperator& input) {
  vector<unique_ptr<Expression>> references;
  for (const LogicalType& type : input.types) {
    references.push_back(make_uniq<BoundReferenceExpression>(type, references.size()));
  }
  return references;
}

}  // namespace

PoolCatalog::PoolCatalog(AttachedDatabase& database, const AttachSettings& settings)
    : Catalog(database),
      pool_url_(settings.node.store.pool_url),
      pool_(settings.node, settings.timeout) {
  CreateSchemaInfo info;
  info.schema = DEFAULT_SCHEMA;
  info.internal = true;  // Otherwise EXPORT DATABASE writes a CREATE SCHEMA for it.
  schema_ = std::make_unique<SchemaEntry>(*this, info);
  if (!settings.merges_in_background) {
    return;
  }
  large_part_merger_ = std::make_unique<BackgroundMerger>(pool_, kSizeClasses[1], nullptr);
  small_part_merger_ =
      std::make_unique<BackgroundMerger>(pool_, kSizeClasses[0], large_part_merger_.get());
}

void PoolCatalog::ReportNewParts(const std::string& namespace_name, const DataParts& parts) {
  if (small_part_merger_) {
    small_part_merger_->ReportNewParts(namespace_name, parts);
  }
}

MergeStatistics PoolCatalog::GetMergeStatistics() {
  if (!small_part_merger_) {
    return {};
  }
  const MergeStatistics small = small_part_merger_->GetStatistics();
  const MergeStatistics large = large_part_merger_->GetStatistics();
  return {.merge_count = small.merge_count + large.merge_count,
          .error_count = small.error_count + large.error_count,
          .last_error = small.last_error.empty() ? large.last_error : small.last_error};
}

DatabaseSize PoolCatalog::GetDatabaseSize(ClientContext& /*context*/) {
  DatabaseSize size;
  for (const std::string& namespace_name : pool_.ListNamespaces()) {
    for (const auto& part :
         SelectDataParts(pool_.ListParts(namespace_name, /*include_attributes=*/false).parts)) {
      size.bytes += part->info.size;
    }
  }
  return size;
}

optional_ptr<SchemaCatalogEntry> PoolCatalog::LookupSchema(CatalogTransaction /*transaction*/,
                                                           const EntryLookupInfo& lookup,
                                                           OnEntryNotFound if_not_found) {
  if (StringUtil::CIEquals(lookup.GetEntryName(), DEFAULT_SCHEMA)) {
    return schema_.get();
  }
  if (if_not_found == OnEntryNotFound::RETURN_NULL) {
    return nullptr;
  }
  throw CatalogException("Database \"%s\" has no schema \"%s\"", GetName(), lookup.GetEntryName());
}

optional_ptr<CatalogEntry> PoolCatalog::CreateSchema(CatalogTransaction /*transaction*/,
                                                     CreateSchemaInfo& info) {
  if (!StringUtil::CIEquals(info.schema, DEFAULT_SCHEMA)) {
    ThrowUnsupported("schemas besides main");
  }
  if (info.on_conflict == OnCreateConflict::IGNORE_ON_CONFLICT) {
    return nullptr;
  }
  throw CatalogException::EntryAlreadyExists(CatalogType::SCHEMA_ENTRY, info.schema);
}

PhysicalOperator& PoolCatalog::PlanCreateTableAs(ClientContext& context,
                                                 PhysicalPlanGenerator& planner,
                                                 LogicalCreateTable& create,
                                                 PhysicalOperator& input) {
  WritePlan plan{.new_table = std::move(create.info), .new_values = ReferenceAllColumns(input)};
  return CreateWriteOperator(context, planner, std::move(plan), input);
}

PhysicalOperator& PoolCatalog::PlanInsert(ClientContext& context, PhysicalPlanGenerator& planner,
                                          LogicalInsert& insert,
                                          optional_ptr<PhysicalOperator> input) {
  if (insert.return_chunk) {
    ThrowUnsupported("RETURNING");
  }
  if (insert.on_conflict_info.action_type != OnConflictAction::THROW) {
    ThrowUnsupported("ON CONFLICT");
  }
  insert.table.Cast<TableEntry>().definition()->CheckUsable();
  if (!insert.column_index_map.empty()) {
    input = planner.ResolveDefaultsProjection(insert, *input);
  }
  WritePlan plan{.table = &insert.table.Cast<TableEntry>(),
                 .new_values = ReferenceAllColumns(*input)};
  return CreateWriteOperator(context, planner, std::move(plan), *input);
}

PhysicalOperator& PoolCatalog::PlanDelete(ClientContext& context, PhysicalPlanGenerator& planner,
                                          LogicalDelete& deletion, PhysicalOperator& input) {
  if (deletion.return_chunk) {
    ThrowUnsupported("RETURNING");
  }
  WritePlan plan{.table = &deletion.table.Cast<TableEntry>()};
  for (const auto& expression : deletion.expressions) {
    plan.row_id_indexes.push_back(expression->Cast<BoundReferenceExpression>().index);
  }
  return CreateWriteOperator(context, planner, std::move(plan), input);
}

PhysicalOperator& PoolCatalog::PlanUpdate(ClientContext& context, PhysicalPlanGenerator& planner,
                                          LogicalUpdate& update, PhysicalOperator& input) {
  if (update.return_chunk) {
    ThrowUnsupported("RETURNING");
  }
  // The binder appends the row id to the new values.
  WritePlan plan{.table = &update.table.Cast<TableEntry>(),
                 .row_id_indexes = {input.types.size() - 2, input.types.size() - 1}};
  plan.new_values.resize(update.columns.size());
  for (idx_t index = 0; index < update.columns.size(); ++index) {
    const idx_t column = update.columns[index].index;
    const bool is_default = update.expressions[index]->type == ExpressionType::VALUE_DEFAULT;
    plan.new_values[column] =
        std::move(is_default ? update.bound_defaults[column] : update.expressions[index]);
  }
  return CreateWriteOperator(context, planner, std::move(plan), input);
}

}  // namespace duckdb::deedstore
