#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "leader/log_session.h"
#include "repack/span_relocation.h"

namespace deed {

// A span that a leader's parts gained or lost.
struct SpanChange {
  enum class Cause {
    kPayload,   // The record that stores its bytes in a segment of this log.
    kRecord,    // Any other record, or the release of a namespace.
    kAdoption,  // Of a namespace.
    kPurge,     // The removal of a part whose drop was committed earlier.
  };

  SpanFields span;  // Its `write_time_ms` is set.
  Cause cause = Cause::kRecord;
  bool is_new_object = false;  // See HasOnlyNewObjects.
  bool is_copy = false;        // A record adds the span, and its object is not new.
};

// Maps each segment and pack to the parts of one LogSession that have a span in it.
class LocationTable {
 public:
  using ChangeHandler = std::function<void(const SpanChange&)>;

  // Observes `session`, which must outlive the table.
  LocationTable(Runtime& runtime, LogSession& session, ChangeHandler on_change);
  LocationTable(const LocationTable&) = delete;
  LocationTable& operator=(const LocationTable&) = delete;
  ~LocationTable();

  // Adds the namespaces that were adopted since the previous call, and removes the released ones.
  // Other changes take effect at once. Calls must not overlap.
  Task<> SynchronizeNamespaces();
  bool Contains(const ShardLeader& shard) const;
  // Returns true if no part awaits its purge or was retained before that request, and the table
  // lacks only shards for which HasOnlyLiveParts holds.
  bool IsSynchronized(uint64_t erasure_request_number) const;

  // The latter condition alone, for the namespaces that the table has.
  bool AreRetainedPartsErased(uint64_t erasure_request_number) const;

  // Appends the bound parts that have a span in the object to `references`.
  void FindReferences(std::string_view object_id, std::vector<PartReference>& references) const;

 private:
  // By GetPartKey and namespace, which is a view of a member of `namespaces_`. No key points
  // into a part, where each comparison would miss the CPU's cache.
  using PartMap = absl::btree_map<std::pair<uint64_t, std::string_view>, PartPointer>;

  void ApplyChange(const ShardLeader& shard, const Change& change);
  void AddPart(const ShardLeader& shard, const PartPointer& part, SpanChange::Cause cause,
               bool has_new_objects = false);
  void ReportChange(const SerializedPart& part, SpanChange change);
  void RemovePart(const ShardLeader& shard, const PartPointer& part,
                  SpanChange::Cause cause = SpanChange::Cause::kRecord);
  Task<> VisitParts(const ShardLeader& shard, std::function<void(const PartPointer&)> visit);

  Runtime& runtime_;
  LogSession& session_;
  ChangeHandler on_change_;
  std::map<std::string, ShardLeaderPointer, std::less<>> namespaces_;
  absl::flat_hash_map<std::string, PartMap> references_;  // By encoded object id.
};

}  // namespace deed
