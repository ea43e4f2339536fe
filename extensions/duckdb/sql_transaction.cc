#include "extensions/duckdb/sql_transaction.h"

#include <set>
#include <utility>

#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/table_entry.h"

namespace duckdb::deedstore {
namespace {

void CheckOutcome(const deed::Outcome& outcome, const std::string& database_name) {
  if (outcome.kind == deed::OutcomeKind::kRefused) {
    throw TransactionException(
        "deed_conflict: nothing was committed (%s: %s). Repeat the transaction.",
        std::string(deed::GetReasonName(outcome.reason)), outcome.message);
  }
  if (outcome.kind == deed::OutcomeKind::kUnresolved) {
    throw TransactionException(
        "deed_unresolved: the transaction may have committed, or may still commit (%s). Do not "
        "repeat it until deed_wait(%s, %s, '%s') or deed_abort returns 'refused'.",
        outcome.message, SQLString(database_name), SQLString(outcome.home_namespace),
        outcome.operation_id.ToString());
  }
}

}  // namespace

SqlTransaction& SqlTransaction::GetCurrent(ClientContext& context, Catalog& catalog) {
  return Transaction::Get(context, catalog).Cast<SqlTransaction>();
}

SqlTransaction::SqlTransaction(TransactionManager& manager, ClientContext& context,
                               PoolCatalog& catalog)
    : Transaction(manager, context), client_(context), catalog_(catalog), pool_(catalog.pool()) {}

SqlTransaction::~SqlTransaction() = default;

void SqlTransaction::LoadTables(std::vector<std::string> namespace_names) {
  std::erase_if(namespace_names, [&](const std::string& name) { return tables_.contains(name); });
  const auto stored_tables = pool_.ReadTables(client_, namespace_names);
  for (size_t index = 0; index < stored_tables.size(); ++index) {
    TableState& state = tables_[namespace_names[index]];
    state.stored = stored_tables[index];
    if (state.stored) {
      state.entry = CreateEntry({state.stored, &state.stored->definition});
    }
  }
}

TableEntry* SqlTransaction::CreateEntry(std::shared_ptr<const TableDefinition> definition) {
  entries_.push_back(std::make_unique<TableEntry>(catalog_, *this, std::move(definition)));
  return entries_.back().get();
}

TableEntry* SqlTransaction::FindTable(const std::string& table_name) {
  const std::lock_guard lock(mutex_);
  const std::string namespace_name = GetNamespaceName(table_name);
  LoadTables({namespace_name});
  return tables_.at(namespace_name).entry;
}

std::vector<TableEntry*> SqlTransaction::ListTables() {
  const std::lock_guard lock(mutex_);
  LoadTables(pool_.ListNamespaces());
  std::vector<TableEntry*> entries;
  for (const auto& [namespace_name, state] : tables_) {
    if (state.entry != nullptr) {
      entries.push_back(state.entry);
    }
  }
  return entries;
}

SqlTransaction::TableState& SqlTransaction::GetState(const TableEntry& entry) {
  TableState& state = tables_.at(entry.namespace_name());
  // The parts get their versions in the new namespace only in the commit.
  if (state.is_rename_target) {
    ThrowUnsupported("using a table in the transaction that renames it");
  }
  return state;
}

SqlTransaction::TableState& SqlTransaction::BeginModification(const TableEntry& entry) {
  TableState& state = GetState(entry);
  if (!std::exchange(state.is_modified, true)) {
    mutations_.emplace_back(deed::RequireProperties{entry.namespace_name(), state.stored->version});
  }
  return state;
}

SqlTransaction::TableState& SqlTransaction::CreateNamespace(TableDefinition definition,
                                                            deed::NamespaceProperties properties) {
  if (FindTable(definition.name) != nullptr) {
    throw CatalogException::EntryAlreadyExists(CatalogType::TABLE_ENTRY, definition.name);
  }
  const std::string namespace_name = GetNamespaceName(definition.name);
  TableState& state = tables_.at(namespace_name);
  // DROP TABLE would remove the parts of another program.
  if (!state.is_modified &&
      !GetValueOrThrow(pool_.node().ListParts(namespace_name, {.limit = 1}, pool_.timeout()))
           .parts.empty() &&
      !pool_.ReadTables(client_, {namespace_name})[0]) {
    throw CatalogException("The namespace \"%s\" has parts that belong to no table",
                           namespace_name);
  }
  mutations_.emplace_back(
      deed::SetProperties{namespace_name, CreateProperties(definition, std::move(properties))});
  state.is_modified = true;
  state.stored = nullptr;
  state.entry = CreateEntry(std::make_shared<const TableDefinition>(std::move(definition)));
  return state;
}

TableEntry& SqlTransaction::CreateTable(TableDefinition definition) {
  const std::lock_guard lock(mutex_);
  TableState& state = CreateNamespace(std::move(definition), {});
  mutations_.emplace_back(deed::Put{.namespace_name = state.entry->namespace_name(),
                                    .name = GetIdentityPartName(*state.entry->definition()),
                                    .is_empty = true});
  state.committed_parts.emplace();
  return *state.entry;
}

void SqlTransaction::AlterTable(const TableEntry& entry, TableDefinition definition) {
  const std::lock_guard lock(mutex_);
  TableState& state = BeginModification(entry);
  mutations_.emplace_back(
      deed::SetProperties{.namespace_name = entry.namespace_name(),
                          .properties = CreateProperties(definition, state.GetProperties()),
                          .overwrite = true});
  state.entry = CreateEntry(std::make_shared<const TableDefinition>(std::move(definition)));
}

void SqlTransaction::RenameTable(const TableEntry& entry, const std::string& new_name) {
  const std::lock_guard lock(mutex_);
  TableDefinition definition = *entry.definition();
  definition.name = new_name;
  if (GetNamespaceName(new_name) == entry.namespace_name()) {
    AlterTable(entry, std::move(definition));
    return;
  }
  const TableState& source = GetState(entry);
  if (source.is_modified) {
    ThrowUnsupported("renaming a table in a transaction that has changed it");
  }
  const bool is_first_change = mutations_.empty();
  CreateNamespace(std::move(definition), source.GetProperties()).is_rename_target = true;
  auto set = std::get<deed::SetProperties>(mutations_.back());
  BeginModification(entry);
  mutations_.emplace_back(deed::Snapshot{entry.namespace_name(), GetNamespaceName(new_name)});
  DropTable(entry);
  if (is_first_change) {
    // The rename itself requires that the target is absent.
    set.overwrite = true;
    sole_rename_ = {deed::RequireProperties{entry.namespace_name(), source.stored->version},
                    deed::RenameNamespace{entry.namespace_name(), set.namespace_name}, set};
    sole_rename_mutation_count_ = mutations_.size();
  }
}

void SqlTransaction::DropTable(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  TableState& state = BeginModification(entry);
  mutations_.emplace_back(deed::DeleteNamespace{.namespace_name = entry.namespace_name()});
  state.entry = nullptr;
  state.added_parts.clear();
}

void SqlTransaction::PauseMerges(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  TableState& state = GetState(entry);
  if (state.pause || !state.stored || catalog_.GetAttached().IsReadOnly()) {
    return;
  }
  state.pause = MergeLock::AcquirePause(pool_, entry.namespace_name());
}

DataParts SqlTransaction::ListParts(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  TableState& state = GetState(entry);
  if (!state.committed_parts) {
    auto listing = pool_.ListParts(entry.namespace_name(), /*include_attributes=*/true);
    if (!HasIdentityPart(listing, *entry.definition())) {
      throw TransactionException(
          "deed_conflict: another transaction has dropped or renamed table \"%s\"", entry.name);
    }
    state.committed_parts = SelectDataParts(std::move(listing));
  }
  DataParts parts = *state.committed_parts;
  parts.insert(parts.end(), state.added_parts.begin(), state.added_parts.end());
  return parts;
}

void SqlTransaction::ReplaceParts(const TableEntry& entry, const DataParts& removed,
                                  const DataParts& added) {
  if (removed.empty() && added.empty()) {
    return;
  }
  const std::lock_guard lock(mutex_);
  TableState& state = BeginModification(entry);
  for (const auto& part : removed) {
    if (!part->upload) {
      mutations_.emplace_back(part->CreateRemoval(entry.namespace_name()));
    }
  }
  const std::set removed_set(removed.begin(), removed.end());
  const auto is_removed = [&](const auto& part) { return removed_set.contains(part); };
  if (state.committed_parts) {
    std::erase_if(*state.committed_parts, is_removed);
  }
  std::erase_if(state.added_parts, is_removed);
  state.added_parts.insert(state.added_parts.end(), added.begin(), added.end());
}

void SqlTransaction::Commit() {
  const std::lock_guard lock(mutex_);
  for (const auto& [namespace_name, state] : tables_) {
    for (const auto& part : state.added_parts) {
      mutations_.emplace_back(part->CreatePut(namespace_name));
    }
  }
  if (mutations_.empty()) {
    return;
  }
  for (const auto& [namespace_name, state] : tables_) {
    if (state.pause) {
      mutations_.emplace_back(state.pause->PrepareRelease());
    }
  }
  if (mutations_.size() == sole_rename_mutation_count_) {
    mutations_ = std::move(sole_rename_);
  }
  CheckOutcome(GetValueOrThrow(pool_.Commit(std::move(mutations_))), catalog_.GetName());
  for (const auto& [namespace_name, state] : tables_) {
    if (state.pause) {
      state.pause->ConfirmRelease();
    }
    catalog_.ReportNewParts(namespace_name, state.added_parts);
  }
}

}  // namespace duckdb::deedstore
