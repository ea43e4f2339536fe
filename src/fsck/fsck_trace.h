// Computes reference counts from the bindings, without the index or the logs' summaries.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/partner_table.h"
#include "format/serialized_part.h"
#include "fsck/fsck_context.h"
#include "fsck/fsck_counts.h"
#include "fsck/fsck_cut.h"

namespace deed {

struct TraceSummary {
  // If this is false, the values at the cut are meaningless.
  bool IsComplete() const { return unreadable_namespaces.empty() && unreadable_logs.empty(); }

  std::vector<std::string> namespace_names;  // The readable ones, grouped by log.
  uint64_t part_count = 0;
  uint64_t logical_bytes = 0;
  std::set<std::string> unreadable_namespaces;
  std::set<LogId> unreadable_logs;
  std::set<LogId> logs_of_unreadable_namespaces;       // As their readable bindings list them.
  std::set<std::string> namespaces_with_lost_binding;  // It is missing, corrupt or outdated.
  std::set<std::string> shards_with_outdated_map;      // They count as unreadable.
  std::set<std::string> shards_with_hidden_parts;      // The trace omits their references.
  // The intents and the decisions of the readable namespaces, by namespace.
  std::multimap<std::string, PartPointer> transaction_parts;
  std::map<std::string, PartnerTable> partner_tables;  // Those that are not empty.
  bool has_unregistered_log = false;
};

// Adds to `counts` the objects that are reachable now, and the value that the index must have for
// each object at `cut`. Damage becomes a problem of `context`. A pin must keep the logs.
//
// Each namespace is loaded at its own instant. Its changes between the cut and that instant are
// then undone, which leaves exactly the sum of all changes below the cut.
Task<Result<TraceSummary>> TraceReferences(FsckContext& context, const Cut& cut,
                                           TracedCounts& counts);

}  // namespace deed
