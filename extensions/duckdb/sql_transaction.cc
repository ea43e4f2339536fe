#include "extensions/duckdb/sql_transaction.h"

#include <set>
#include <utility>

#include "duckdb/main/client_data.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "extensions/duckdb/appender_guard.h"
#include "extensions/duckdb/commit_statement.h"
#include "extensions/duckdb/connection_state.h"
#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/row_writer.h"
#include "extensions/duckdb/table_entry.h"
#include "extensions/duckdb/table_identity.h"
#include "extensions/duckdb/temporary_commit.h"

namespace duckdb::deedstore {
namespace {

// For each table. The limit of a commit is 128 MiB, for up to 16 tables.
constexpr uint64_t kMaxSmallPartTotalBytes = uint64_t{4} << 20;
constexpr char kCheckedPartPrefix[] = "checked/";  // Such names exist only within a transaction.

void CheckOutcome(const deed::Outcome& outcome, const std::string& database_name) {
  if (outcome.kind == deed::OutcomeKind::kRefused) {
    throw TransactionException(
        "deed_conflict: nothing was committed (%s: %s). Repeat the transaction.",
        std::string(deed::GetReasonName(outcome.reason)), outcome.message);
  }
  if (outcome.kind == deed::OutcomeKind::kUnresolved) {
    throw TransactionException(
        "deed_unresolved: the transaction may have committed, or may still commit (%s). Do not "
        "repeat it until deed_wait(%s, %s, '%s', %s) or deed_abort returns 'refused'.",
        outcome.message, SQLString(database_name), SQLString(outcome.home_namespace),
        outcome.operation_id.ToString(), SQLString(outcome.first_name.value_or("")));
  }
}

}  // namespace

SqlTransaction& SqlTransaction::GetCurrent(ClientContext& context, Catalog& catalog) {
  return Transaction::Get(context, catalog).Cast<SqlTransaction>();
}

SqlTransaction::SqlTransaction(TransactionManager& manager, ClientContext& context,
                               PoolCatalog& catalog)
    : Transaction(manager, context),
      client_(context),
      catalog_(catalog),
      pool_(catalog.pool()),
      snapshot_(context, pool_, catalog.GetAttached()) {}

SqlTransaction::~SqlTransaction() = default;

SqlTransaction::TableState& SqlTransaction::LoadTable(const std::string& namespace_name) {
  if (!tables_.contains(namespace_name)) {
    TableState state{.stored = snapshot_.ReadTable(namespace_name)};
    if (state.stored) {
      state.entry = CreateEntry({state.stored, &state.stored->definition});
    }
    tables_.emplace(namespace_name, std::move(state));
  }
  return tables_.at(namespace_name);
}

TableEntry* SqlTransaction::CreateEntry(std::shared_ptr<const TableDefinition> definition) {
  const auto info = definition->CreateCatalogInfo(catalog_.schema());
  AddAppenderGuard(client_, *info, lifetime_);
  entries_.push_back(std::make_unique<TableEntry>(catalog_, *this, *info, std::move(definition)));
  return entries_.back().get();
}

TableEntry* SqlTransaction::CreateEntryBesideResult(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  const auto info = entry.definition()->CreateCatalogInfo(catalog_.schema());
  AddAppenderGuardBesideResult(*info, lifetime_);
  entries_.push_back(std::make_unique<TableEntry>(catalog_, *this, *info, entry.definition()));
  return entries_.back().get();
}

TableEntry* SqlTransaction::FindTable(const std::string& table_name) {
  const std::lock_guard lock(mutex_);
  return LoadTable(GetNamespaceName(table_name)).entry;
}

std::vector<TableEntry*> SqlTransaction::ListTables() {
  const std::lock_guard lock(mutex_);
  for (const std::string& namespace_name : snapshot_.ListNamespaces()) {
    LoadTable(namespace_name);
  }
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

void SqlTransaction::RequireIdentity(TableState& state) {
  if (state.stored && !std::exchange(state.requires_identity, true)) {
    identity_requirements_[mutations_.size()] = state.entry->definition();
    mutations_.emplace_back(deed::Require{state.entry->namespace_name(),
                                          GetIdentityPartName(*state.entry->definition())});
  }
}

SqlTransaction::TableState& SqlTransaction::CreateNamespace(TableDefinition definition,
                                                            deed::NamespaceProperties properties) {
  if (FindTable(definition.name) != nullptr) {
    throw CatalogException::EntryAlreadyExists(CatalogType::TABLE_ENTRY, definition.name);
  }
  const std::string namespace_name = GetNamespaceName(definition.name);
  TableState& state = tables_.at(namespace_name);
  // DROP TABLE would remove the parts of another program.
  if (!state.is_modified) {
    const bool has_parts =
        !GetValueOrThrow(pool_.node().ListParts(namespace_name, {.limit = 1}, pool_.timeout()))
             .parts.empty();
    if (has_parts && !pool_.ReadTable(client_, namespace_name)) {
      throw CatalogException(
          "The namespace \"%s\" has parts that belong to no table. `deed drop` "
          "removes them.",
          namespace_name);
    }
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
  mutations_.emplace_back(CreateIdentityPut(state.entry->namespace_name(),
                                            *state.entry->definition(),
                                            /*is_new_table=*/true));
  state.committed_parts.emplace();
  return *state.entry;
}

void SqlTransaction::AlterTable(const TableEntry& entry, TableDefinition definition) {
  const std::lock_guard lock(mutex_);
  TableState& state = BeginModification(entry);
  RequireIdentity(state);
  state.is_altered = true;
  if (state.committed_parts) {
    PauseMerges(entry);
  }
  mutations_.emplace_back(
      CreateIdentityPut(entry.namespace_name(), definition, /*is_new_table=*/false));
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
  DeleteNamespace(entry);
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
  if (const TableState& state = GetState(entry); state.stored && state.committed_parts) {
    RequireSameRows(entry);
  }
  DeleteNamespace(entry);
}

void SqlTransaction::RequireSameRows(const TableEntry& entry) {
  PauseMerges(entry);
  const DataParts parts = ListParts(entry);
  BeginModification(entry);
  for (const auto& part : parts) {
    if (!part->upload) {
      mutations_.emplace_back(part->CreateRemoval(entry.namespace_name()));
    }
  }
  // The undo of the deletion still has all parts, since it keeps the state before the whole
  // transaction.
  RequireNoDataParts(entry.namespace_name());
}

void SqlTransaction::RequireNoDataParts(const std::string& namespace_name) {
  // No server id starts with a new name, so any part refuses this drop.
  mutations_.emplace_back(deed::Drop{.namespace_name = namespace_name,
                                     .prefix = kDataPartPrefix,
                                     .if_owner_prefix = pool_.CreateUniqueName()});
}

void SqlTransaction::RequireOnlyParts(const std::string& namespace_name, const DataParts& parts) {
  for (const auto& part : parts) {
    mutations_.emplace_back(deed::Rename{.namespace_name = namespace_name,
                                         .name = part->info.name,
                                         .to_name = kCheckedPartPrefix + part->info.name,
                                         .if_version = part->info.version});
  }
  RequireNoDataParts(namespace_name);
  for (const auto& part : parts) {
    mutations_.emplace_back(
        deed::Rename{namespace_name, kCheckedPartPrefix + part->info.name, part->info.name});
  }
}

void SqlTransaction::DeleteNamespace(const TableEntry& entry) {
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
  // The transaction has removed no part yet, since that needs the pause.
  if (state.pause && snapshot_.FollowMerges(entry.namespace_name()) && state.committed_parts) {
    state.committed_parts = SelectDataParts(snapshot_.ListParts(entry.namespace_name()));
  }
}

void SqlTransaction::AnnounceScan(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  if (const TableState& state = GetState(entry); state.stored && !state.committed_parts) {
    snapshot_.AnnounceScan(entry.namespace_name());
  }
}

DataParts SqlTransaction::ListParts(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  TableState& state = GetState(entry);
  if (!state.committed_parts) {
    if (state.is_altered) {
      PauseMerges(entry);
    }
    auto listing = snapshot_.ListParts(entry.namespace_name());
    CheckIdentity(listing, *entry.definition());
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
  RequireIdentity(state);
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

void SqlTransaction::MergeSmallParts(const TableEntry& entry) {
  const std::lock_guard lock(mutex_);
  DataParts small_parts;
  uint64_t total_bytes = 0;
  for (const auto& part : GetState(entry).added_parts) {
    if (part->local_copy && part->info.size <= deed::PoolSettings().pack_threshold_bytes) {
      small_parts.push_back(part);
      total_bytes += part->info.size;
    }
  }
  if (total_bytes < kMaxSmallPartTotalBytes) {
    return;
  }
  const ScanSource source{&pool_, entry.namespace_name(), entry.definition(),
                          [&] { return small_parts; }};
  ReplaceParts(entry, small_parts, RewriteParts(client_, source, {}, /*keeps_local_copies=*/true));
}

void SqlTransaction::CommitBeforeTemporaryTables() {
  const std::lock_guard lock(mutex_);
  if (temporary_transaction_ != nullptr) {
    return;
  }
  MetaTransaction& databases = MetaTransaction::Get(client_);
  temporary_transaction_ = &databases.GetTransaction(*ClientData::Get(client_).temporary_objects);
  // The transaction manager returns this transaction again.
  databases.RemoveTransaction(catalog_.GetAttached());
  databases.GetTransaction(catalog_.GetAttached());
}

void SqlTransaction::BeginAppenderFlush() {
  const std::lock_guard lock(mutex_);
  if (!unfinished_flush_query_) {
    unfinished_flush_query_ = active_query.load();
  }
}

void SqlTransaction::FinishAppenderFlush() {
  const std::lock_guard lock(mutex_);
  if (unfinished_flush_query_ == active_query.load()) {
    unfinished_flush_query_.reset();
  }
}

void SqlTransaction::Rollback() {
  if (IsRunningCommit(client_, *this)) {
    ThrowFailedTransaction(client_);
  }
}

void SqlTransaction::Commit() {
  const std::lock_guard lock(mutex_);
  if (HasUnfinishedAppenderFlush()) {
    ThrowFailedTransaction(client_);
  }
  for (const auto& [namespace_name, state] : tables_) {
    // A migration must not miss a row that was written with the earlier definition.
    if (state.is_altered && state.stored && state.entry != nullptr && state.committed_parts) {
      RequireOnlyParts(namespace_name, *state.committed_parts);
    }
    for (const auto& part : state.added_parts) {
      mutations_.emplace_back(part->CreatePut(namespace_name));
    }
  }
  if (mutations_.empty()) {
    return;
  }
  // DuckDB would write the profile after the commit, and fail the statement if that write fails.
  QueryProfiler::Get(client_).EndQuery();
  if (temporary_transaction_ != nullptr) {
    CheckTemporaryCommit(*temporary_transaction_);
  }
  for (const auto& [namespace_name, state] : tables_) {
    if (state.pause) {
      mutations_.emplace_back(state.pause->PrepareRelease());
    }
  }
  if (mutations_.size() == sole_rename_mutation_count_) {
    mutations_ = std::move(sole_rename_);
  }
  const deed::Outcome outcome = GetValueOrThrow(pool_.Commit(std::move(mutations_)));
  if (outcome.kind == deed::OutcomeKind::kRefused && outcome.mutation_index &&
      identity_requirements_.contains(*outcome.mutation_index)) {
    ThrowMissingIdentity(*identity_requirements_.at(*outcome.mutation_index));
  }
  CheckOutcome(outcome, catalog_.GetName());
  ReportCommit(client_);
  for (const auto& [namespace_name, state] : tables_) {
    if (state.pause) {
      state.pause->ConfirmRelease();
    }
    catalog_.ReportNewParts(namespace_name, state.added_parts);
  }
}

}  // namespace duckdb::deedstore
