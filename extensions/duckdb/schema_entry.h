// The one schema of a deed database: creates, finds, alters and drops its tables.
#pragma once

#include <functional>

#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {

class TableEntry;

class SchemaEntry : public SchemaCatalogEntry {
 public:
  using Entry = optional_ptr<CatalogEntry>;
  using Visitor = std::function<void(CatalogEntry&)>;
  using SchemaCatalogEntry::SchemaCatalogEntry;

  Entry CreateTable(CatalogTransaction transaction, BoundCreateTableInfo& info) override;
  // The two steps of CreateTable. The second returns null if it keeps an existing table.
  TableDefinition DefineTable(ClientContext& context, const CreateTableInfo& info);
  TableEntry* PublishTable(ClientContext& context, TableDefinition definition,
                           OnCreateConflict on_conflict);
  Entry LookupEntry(CatalogTransaction transaction, const EntryLookupInfo& lookup) override;
  SimilarCatalogEntry GetSimilarEntry(CatalogTransaction transaction,
                                      const EntryLookupInfo& lookup) override;
  void Scan(ClientContext& context, CatalogType type, const Visitor& visit) override;
  // Entries exist only within a transaction.
  void Scan(CatalogType /*type*/, const Visitor& /*visit*/) override {}
  void Alter(CatalogTransaction transaction, AlterInfo& info) override;
  void DropEntry(ClientContext& context, DropInfo& info) override;

  Entry CreateIndex(CatalogTransaction /*transaction*/, CreateIndexInfo& /*info*/,
                    TableCatalogEntry& /*table*/) override {
    ThrowUnsupported("indexes");
  }
  Entry CreateFunction(CatalogTransaction /*transaction*/, CreateFunctionInfo& /*info*/) override {
    ThrowUnsupported("macros");
  }
  Entry CreateView(CatalogTransaction /*transaction*/, CreateViewInfo& /*info*/) override {
    ThrowUnsupported("views");
  }
  Entry CreateSequence(CatalogTransaction /*transaction*/, CreateSequenceInfo& /*info*/) override {
    ThrowUnsupported("sequences");
  }
  Entry CreateTableFunction(CatalogTransaction /*transaction*/,
                            CreateTableFunctionInfo& /*info*/) override {
    ThrowUnsupported("table functions");
  }
  Entry CreateCopyFunction(CatalogTransaction /*transaction*/,
                           CreateCopyFunctionInfo& /*info*/) override {
    ThrowUnsupported("copy functions");
  }
  Entry CreatePragmaFunction(CatalogTransaction /*transaction*/,
                             CreatePragmaFunctionInfo& /*info*/) override {
    ThrowUnsupported("pragma functions");
  }
  Entry CreateCollation(CatalogTransaction /*transaction*/,
                        CreateCollationInfo& /*info*/) override {
    ThrowUnsupported("collations");
  }
  Entry CreateType(CatalogTransaction /*transaction*/, CreateTypeInfo& /*info*/) override {
    ThrowUnsupported("user-defined types");
  }
};

}  // namespace duckdb::deedstore
