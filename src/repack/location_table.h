#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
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
    kRecord,    // Any other record, the release of a namespace, or an eviction.
    kAdoption,  // Of a namespace.
  };

  SpanFields span;  // Its `write_time_ms` is set.
  Cause cause = Cause::kRecord;
};

bool IsZonalSegment(std::string_view object_id);

// Maps segments and packs to the parts of one LogSession that have a span in them. Its memory is
// bounded, so it evicts objects: first the packs of relocations, whose parts live longest, and then
// the oldest. Only a scan finds the parts that it does not track.
class LocationTable {
 public:
  using ChangeHandler = std::function<void(const SpanChange&)>;

  // What is known about the parts of a shard that the table lacks.
  struct UntrackedParts {
    bool may_exist = false;
    uint64_t garbage_bytes = 0;                // Removed from their objects since the last scan.
    TimePoint first_zonal_time = kNoDeadline;  // Since when they may use zonal segments.
  };

  // `session` must outlive the table.
  LocationTable(Runtime& runtime, LogSession& session, CatalogReader& reader, size_t limit_bytes,
                ChangeHandler on_change);
  LocationTable(const LocationTable&) = delete;
  LocationTable& operator=(const LocationTable&) = delete;

  // Must be called after each change that the session applies.
  void ApplyChange(const ShardLeader& shard, const Change& change);

  // Adds the namespaces that were adopted since the previous call, and removes the released ones.
  // Other changes take effect at once. Calls must not overlap.
  Task<> SynchronizeNamespaces();

  // Returns null until the table has the shard. The result is valid until the caller suspends.
  UntrackedParts* FindUntrackedParts(const ShardLeader& shard);

  // Returns true if no namespace of the table has a part that was retained before that request.
  bool AreRetainedPartsErased(uint64_t erasure_request_number) const;

  // Returns the objects that the tracked parts of `shards` use, sorted.
  Task<std::vector<std::string>> ListObjects(std::span<const ShardLeaderPointer> shards);

  // Appends the bound parts that have a span in the object to `references`.
  void FindReferences(std::string_view object_id, std::vector<PartReference>& references) const;

 private:
  // By GetPartKey and namespace, which is a view of a member of `namespaces_`. No key points
  // into a part, where each comparison would miss the CPU's cache.
  using PartMap = absl::btree_map<std::pair<uint64_t, std::string_view>, PartPointer>;

  struct TrackedObject {
    PartMap parts;
    uint64_t serial = 0;
    uint64_t removed_bytes = 0;
  };

  struct Namespace {
    ShardLeaderPointer shard;
    UntrackedParts untracked = {};
    size_t reference_count = 0;
    bool is_outdated = false;  // A split or a join has replaced its runs.
    // Set while its runs are read: the keys of the parts that were removed meanwhile.
    std::optional<absl::flat_hash_set<uint64_t>> removed_keys = {};
  };

  Namespace* FindNamespace(const ShardLeader& shard);
  Task<Status> AddNamespace(Namespace& entry);
  Task<> RemoveNamespaces();
  void AddPart(Namespace& entry, const PartPointer& part, SpanChange::Cause cause,
               bool is_relocation = false);
  void RemovePart(Namespace& entry, const PartPointer& part, bool leaves_garbage);
  void ReportChange(const SerializedPart& part, SpanChange change);
  void EraseReferences(const std::string& object_id, absl::FunctionRef<bool(Namespace&)> is_erased);
  void ForgetSerial(uint64_t serial);
  void EvictObjects();
  Task<> VisitObjects(std::function<void(const std::string&, const TrackedObject&)> visit);

  Runtime& runtime_;
  LogSession& session_;
  CatalogReader& reader_;
  const size_t limit_bytes_;
  ChangeHandler on_change_;
  size_t size_bytes_ = 0;
  std::map<std::string, Namespace, std::less<>> namespaces_;
  absl::flat_hash_map<std::string, TrackedObject> objects_;  // By encoded object id.
  absl::btree_map<uint64_t, std::string> object_order_;      // Their ids, by serial.
  absl::btree_set<uint64_t> relocation_serials_;
  uint64_t last_serial_ = 0;
};

}  // namespace deed
