#include "extensions/duckdb/transaction_snapshot.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "deed/limits.h"
#include "duckdb/main/attached_database.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "extensions/duckdb/barrier_listing.h"
#include "extensions/duckdb/merge_lock.h"
#include "extensions/duckdb/table_identity.h"

namespace duckdb::deedstore {
namespace {

// Up to this number of tables, an explicit transaction observes them all with its first scan.
constexpr size_t kMaxObservedTableCount = 64;
// The reads of the pivots in one attempt that has no barrier.
constexpr int kMaxPivotReadCount = 20;
// Each deletion or rename of a namespace binds its name here, in the same transaction (S144).
constexpr char kDeletionMarkerNamespace[] = ".deed-deleted";

// The tables that a connection's last transaction could not read at one instant. Its repetition
// observes them together, and so does not fail for the same reason. So do the next transactions,
// as long as they read these tables.
struct ConflictedTables : ClientContextState {
  static std::set<std::string>& GetNames(ClientContext& context, const std::string& database_name) {
    return context.registered_state->GetOrCreate<ConflictedTables>("deed_conflicted_tables")
        ->names_by_database[database_name];
  }

  std::map<std::string, std::set<std::string>> names_by_database;
};

bool HaveSameVersion(const std::shared_ptr<const StoredTable>& first,
                     const std::shared_ptr<const StoredTable>& second) {
  return first && second ? first->version == second->version : first == second;
}

// Only a merge adds data parts in the transaction that removes a claim.
bool ChangesRows(const deed::ChangeEntry& change) {
  const auto select_names = [](const auto& parts, const char* prefix) {
    std::vector<std::string> names;
    for (const auto& part : parts) {
      if (part.name.starts_with(prefix)) {
        names.push_back(part.name);
      }
    }
    return names;
  };
  if (select_names(change.added, kIdentityPartPrefix) !=
      select_names(change.removed, kIdentityPartPrefix)) {
    return true;
  }
  if (select_names(change.added, kDataPartPrefix).empty()) {
    return !select_names(change.removed, kDataPartPrefix).empty();
  }
  return std::ranges::none_of(change.removed, MergeLock::IsClaim, &deed::RemovedPart::name);
}

// The versions of the data parts by name, and the names of the identity parts.
using RowPartVersions = std::map<std::string, std::string>;

void AddRowPart(RowPartVersions& versions, const std::string& name, const std::string& version) {
  if (name.starts_with(kDataPartPrefix)) {
    versions[name] = version;
  } else if (name.starts_with(kIdentityPartPrefix)) {
    versions[name] = "";
  }
}

// Returns true if `listed_revision` has the data parts and identity parts of `feed_revision`, or
// those before one of `changes`, which end at `feed_revision`. Returns false if a listing fails.
bool IsReachedByFeed(Pool& pool, const std::string& namespace_name,
                     const std::string& listed_revision, const std::string& feed_revision,
                     const std::vector<deed::ChangeEntry>& changes) {
  const auto list_versions = [&](const std::string& revision) {
    const PartListing listing =
        pool.ListParts(namespace_name, /*include_attributes=*/false, revision);
    RowPartVersions versions;
    for (const deed::PartInfo& part : listing.parts) {
      AddRowPart(versions, part.name, part.version);
    }
    return versions;
  };
  RowPartVersions listed_versions;
  RowPartVersions feed_versions;
  try {
    listed_versions = list_versions(listed_revision);
    feed_versions = list_versions(feed_revision);
  } catch (const IOException&) {
    return false;
  }
  for (auto change = changes.rbegin(); change != changes.rend() && feed_versions != listed_versions;
       ++change) {
    for (const deed::PartInfo& part : change->added) {
      feed_versions.erase(part.name);
    }
    for (const deed::RemovedPart& part : change->removed) {
      AddRowPart(feed_versions, part.name, part.version);
    }
  }
  return feed_versions == listed_versions;
}

std::string ReadDeletionRevision(Pool& pool) {
  return GetValueOrThrow(pool.StartRevisionRead(kDeletionMarkerNamespace).get()).revision;
}

// Returns the namespaces of tables that were deleted or renamed since `revision`, which is a result
// of ReadDeletionRevision. Returns nothing if the feed does not prove which these are.
std::optional<std::set<std::string>> ListDeletedNamespaces(Pool& pool,
                                                           const std::string& revision) {
  const std::string current_revision = ReadDeletionRevision(pool);
  std::set<std::string> names;
  if (revision == current_revision) {
    return names;
  }
  // Only a page that ends at a listed revision has the transactions that are decided but not
  // resolved (S42). Further pages might never catch up with constant deletions.
  const auto page = pool.node().ReadChanges({.namespace_name = kDeletionMarkerNamespace,
                                             .after = revision,
                                             .timeout = std::chrono::milliseconds(1)});
  if (!page.ok() || page->revision != current_revision) {
    return std::nullopt;
  }
  for (const deed::ChangeEntry& change : page->changes) {
    for (const deed::PartInfo& marker : change.added) {
      if (marker.name.starts_with(GetNamespaceName(""))) {
        names.insert(marker.name);
      }
    }
  }
  return names;
}

}  // namespace

TransactionSnapshot::TransactionSnapshot(ClientContext& context, Pool& pool,
                                         AttachedDatabase& database)
    : context_(context),
      pool_(pool),
      database_name_(database.GetName()),
      may_commit_barrier_(!database.IsReadOnly()) {}

std::shared_ptr<const StoredTable> TransactionSnapshot::ReadTable(
    const std::string& namespace_name) {
  const bool is_absent = !IsValidNamespaceName(namespace_name) ||
                         (namespace_names_ && !namespace_names_->contains(namespace_name));
  if (!is_absent && !observations_.contains(namespace_name)) {
    // A single statement looks up all its sources before it reads rows. So this is the target of
    // CREATE TABLE AS, which the commit checks.
    const auto has_rows = [](const auto& entry) { return entry.second.are_rows_returned; };
    if (context_.transaction.IsAutoCommit() && std::ranges::any_of(observations_, has_rows)) {
      observations_[namespace_name].table = pool_.ReadTable(context_, namespace_name);
    } else {
      MoveInstant({.definitions = {namespace_name}});
    }
  }
  Observation& observation = observations_[namespace_name];
  observation.is_definition_returned = true;
  return observation.table;
}

std::set<std::string> TransactionSnapshot::ListNamespaces() {
  const auto is_observed = [&](const std::string& name) { return observations_.contains(name); };
  if (!namespace_names_ || !std::ranges::all_of(*namespace_names_, is_observed)) {
    MoveInstant({.lists_namespaces = true});
  }
  are_namespaces_returned_ = true;
  return namespace_names_.value_or(Names());
}

std::vector<deed::PartInfo> TransactionSnapshot::ListParts(const std::string& namespace_name) {
  if (observations_.at(namespace_name).revision.empty()) {
    AnnounceScan(namespace_name);
    MoveInstant({.definitions = announced_scans_, .rows = announced_scans_});
  }
  announced_scans_.erase(namespace_name);
  Observation& observation = observations_.at(namespace_name);
  if (!observation.listing) {
    observation.listing = std::make_shared<const PartListing>(
        pool_.ListParts(namespace_name, /*include_attributes=*/true, observation.revision));
  }
  observation.are_rows_returned = true;
  if (repeats_conflicted_transaction_) {
    ConflictedTables::GetNames(context_, database_name_).insert(namespace_name);
  }
  return observation.listing->parts;
}

bool TransactionSnapshot::FollowMerges(const std::string& namespace_name) {
  Observation& observation = observations_.at(namespace_name);
  if (observation.revision.empty()) {
    return false;
  }
  PartListing listing = pool_.ListParts(namespace_name, /*include_attributes=*/true);
  // After an ALTER TABLE, the output of a merge has columns that this transaction does not know.
  if (!HasSameRows(namespace_name, observation.revision, listing.revision) ||
      !HaveSameVersion(observation.table, pool_.ReadTable(context_, namespace_name))) {
    return false;
  }
  observation.revision = listing.revision;
  observation.listing = std::make_shared<const PartListing>(std::move(listing));
  return true;
}

void TransactionSnapshot::MoveInstant(Request request) {
  const bool is_explicit = !context_.transaction.IsAutoCommit();
  if (is_explicit && !request.rows.empty()) {
    Names& conflicted = ConflictedTables::GetNames(context_, database_name_);
    if (std::ranges::any_of(request.rows,
                            [&](const std::string& name) { return conflicted.contains(name); })) {
      request.definitions.insert(conflicted.begin(), conflicted.end());
      request.rows.merge(std::exchange(conflicted, {}));
      repeats_conflicted_transaction_ = true;
    }
  }
  for (const auto& [name, observation] : observations_) {
    if (observation.is_definition_returned && IsValidNamespaceName(name)) {
      request.definitions.insert(name);
    }
    if (observation.are_rows_returned) {
      request.rows.insert(name);
    }
  }
  request.lists_namespaces |= are_namespaces_returned_;
  // A transaction that only inserts needs no further table.
  const bool observes_all_tables =
      is_explicit && (request.lists_namespaces || !request.rows.empty());
  const auto deadline = std::chrono::steady_clock::now() + pool_.timeout();
  Names busy_tables;
  while (!TryNewInstant(request, observes_all_tables, busy_tables)) {
    if (context_.interrupted) {
      throw InterruptException();
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw TransactionException(
          "deed_conflict: other transactions have changed the tables too often to read them at one "
          "instant within TIMEOUT. Repeat the transaction, if possible without READ_ONLY.");
    }
  }
}

bool TransactionSnapshot::TryNewInstant(const Request& request, bool observes_all_tables,
                                        Names& busy_tables) {
  Names required = request.definitions;
  Names definitions = request.definitions;
  Names rows = request.rows;
  std::optional<Names> namespace_names;
  if (request.lists_namespaces || observes_all_tables) {
    namespace_names = are_namespaces_returned_ ? namespace_names_ : pool_.ListNamespaces();
  }
  if (namespace_names && request.lists_namespaces) {
    required.insert(namespace_names->begin(), namespace_names->end());
    definitions = required;
  }
  if (namespace_names && observes_all_tables && namespace_names->size() <= kMaxObservedTableCount) {
    definitions.insert(namespace_names->begin(), namespace_names->end());
    rows.insert(namespace_names->begin(), namespace_names->end());
  }
  Names pivots = busy_tables;
  for (const std::string& name : request.rows) {
    const auto known = observations_.find(name);
    if (pivots.empty() && (known == observations_.end() || !known->second.are_rows_returned)) {
      pivots.insert(name);
    }
  }
  // Beside other tables, the reads of a pivot's revision show whether it is busy.
  if (rows == pivots) {
    rows.clear();
  }

  // Before the instant. What was returned counts as observed.
  Names new_definitions = definitions;
  Names new_rows = rows;
  for (const auto& [name, observation] : observations_) {
    if (observation.is_definition_returned) {
      new_definitions.erase(name);
    }
    if (observation.are_rows_returned) {
      new_rows.erase(name);
    }
  }
  Observations before = ObserveTables(new_definitions, new_rows, required);
  for (const auto& [name, observation] : observations_) {
    if (!observation.is_definition_returned) {
      continue;
    }
    Observation& kept = before[name];
    kept.table = observation.table;
    kept.is_definition_returned = true;
    if (observation.are_rows_returned) {
      kept.revision = observation.revision;
      kept.listing = observation.listing;
      kept.are_rows_returned = true;
    }
  }

  if (pivots.empty() && definitions.size() == 1 && rows.empty() && !namespace_names) {
    observations_ = std::move(before);  // A single read is an instant.
    namespace_names_.reset();
    return true;
  }
  // An absent table has no version, and may be created and deleted between two reads. That changes
  // both the revision of its namespace and its deletion marker. The first proves nothing for a busy
  // namespace without a table, and the second nothing beside constant deletions.
  Names absent_tables;
  for (const auto& [name, observation] : before) {
    if (!observation.table && definitions.contains(name)) {
      absent_tables.insert(name);
    }
  }
  const Observations absent_before = ObserveTables({}, absent_tables, absent_tables);
  const bool proves_absence = namespace_names || !absent_tables.empty();
  const std::string deletion_revision = proves_absence ? ReadDeletionRevision(pool_) : "";

  if (!pivots.empty() && !ObservePivots(pivots, before)) {
    return false;
  }

  // After the instant.
  const Observations after = ObserveTables(definitions, rows, required);
  bool is_proven = true;
  if (namespace_names && pool_.ListNamespaces() != *namespace_names) {
    if (are_namespaces_returned_) {
      ThrowConflict("the list of tables", request);
    }
    is_proven = !request.lists_namespaces;
    namespace_names.reset();
  }
  const std::optional<Names> deleted_names =
      proves_absence ? ListDeletedNamespaces(pool_, deletion_revision) : Names();
  if (namespace_names &&
      !(deleted_names && std::ranges::includes(*namespace_names, *deleted_names))) {
    is_proven = !request.lists_namespaces;
    namespace_names.reset();
  }
  const Observations absent_after = ObserveTables({}, absent_tables, absent_tables);
  for (const std::string& name : definitions) {
    const auto first = before.find(name);
    const auto second = after.find(name);
    if (first == before.end()) {
      continue;
    }
    Observation& observation = first->second;
    if (second == after.end() || !HaveSameVersion(observation.table, second->second.table)) {
      if (observation.is_definition_returned) {
        ThrowConflict("the definition of \"" + name + "\"", request);
      }
      is_proven = is_proven && !required.contains(name);
      before.erase(first);
    } else if (!observation.table) {
      if (absent_before.at(name).revision != absent_after.at(name).revision &&
          (!deleted_names || deleted_names->contains(name))) {
        is_proven = is_proven && !required.contains(name);
        before.erase(first);
      }
    } else if (pivots.contains(name)) {
      if (rows.contains(name) && observation.revision != second->second.revision) {
        busy_tables.insert(name);
      }
    } else if (rows.contains(name) &&
               !HasSameRows(name, observation.revision, second->second.revision)) {
      if (observation.are_rows_returned) {
        ThrowConflict("the rows of \"" + name + "\"", request);
      }
      if (request.rows.contains(name)) {
        is_proven = false;
        busy_tables.insert(name);
      }
      observation.revision.clear();
    }
  }
  if (is_proven) {
    observations_ = std::move(before);
    namespace_names_ = std::move(namespace_names);
  }
  return is_proven;
}

bool TransactionSnapshot::ObservePivots(const Names& pivots, Observations& observations) {
  std::optional<std::map<std::string, PartListing>> listings;
  if (pivots.size() == 1) {
    const std::string& name = *pivots.begin();
    listings.emplace()[name] = pool_.ListParts(name, /*include_attributes=*/true);
  } else if (may_commit_barrier_ && pivots.size() <= deed::kMaxNamespacesPerTransaction) {
    std::map<std::string, std::string> identity_part_names;
    for (const std::string& name : pivots) {
      if (const auto& table = observations.at(name).table) {
        identity_part_names[name] = GetIdentityPartName(table->definition);
      }
    }
    if (identity_part_names.size() == pivots.size()) {
      listings = ListPartsAtBarrier(pool_, identity_part_names);
    }
    may_commit_barrier_ = listings.has_value();
  }
  if (listings) {
    for (auto& [name, listing] : *listings) {
      observations.at(name).revision = listing.revision;
      observations.at(name).listing = std::make_shared<const PartListing>(std::move(listing));
    }
    return true;
  }
  // The instant is between two rounds of reads that return the same revisions.
  for (int read_count = 0; read_count < kMaxPivotReadCount && !context_.interrupted; ++read_count) {
    bool is_unchanged = read_count > 0;
    for (const auto& [name, current] : ObserveTables({}, pivots, pivots)) {
      is_unchanged &=
          std::exchange(observations.at(name).revision, current.revision) == current.revision;
    }
    if (is_unchanged) {
      return true;
    }
  }
  return false;
}

TransactionSnapshot::Observations TransactionSnapshot::ObserveTables(const Names& definitions,
                                                                     const Names& rows,
                                                                     const Names& required) {
  std::map<std::string, std::future<deed::Result<deed::PartPage>>> pages;
  for (const std::string& name : rows) {
    pages[name] = pool_.StartRevisionRead(name);
  }
  Observations observations;
  for (auto& [name, table] : pool_.ReadTables(context_, definitions)) {
    if (table.ok() || required.contains(name)) {
      observations[name].table = GetValueOrThrow(std::move(table));
    }
  }
  for (auto& [name, future] : pages) {
    deed::Result<deed::PartPage> page = future.get();
    if (page.ok() || required.contains(name)) {
      std::string revision = GetValueOrThrow(std::move(page)).revision;
      if (observations.contains(name) || !definitions.contains(name)) {
        observations[name].revision = std::move(revision);
      }
    } else {
      observations.erase(name);
    }
  }
  return observations;
}

bool TransactionSnapshot::HasSameRows(const std::string& namespace_name, std::string revision,
                                      const std::string& later_revision) {
  std::vector<deed::ChangeEntry> changes;
  while (revision != later_revision) {
    const auto page = pool_.node().ReadChanges({.namespace_name = namespace_name,
                                                .after = revision,
                                                .timeout = std::chrono::milliseconds(1)});
    // Without the feed, nothing proves that the rows are the same.
    if (!page.ok() || std::ranges::any_of(page->changes, ChangesRows)) {
      return false;
    }
    revision = page->revision;
    // An empty page excludes only acknowledged changes. A listing may also include a decided
    // transaction that the table's log has not resolved yet (S42).
    if (page->changes.empty() && revision != later_revision) {
      return IsReachedByFeed(pool_, namespace_name, later_revision, revision, changes);
    }
    changes.insert(changes.end(), page->changes.begin(), page->changes.end());
  }
  return true;
}

void TransactionSnapshot::ThrowConflict(const std::string& subject, const Request& request) {
  if (!context_.transaction.IsAutoCommit()) {
    ConflictedTables::GetNames(context_, database_name_) = request.definitions;
  }
  throw TransactionException(
      "deed_conflict: another transaction has changed %s, which this one has read, so it cannot "
      "read more at the same instant. Repeat the transaction.",
      subject);
}

}  // namespace duckdb::deedstore
