#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "attempt/pool_access.h"
#include "catalog/outcome_search.h"
#include "catalog/receipt_run.h"
#include "data/semaphore.h"
#include "runtime/task_scope.h"

namespace deed {

// Reads all blocks of `run`. Fails with kMissingObject if its object does not exist.
Task<Result<std::vector<ReceiptBlockPointer>>> ReadReceiptRun(PoolAccess& pool,
                                                              const pb::ReceiptRun& run,
                                                              TimePoint deadline);

// Searches archived receipts, and keeps the most recently used indexes and blocks. Runs are
// immutable, so an entry is never stale. Concurrent searches share their reads.
class ReceiptReader {
 public:
  ReceiptReader(PoolAccess& pool, size_t cache_bytes);

  // Reads the pending runs of `search`, and records the results in it.
  Task<Status> ReadPendingRuns(OutcomeSearch& search, TimePoint deadline);

  // Caches the index of a run that this node has stored, so that a late new id needs no read.
  void InsertIndex(const pb::ReceiptRun& run, const Cord& pack_payload);

  size_t cached_bytes() const { return cached_bytes_; }

 private:
  // An object id, an offset in that object, and whether the range is an index.
  using Key = std::tuple<std::string, uint64_t, bool>;
  using MessagePointer = std::shared_ptr<const google::protobuf::MessageLite>;

  struct Entry {
    Key key;
    MessagePointer message;
    size_t size_bytes = 0;
  };

  template <typename Message>
  static Key GetKey(const pb::ReceiptRun& run, const RunRange& range);
  Task<Status> SearchRun(ReceiptRunPointer run, OutcomeSearch& search, TimePoint deadline);
  template <typename Message>
  Task<Result<std::shared_ptr<const Message>>> GetMessage(ReceiptRunPointer run, RunRange range,
                                                          TimePoint deadline);
  template <typename Message>
  Task<Result<MessagePointer>> ReadAndCache(ReceiptRunPointer run, RunRange range,
                                            TimePoint deadline);
  void Insert(Key key, MessagePointer message, size_t encoded_bytes);

  PoolAccess& pool_;
  const size_t cache_bytes_;
  size_t cached_bytes_ = 0;
  std::list<Entry> entries_;  // Most recently used first.
  std::map<Key, std::list<Entry>::iterator> entries_by_key_;
  std::map<Key, Future<Result<MessagePointer>>> pending_reads_;
  Semaphore read_bytes_;
  TaskScope reads_;
};

}  // namespace deed
