#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <limits>
#include <span>
#include <string_view>
#include <utility>

#include "deed/part.h"
#include "deed/status.h"
#include "format/peer.pb.h"
#include "format/serialized_part.h"
#include "runtime/runtime.h"

namespace deed {

// The parts of one shard at each of its recent positions (S64). It performs no I/O.
class FollowerReplica {
 public:
  // A replica, and the index of a position that it has.
  struct Source {
    const FollowerReplica* replica = nullptr;
    uint64_t index = 0;
  };

  // An estimate for a part with a short name.
  static constexpr size_t kTypicalPartBytes = 256;

  explicit FollowerReplica(const pb::ShardPosition& start) : steps_{{start}}, log_ends_{start} {}

  // Adds a part of the first position. Requires that no event was applied.
  void AddInitialPart(const pb::Part& part) { AddPart(part, 0); }

  // Requires that `event` follows position() directly. Returns the number of changed parts. After
  // an error, only the earlier positions are valid.
  Result<size_t> ApplyEvent(const pb::FeedEvent& event, TimePoint now);

  // Drops the positions that were replaced before `min_time`.
  void Trim(TimePoint min_time);

  bool HasPosition(const pb::ShardPosition& position) const;
  // Returns true if position() is known to be `position` or to follow it (S148).
  bool HasReached(const pb::ShardPosition& position) const;

  // Returns the page of the union of `sources`, without its tokens.
  static PartPage ListPage(std::span<const Source> sources, const pb::Request::List& list);

  bool IsBound(std::string_view name) { return FindBoundEntry(name) != entries_.end(); }
  // Returns the whole part that was last stored for the current version of `name`, or null.
  PartPointer FindManifest(std::string_view name);
  // Has no effect unless `part` is the current version of its name.
  void StoreManifest(PartPointer part);

  const pb::ShardPosition& position() const { return steps_.back().position; }
  size_t size_bytes() const { return size_bytes_; }

 private:
  static constexpr uint64_t kMaxIndex = std::numeric_limits<uint64_t>::max();

  // A view of the name in `Entry::summary`, and the index of the first position with the part.
  using Key = std::pair<std::string_view, uint64_t>;
  struct Entry {
    PartPointer summary;
    PartPointer manifest = nullptr;
    uint64_t removed_index = kMaxIndex;
  };
  using EntryMap = absl::btree_map<Key, Entry>;

  struct Step {
    pb::ShardPosition position;
    TimePoint time = {};
    size_t removed_count = 0;  // Its entries in `removed_keys_`.
  };

  class Cursor;

  void AddPart(const pb::Part& part, uint64_t index);
  EntryMap::iterator FindBoundEntry(std::string_view name);
  void SetManifest(PartPointer manifest, Entry& entry);

  EntryMap entries_;
  std::deque<Step> steps_;
  std::deque<pb::ShardPosition>
      log_ends_;                  // The last position of each recent leader, newest first.
  std::deque<Key> removed_keys_;  // In the order of their removal.
  size_t size_bytes_ = 0;
};

}  // namespace deed
