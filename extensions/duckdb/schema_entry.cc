#include "extensions/duckdb/schema_entry.h"

#include <utility>

#include "duckdb/catalog/similar_catalog_entry.hpp"
#include "duckdb/common/enum_util.hpp"
#include "duckdb/parser/parsed_data/drop_info.hpp"
#include "duckdb/planner/parsed_data/bound_create_table_info.hpp"
#include "extensions/duckdb/appender_guard.h"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/table_entry.h"

namespace duckdb::deedstore {

SchemaEntry::Entry SchemaEntry::CreateTable(CatalogTransaction transaction,
                                            BoundCreateTableInfo& info) {
  ClientContext& context = transaction.GetContext();
  CheckTableCreation(context);
  return PublishTable(context, DefineTable(context, info.Base()), info.Base().on_conflict);
}

TableDefinition SchemaEntry::DefineTable(ClientContext& context, const CreateTableInfo& info) {
  return TableDefinition::Create(context, info,
                                 catalog.Cast<PoolCatalog>().pool().CreateUniqueName());
}

TableEntry* SchemaEntry::PublishTable(ClientContext& context, TableDefinition definition,
                                      OnCreateConflict on_conflict) {
  auto& current = SqlTransaction::GetCurrent(context, catalog);
  if (const TableEntry* existing = current.FindTable(definition.name)) {
    if (on_conflict == OnCreateConflict::IGNORE_ON_CONFLICT) {
      return nullptr;
    }
    if (on_conflict == OnCreateConflict::REPLACE_ON_CONFLICT) {
      current.DropTable(*existing);
    }
  }
  return &current.CreateTable(std::move(definition));
}

SchemaEntry::Entry SchemaEntry::LookupEntry(CatalogTransaction transaction,
                                            const EntryLookupInfo& lookup) {
  if (lookup.GetCatalogType() != CatalogType::TABLE_ENTRY) {
    return nullptr;
  }
  auto& current = SqlTransaction::GetCurrent(transaction.GetContext(), catalog);
  current.CommitBeforeTemporaryTables();  // Every statement that writes has such a lookup.
  TableEntry* entry = current.FindTable(lookup.GetEntryName());
  if (entry != nullptr && IsAppenderFlush(transaction.GetContext())) {
    current.BeginAppenderFlush();
  }
  if (entry != nullptr && HasUnreadAutocommitResult(transaction.GetContext())) {
    return current.CreateEntryBesideResult(*entry);
  }
  return entry;
}

// The default implementation would add all definitions to what the transaction has read.
SimilarCatalogEntry SchemaEntry::GetSimilarEntry(CatalogTransaction /*transaction*/,
                                                 const EntryLookupInfo& lookup) {
  SimilarCatalogEntry best;
  if (lookup.GetCatalogType() != CatalogType::TABLE_ENTRY) {
    return best;
  }
  for (const std::string& namespace_name : catalog.Cast<PoolCatalog>().pool().ListNamespaces()) {
    const std::string table_name = GetTableName(namespace_name);
    const double score = StringUtil::SimilarityRating(table_name, lookup.GetEntryName());
    if (score > best.score && !StringUtil::CIEquals(table_name, lookup.GetEntryName())) {
      best.name = table_name;
      best.score = score;
    }
  }
  return best;
}

void SchemaEntry::Scan(ClientContext& context, CatalogType type, const Visitor& visit) {
  if (type != CatalogType::TABLE_ENTRY) {
    return;
  }
  for (TableEntry* entry : SqlTransaction::GetCurrent(context, catalog).ListTables()) {
    visit(*entry);
  }
}

void SchemaEntry::Alter(CatalogTransaction transaction, AlterInfo& info) {
  if (info.type != AlterType::ALTER_TABLE) {
    ThrowUnsupported(EnumUtil::ToString(info.type));
  }
  auto& current = SqlTransaction::GetCurrent(transaction.GetContext(), catalog);
  const TableEntry* entry = current.FindTable(info.name);
  if (entry == nullptr) {
    throw CatalogException("Table \"%s\" does not exist", info.name);
  }
  TableDefinition definition = *entry->definition();
  switch (const AlterTableType change = info.Cast<AlterTableInfo>().alter_table_type) {
    case AlterTableType::RENAME_TABLE:
      current.RenameTable(*entry, info.Cast<RenameTableInfo>().new_table_name);
      return;
    case AlterTableType::ADD_COLUMN:
      definition.AddColumn(transaction.GetContext(), info.Cast<AddColumnInfo>());
      break;
    case AlterTableType::RENAME_COLUMN:
      definition.RenameColumn(info.Cast<RenameColumnInfo>());
      break;
    default:
      ThrowUnsupported("ALTER TABLE with " + EnumUtil::ToString(change));
  }
  // A new version would refuse the running inserts of all processes.
  if (definition.Encode() != entry->definition()->Encode()) {
    current.AlterTable(*entry, std::move(definition));
  }
}

void SchemaEntry::DropEntry(ClientContext& context, DropInfo& info) {
  auto& current = SqlTransaction::GetCurrent(context, catalog);
  const TableEntry* entry = current.FindTable(info.name);
  if (entry == nullptr) {
    throw CatalogException("Table \"%s\" does not exist", info.name);
  }
  current.DropTable(*entry);
}

}  // namespace duckdb::deedstore
