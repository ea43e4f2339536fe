// The keys and the roots of the collector's write-once objects.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "format/envelope.h"
#include "gc/index_entry.h"
#include "runtime/task.h"

namespace deed {

using IndexRootPointer = std::shared_ptr<const pb::IndexRoot>;

using GarbageLists = google::protobuf::RepeatedPtrField<pb::GarbageList>;

// One revision of `gc/state` and the index that it names. `root->cut()` is the committed cut.
struct CommittedIndex {
  pb::CollectorState state;
  IndexRootPointer root;
};

struct GarbageTotals {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
};

// `content` is the final payload of a run, or the metadata of a root (S1).
pb::CollectorObject CreateObjectName(PoolAccess& pool, Epoch round, std::string_view content);
std::string GetCollectorKey(const pb::CollectorObject& object);

// Returns nullopt for a key that GetCollectorKey does not produce.
std::optional<pb::CollectorObject> ParseCollectorKey(std::string_view key);

inline bool IsSameObject(const pb::CollectorObject& a, const pb::CollectorObject& b) {
  return a.attempt_id() == b.attempt_id();
}

// Succeeds only if the write is proven to be this attempt's.
Task<Status> WriteCollectorObject(PoolAccess& pool, pb::CollectorObject object, ObjectBody body,
                                  TimePoint deadline);

// Returns `status`, with kMissingObject turned into kCorrupt: `key` is named, so it must exist.
Status RequireExistence(const Status& status, std::string_view key);

Status MakeMalformedRunError(const pb::Run& run);

// Reads the metadata of a named object into `message`, with one request if it fits in
// `expected_bytes`.
Task<Status> ReadCollectorMetadata(PoolAccess& pool, pb::CollectorObject object, ObjectKind kind,
                                   size_t expected_bytes, google::protobuf::MessageLite& message,
                                   TimePoint deadline);

// Returns an empty root for an unset `object`. Fails with kCorrupt if it is damaged or missing.
Task<Result<IndexRootPointer>> ReadIndexRoot(PoolAccess& pool, pb::CollectorObject object,
                                             TimePoint deadline);

// The runs of the result are deleted two rounds later; an IndexPin prevents that.
Task<Result<CommittedIndex>> ReadCommittedIndex(PoolAccess& pool, TimePoint deadline);

// Returns the entry of `log` in the committed cut. Returns the default value if there is none, or
// if the collector's objects are damaged, since reads and writes do not need them.
Task<Result<pb::LogCut>> FindCommittedCut(PoolAccess& pool, LogId log, TimePoint deadline);

// Stores `root` as an object of `round`, and returns its name.
Task<Result<pb::CollectorObject>> WriteIndexRoot(PoolAccess& pool, Epoch round,
                                                 const pb::IndexRoot& root, TimePoint deadline);

bool IsWellFormed(const pb::Tier& tier);
uint64_t CountEntries(const pb::Tier& tier);

// `lists` must be in key order.
pb::Tier ToTier(const GarbageLists& lists);

// Returns the runs of the base, tiers, candidates and markers of `root`.
std::vector<pb::CollectorObject> GetNamedObjects(const pb::IndexRoot& root);

// Returns the entry of `log` in the cut of `root`, or null.
const pb::LogCut* FindLogCut(const pb::IndexRoot& root, LogId log);

// `marker` belongs to the index that `state` names.
inline uint64_t GetCommitClockMs(const pb::Marker& marker, const pb::CollectorState& state) {
  return marker.round() == state.committed_round() ? state.commit_clock_ms()
                                                   : marker.commit_clock_ms();
}

// Sums the candidates of `root`, and its markers after `deleted_round`.
GarbageTotals SumGarbage(const pb::IndexRoot& root, Epoch deleted_round);

// Adds one object to `totals` if `sign` is 1, and removes it if `sign` is -1.
void AddToTotals(const IndexValue& value, int64_t sign, pb::IndexRoot::Totals& totals);

}  // namespace deed
