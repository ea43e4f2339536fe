// The committed state that one SQL transaction reads.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "extensions/duckdb/pool.h"

namespace duckdb::deedstore {

// There is always one instant at which all definitions and rows that this class has returned were
// current. The pool has no revision across namespaces, so an instant is proven by two reads of each
// table, one before it and one after it, between which the table has not changed. The rows of the
// *pivot* tables may change all the time, since their listing defines the instant. Several pivots
// need a barrier, or else a moment without a change.
//
// To read a table that it has not observed at its instant, the snapshot moves to a later one. That
// fails with deed_conflict if anything that it has returned has changed. Not thread-safe.
class TransactionSnapshot {
 public:
  TransactionSnapshot(ClientContext& context, Pool& pool, AttachedDatabase& database);

  // Returns null if the namespace has no table.
  std::shared_ptr<const StoredTable> ReadTable(const std::string& namespace_name);
  // Returns the namespaces that may have a table.
  std::set<std::string> ListNamespaces();

  // Makes the next ListParts select an instant that also serves this table.
  void AnnounceScan(const std::string& namespace_name) { announced_scans_.insert(namespace_name); }
  std::vector<deed::PartInfo> ListParts(const std::string& namespace_name);

  // If only merges have changed the table since the instant, makes ListParts return their outputs,
  // and returns true.
  bool FollowMerges(const std::string& namespace_name);

 private:
  using Names = std::set<std::string>;

  struct Observation {
    std::shared_ptr<const StoredTable> table;
    std::string revision = {};  // Empty if only the definition was observed.
    // Null until it is read. After a barrier, it is of a later state than `revision`.
    std::shared_ptr<const PartListing> listing = {};
    bool is_definition_returned = false;
    bool are_rows_returned = false;
  };
  using Observations = std::map<std::string, Observation>;

  // What the next instant must serve, besides all that was returned.
  struct Request {
    Names definitions = {};
    Names rows = {};  // A subset of `definitions`.
    bool lists_namespaces = false;
  };

  void MoveInstant(Request request);
  // Returns false if a requested table has changed during the attempt. `busy_tables` are the
  // pivots, and get the requested tables whose rows have changed.
  bool TryNewInstant(const Request& request, bool observes_all_tables, Names& busy_tables);
  // Sets the rows of `pivots` in `observations` to those of one instant, or returns false.
  bool ObservePivots(const Names& pivots, Observations& observations);
  // Omits a table that cannot be read, unless it is in `required`.
  Observations ObserveTables(const Names& definitions, const Names& rows, const Names& required);
  // Returns true if only merges follow `revision`, up to `later_revision` or beyond it.
  bool HasSameRows(const std::string& namespace_name, std::string revision,
                   const std::string& later_revision);
  [[noreturn]] void ThrowConflict(const std::string& subject, const Request& request);

  ClientContext& context_;
  Pool& pool_;
  std::string database_name_;
  Observations observations_;
  std::optional<Names> namespace_names_;  // Set if they were observed at the instant.
  bool are_namespaces_returned_ = false;
  Names announced_scans_;
  bool may_commit_barrier_;
  bool repeats_conflicted_transaction_ = false;
};

}  // namespace duckdb::deedstore
