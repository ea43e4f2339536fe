#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/part_table.h"
#include "format/change.h"
#include "format/shards.pb.h"
#include "runtime/runtime.h"

namespace deed {

// The decoded views of one shard at its leader, with their expiry times (S65, S66).
class ViewTable {
 public:
  struct Entry {
    pb::View view;
    PartPointer part;
    TimePoint expiry_time;
  };

  // Adds the views of earlier terms. `min_time_ms` is a lower bound of the wall-clock time.
  void Load(const PartTable& parts, TimePoint now, uint64_t min_time_ms);
  // Follows a change that the leader appends.
  void Apply(const Change& change, TimePoint now);

  // Returns true if a view contains `part`, which had `name` until `removal_position`.
  bool Contains(const SerializedPart& part, std::string_view name, uint64_t removal_position) const;

  // Returns null unless a view with `id` was opened and has not ended.
  const Entry* FindLease(const std::string& id) const;

  // Returns the parts of the views that have expired at `now`, or whose position is below
  // `min_index` and whose epoch is below `min_epoch`, unless they are inherited, and
  // then the shared attributes that no other view has. The caller must append their removal.
  std::vector<PartPointer> FindEndedViews(TimePoint now, uint64_t min_index, uint64_t min_epoch);

  // Returns true if a view of all names has a position below `index`.
  bool HasLeaseBelow(uint64_t index) const {
    return !leased_indexes_.empty() && *leased_indexes_.begin() < index;
  }

  // Returns true if a view has ended since the previous call.
  bool TakeHasEndedView() { return std::exchange(has_ended_view_, false); }

  bool empty() const { return leases_.empty() && drops_.empty() && shared_attributes_.empty(); }
  const std::map<std::string, Entry>& leases() const { return leases_; }
  size_t lease_count() const { return leases_.size(); }
  size_t drop_count() const { return drops_.size(); }
  // Counts the views with this `reader_principal`, which may be empty.
  size_t CountLeases(const std::string& reader_principal) const;
  // No view expires, and no shared attributes are unused, before this time.
  TimePoint min_expiry_time() const { return min_expiry_time_; }

 private:
  struct SharedAttributes {
    PartPointer part;  // Null if a repair has lost it.
    size_t view_count = 0;
  };

  void AddAttributes(const PartPointer& part);
  // Follows the removal of `view`.
  void ReleaseAttributes(const pb::View& view);
  void Add(Entry entry);
  void Remove(const pb::View& view);

  std::map<std::string, Entry> leases_;  // By id.
  std::multiset<uint64_t> leased_indexes_;
  std::map<uint64_t, Entry> drops_;                            // By the position of the drop.
  std::map<std::string, size_t> lease_counts_;                 // By `reader_principal`.
  std::map<std::string, SharedAttributes> shared_attributes_;  // By the name of the part.
  TimePoint min_expiry_time_ = kNoDeadline;
  bool has_ended_view_ = false;
};

}  // namespace deed
