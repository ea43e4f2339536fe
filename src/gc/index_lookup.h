#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "format/collector.pb.h"
#include "gc/index_entry.h"
#include "gc/run_cache.h"

namespace deed {

using TierList = google::protobuf::RepeatedPtrField<pb::Tier>;
using EntryVisitor = std::function<void(size_t query_index, const IndexEntry& entry)>;

// Calls `visit` for each entry of each run of `tiers` whose key starts with one of `queries`.
// Queries are sorted and distinct, and each is an encoded ObjectId or the prefix that the
// generations of a blob share. After an error the visited entries prove nothing (S17).
Task<Status> LookUpEntries(RunCache& cache, const TierList& tiers,
                           std::span<const std::string_view> queries, EntryVisitor visit,
                           TimePoint deadline);

}  // namespace deed
