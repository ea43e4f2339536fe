// Checks that a listing plus the change feed equals the table at every revision.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "history/event.h"

namespace deed::history {

// A table is represented by the sum of the hashes of its parts, so each revision has a fixed cost.
class RevisionGraph {
 public:
  // Ignores a page that lacks a revision or is not the whole table.
  void AddListing(const Listing& listing);
  void AddChanges(const Changes& changes);

  // Returns a message for each revision that has two different tables, and for each transaction
  // that has two different entries. Call it once, after the last event.
  std::vector<std::string> FindMismatches();

 private:
  using Key = std::pair<std::string, std::string>;  // A namespace, and a revision or an operation.

  struct Edge {
    std::string revision;
    uint64_t digest_change = 0;
  };

  void SetTable(const Key& revision, uint64_t digest);

  absl::flat_hash_map<Key, uint64_t> table_digests_;
  std::vector<Key> unvisited_revisions_;
  absl::flat_hash_map<Key, std::vector<Edge>> edges_;  // By the revision before the changes.
  absl::flat_hash_map<Key, uint64_t> entry_digests_;
  std::vector<std::string> mismatches_;
};

}  // namespace deed::history
