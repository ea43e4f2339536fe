#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "format/collector.pb.h"
#include "gc/index_entry.h"
#include "gc/run_cache.h"

namespace deed {

// Sorted and distinct. Each is an encoded ObjectId, or the prefix that the generations of a blob
// share. For a prefix, a lookup may omit entries that add no referenced bytes.
using Queries = std::span<const std::string_view>;
using EntryVisitor = std::function<void(size_t query_index, const IndexEntry& entry)>;

// Calls `visit` for each entry of `run` whose key starts with one of `queries`.
Task<Status> LookUpInRun(RunCache& cache, const pb::Run& run, Queries queries,
                         const EntryVisitor& visit, TimePoint deadline);

// The same for the base and all tiers of `root`.
Task<Status> LookUpEntries(RunCache& cache, const pb::IndexRoot& root, Queries queries,
                           EntryVisitor visit, TimePoint deadline);

}  // namespace deed
