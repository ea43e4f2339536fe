#pragma once

#include <cstdint>
#include <cstdio>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "data/part_encoder.h"
#include "runtime/memory_budget.h"

namespace deed {

// A queue of bytes for each open file of a part. Thousands of incomplete chunks exceed any memory,
// so it moves them to an unnamed temporary file instead of waiting for the budget. Every method may
// block on that file, whose bytes are verified when they are read.
class FileBuffers {
 public:
  explicit FileBuffers(std::shared_ptr<MemoryAccount> account) : memory_(std::move(account)) {}

  Status Append(OpenFileId id, std::string_view bytes);
  uint64_t GetSize(OpenFileId id) const;

  // Returns a non-empty prefix of a non-empty queue, which is valid until the next call.
  Result<std::string_view> ReadPrefix(OpenFileId id);
  void RemovePrefix(OpenFileId id, uint64_t size_bytes);

 private:
  // A region of the temporary file. Only the last one of a queue is not full.
  struct Block {
    uint64_t offset = 0;
    uint32_t crc32c = 0;
  };

  // Its bytes are a range of the concatenation of `blocks`, and then `tail`.
  struct Queue {
    std::vector<Block> blocks;
    uint64_t spilled_begin = 0;
    uint64_t spilled_end = 0;
    Cord tail;
  };

  bool TryReserveBytes(uint64_t added_bytes);
  Status SpillTails();
  Status SpillBytes(Queue& queue, std::string_view bytes);
  Result<uint64_t> AllocateBlock();

  std::map<OpenFileId, Queue> queues_;  // None is empty.
  uint64_t tail_bytes_ = 0;
  MemoryReservation memory_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> spill_file_{nullptr, std::fclose};
  uint64_t block_count_ = 0;
  std::vector<uint64_t> free_block_offsets_;
  std::string transfer_buffer_;
};

}  // namespace deed
