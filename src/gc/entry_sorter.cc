#include "gc/entry_sorter.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

Chunk EncodeChunk(std::vector<IndexEntry> entries) {
  std::ranges::sort(entries, {}, &IndexEntry::object_id);
  RunBuilder builder({.max_run_entry_count = std::numeric_limits<size_t>::max()}, false);
  for (auto entry = entries.begin(); entry != entries.end();) {
    IndexEntry& sum = *entry;
    for (++entry; entry != entries.end() && entry->object_id == sum.object_id; ++entry) {
      sum.value += entry->value;
    }
    builder.Add(sum);
  }
  builder.CloseRun();
  // The copy has no spare capacity.
  return std::make_shared<std::string>(builder.TakeCompletedRuns().front().payload);
}

}  // namespace

Task<> EntrySorter::SortIfFull() {
  while (buffer_.size() >= chunk_entry_count_ && sorts_.size() >= concurrency_) {
    co_await sorts_.Join(concurrency_ - 1);
  }
  if (buffer_.size() >= chunk_entry_count_) {
    sorts_.Spawn(SortChunk(std::exchange(buffer_, {})));
  }
}

Task<std::vector<Chunk>> EntrySorter::TakeChunks() {
  entry_count_ = 0;
  if (!buffer_.empty()) {
    sorts_.Spawn(SortChunk(std::exchange(buffer_, {})));
  }
  co_await sorts_.Join();
  co_return std::exchange(chunks_, {});
}

Task<> EntrySorter::SortChunk(std::vector<IndexEntry> entries) {
  auto encode = [entries = std::move(entries)]() mutable {
    return EncodeChunk(std::move(entries));
  };
  Chunk chunk = co_await RunOnWorker(runtime_, std::move(encode));
  chunks_.push_back(std::move(chunk));
}

}  // namespace deed
