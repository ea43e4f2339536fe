#pragma once

#include <cstdint>
#include <optional>

#include "format/records.pb.h"

namespace deed {

// The last position of a shard in each second of its leaders' wall clocks in which it changed.
class Timeline {
 public:
  // Records that a transaction raised the version index to `index`. `is_move` marks a split or a
  // join. Repeating earlier calls has no effect.
  void Advance(uint64_t index, uint64_t time_ms, bool is_move);
  void Merge(const pb::Timeline& later);

  // Keeps the positions that the shard has had from `min_time_ms` on.
  void DropBefore(uint64_t min_time_ms);

  // Returns a position that the shard had at `time_ms` or at most a second earlier, unless it is
  // forgotten or precedes a split or a join.
  std::optional<uint64_t> FindIndex(uint64_t time_ms) const;

  // Returns the time of the latest change, or 0.
  uint64_t GetLastTimeMs() const;

  const pb::Timeline& message() const { return message_; }

 private:
  void DropFirst(int count);

  pb::Timeline message_;
};

}  // namespace deed
