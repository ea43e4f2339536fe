#pragma once

#include <map>
#include <memory>

#include "gc/index_root.h"
#include "log/log_tail.h"

namespace deed {

// Lets everything that follows the same log on this node share its reads.
class LogTailCache {
 public:
  explicit LogTailCache(PoolAccess& pool) : pool_(pool) {}

  std::shared_ptr<LogTail> Get(LogId log) {
    if (tails_.size() >= sweep_size_) {
      std::erase_if(tails_, [](const auto& entry) { return entry.second.expired(); });
      sweep_size_ = 2 * tails_.size() + 1;
    }
    std::shared_ptr<LogTail> tail = tails_[log].lock();
    if (tail == nullptr) {
      tail = std::make_shared<LogTail>(pool_, log, FindCommittedCut);
      tails_[log] = tail;
    }
    return tail;
  }

 private:
  PoolAccess& pool_;
  std::map<LogId, std::weak_ptr<LogTail>> tails_;
  size_t sweep_size_ = 0;  // Doubling it amortizes the removal of expired entries.
};

}  // namespace deed
