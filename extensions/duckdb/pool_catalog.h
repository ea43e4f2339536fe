// An attached pool: owns the node and the mergers, and plans the statements that write.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "duckdb/catalog/catalog.hpp"
#include "extensions/duckdb/attach_settings.h"
#include "extensions/duckdb/background_merger.h"
#include "extensions/duckdb/schema_entry.h"

namespace duckdb::deedstore {

inline constexpr char kCatalogType[] = "deed";

class PoolCatalog : public Catalog {
 public:
  PoolCatalog(AttachedDatabase& database, const AttachSettings& settings);

  Pool& pool() { return pool_; }
  SchemaEntry& schema() { return *schema_; }

  void ReportNewParts(const std::string& namespace_name, const DataParts& parts);
  MergeStatistics GetMergeStatistics();

  void Initialize(bool /*load_builtin*/) override {}
  string GetCatalogType() override { return kCatalogType; }
  bool InMemory() override { return false; }
  string GetDBPath() override { return pool_url_; }
  DatabaseSize GetDatabaseSize(ClientContext& context) override;

  optional_ptr<SchemaCatalogEntry> LookupSchema(CatalogTransaction transaction,
                                                const EntryLookupInfo& lookup,
                                                OnEntryNotFound if_not_found) override;
  void ScanSchemas(ClientContext& /*context*/,
                   std::function<void(SchemaCatalogEntry&)> visit) override {
    visit(*schema_);
  }
  optional_ptr<CatalogEntry> CreateSchema(CatalogTransaction transaction,
                                          CreateSchemaInfo& info) override;
  void DropSchema(ClientContext& /*context*/, DropInfo& /*info*/) override {
    ThrowUnsupported("DROP SCHEMA");
  }

  PhysicalOperator& PlanCreateTableAs(ClientContext& context, PhysicalPlanGenerator& planner,
                                      LogicalCreateTable& create, PhysicalOperator& input) override;
  PhysicalOperator& PlanInsert(ClientContext& context, PhysicalPlanGenerator& planner,
                               LogicalInsert& insert,
                               optional_ptr<PhysicalOperator> input) override;
  PhysicalOperator& PlanDelete(ClientContext& context, PhysicalPlanGenerator& planner,
                               LogicalDelete& deletion, PhysicalOperator& input) override;
  PhysicalOperator& PlanUpdate(ClientContext& context, PhysicalPlanGenerator& planner,
                               LogicalUpdate& update, PhysicalOperator& input) override;

  unique_ptr<LogicalOperator> BindCreateIndex(Binder& /*binder*/, CreateStatement& /*statement*/,
                                              TableCatalogEntry& /*table*/,
                                              unique_ptr<LogicalOperator> /*plan*/) override {
    ThrowUnsupported("indexes");
  }

 private:
  std::string pool_url_;
  Pool pool_;
  std::unique_ptr<SchemaEntry> schema_;
  // Null without background merges.
  std::unique_ptr<BackgroundMerger> large_part_merger_;
  std::unique_ptr<BackgroundMerger> small_part_merger_;
};

}  // namespace duckdb::deedstore
