#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/receipt_run.h"
#include "deed/status.h"

namespace deed {

// The receipt runs of one namespace. A leader with a backlog gets ids that are seconds old and in
// no order, so hundreds of runs overlap each id. A filter for each 64 runs finds those that may
// hold it.
class ReceiptRunSet {
 public:
  using RunPointer = std::shared_ptr<const pb::ReceiptRun>;

  // `run` has valid ids.
  void Add(RunPointer run);

  // See FindReceipt.
  Result<std::optional<pb::Receipt>> Find(const OperationId& id) const;

  // Removes and returns the runs whose ids are all less than `bound`.
  std::vector<RunPointer> DropBefore(const OperationId& bound);

  std::vector<RunPointer> GetRuns() const;  // Oldest first.
  bool empty() const { return groups_.empty(); }
  size_t encoded_bytes() const { return encoded_bytes_; }
  // Includes the dropped runs.
  const OperationId& greatest_id() const { return greatest_id_; }

 private:
  struct Group {
    void AddToFilter(size_t run_index);

    // No id in this group or in an earlier one is greater. So a new id needs only the last groups.
    OperationId greatest_id;
    std::vector<RunPointer> runs;  // Null once dropped.
    // A Bloom filter for each run, in the bit with its index. Empty while there are few runs.
    std::vector<uint64_t> filter_words;
  };

  std::vector<Group> groups_;
  OperationId greatest_id_;
  size_t encoded_bytes_ = 0;
};

}  // namespace deed
