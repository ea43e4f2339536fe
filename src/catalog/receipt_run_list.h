#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

using ReceiptRunPointer = std::shared_ptr<const pb::ReceiptRun>;

// The runs of one namespace, by the timestamps of their ids.
class ReceiptRunList {
 public:
  // Applies the removed and the added runs of `edit`. Applying it again changes nothing. Fails with
  // kCorrupt for a malformed run.
  Status ApplyEdit(const pb::ReceiptEdit& edit);

  // Returns the runs that may have an id with a timestamp in the inclusive range.
  std::vector<ReceiptRunPointer> FindOverlapping(uint64_t min_time_ms, uint64_t max_time_ms) const;

  // Returns the runs whose ids are all older than `time_ms`.
  std::span<const ReceiptRunPointer> FindBefore(uint64_t time_ms) const;

  // Sorted by `max_time_ms`.
  const std::vector<ReceiptRunPointer>& entries() const { return runs_; }

 private:
  std::vector<ReceiptRunPointer> runs_;
  // The least `min_time_ms` of the runs from each index on. So a search ends before the runs of a
  // clock that is ahead, however many there are.
  std::vector<uint64_t> suffix_min_times_ms_;
};

}  // namespace deed
