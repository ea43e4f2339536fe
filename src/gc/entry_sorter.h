#pragma once

#include <memory>
#include <string>
#include <vector>

#include "gc/index_entry.h"
#include "runtime/task_scope.h"

namespace deed {

// The payload of a run that exists only in memory.
using Chunk = std::shared_ptr<const std::string>;

// Turns unordered entries into sorted, encoded chunks, which take a third of their memory. Within
// a chunk, the entries of one object are summed.
class EntrySorter {
 public:
  // At most `concurrency` worker threads sort at once.
  EntrySorter(Runtime& runtime, size_t chunk_entry_count, size_t concurrency)
      : runtime_(runtime),
        chunk_entry_count_(chunk_entry_count),
        concurrency_(concurrency),
        sorts_(runtime) {}

  // The object id must be valid.
  void Add(IndexEntry entry) {
    buffer_.push_back(std::move(entry));
    ++entry_count_;
  }

  // Bounds the unsorted entries. Call it after every few thousand; calls may be concurrent.
  Task<> SortIfFull();

  // Returns all entries that were added before the call, and resets `entry_count`.
  Task<std::vector<Chunk>> TakeChunks();

  size_t entry_count() const { return entry_count_; }

 private:
  Task<> SortChunk(std::vector<IndexEntry> entries);

  Runtime& runtime_;
  const size_t chunk_entry_count_;
  const size_t concurrency_;
  std::vector<IndexEntry> buffer_;
  size_t entry_count_ = 0;
  std::vector<Chunk> chunks_;
  TaskScope sorts_;
};

}  // namespace deed
