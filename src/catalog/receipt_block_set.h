#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "catalog/receipt_block.h"
#include "deed/status.h"

namespace deed {

using ReceiptBlockPointer = std::shared_ptr<const pb::ReceiptBlock>;

// The receipt blocks of one namespace. A leader with a backlog gets ids that are seconds old and in
// no order, so hundreds of blocks overlap each id. A filter for each 64 blocks finds those that may
// hold it.
class ReceiptBlockSet {
 public:
  // `block` has valid ids.
  void Add(ReceiptBlockPointer block);

  // See FindReceipt.
  Result<std::optional<pb::Receipt>> Find(const OperationId& id) const;

  // Removes and returns the blocks whose ids are all less than `bound`.
  std::vector<ReceiptBlockPointer> DropBefore(const OperationId& bound);

  std::vector<ReceiptBlockPointer> GetBlocks() const;  // Oldest first.
  bool empty() const { return groups_.empty(); }
  size_t encoded_bytes() const { return encoded_bytes_; }

 private:
  struct Group {
    void AddToFilter(size_t block_index);

    // No id in this group or in an earlier one is greater. So a new id needs only the last groups.
    OperationId greatest_id;
    std::vector<ReceiptBlockPointer> blocks;  // Null once dropped.
    // A Bloom filter for each block, in the bit with its index. Empty while there are few blocks.
    std::vector<uint64_t> filter_words;
  };

  std::vector<Group> groups_;
  OperationId greatest_id_;
  size_t encoded_bytes_ = 0;
};

}  // namespace deed
