#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "deed/operation_id.h"
#include "format/records.pb.h"

namespace deed::sim {

// Part names and their versions.
using VersionMap = std::map<std::string, std::string>;

// A namespace as callers see it, or a shard as it is stored, with its internal parts.
struct NamespaceModel {
  struct State {
    int64_t start_ns = 0;
    uint64_t last_index = 0;  // Of a shard.
    VersionMap versions = {};
  };

  struct RunMove {
    int64_t logged_ns = 0;
    uint64_t time_ms = 0;  // By the wall clock of the transaction.
  };

  std::map<std::string, pb::Part> parts;  // Only those of a shard have current locations.
  std::vector<State> states = {State()};  // The last is current.
  std::set<uint64_t> version_indexes;
  uint64_t horizon_ms = 0;                      // Of a namespace: the greatest of its shards.
  std::map<OperationId, pb::Receipt> receipts;  // By canonical id; never dropped.

  // Only for a shard. For each serialized part that was ever bound: when it was removed or
  // relocated, if it was.
  std::map<std::string, int64_t> part_end_times_ns;
  std::map<std::string, int64_t> receipt_run_end_times_ns;
  std::map<std::string, pb::Part> dropped_parts;  // Not yet purged.
  // Those that a split or a join has left in the former runs, by their serialized form.
  std::map<std::string, pb::Part> detached_parts;
  std::set<std::string> moved_versions;  // Those that have left the shard in a run.
  std::vector<RunMove> run_moves;        // The changes with which they have left.

  // Only for a namespace. By version: the wall clock of the leader that appended its removal, and
  // of those that moved it to another shard.
  std::map<std::string, uint64_t> removal_times_ms;
  std::multimap<std::string, uint64_t> move_times_ms;
  std::map<std::string, std::string> manifest_ids;  // By version.
  std::map<std::string, uint64_t> commit_times_ms;  // By name: of its latest change (S260).
  std::set<OperationId> reported_aborts;            // By canonical id.
};

using ModelMap = std::map<std::string, NamespaceModel>;

}  // namespace deed::sim
