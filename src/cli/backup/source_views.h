#pragma once

#include <chrono>
#include <cstddef>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "cli/backup/pool_reader.h"

namespace deed {

// One view of each namespace of a backup's source. A thread renews them, and the destructor
// releases them.
class SourceViews {
 public:
  SourceViews(PoolReader source, std::chrono::milliseconds lease, size_t thread_count)
      : source_(source), lease_(lease), thread_count_(thread_count) {}
  SourceViews(const SourceViews&) = delete;
  SourceViews& operator=(const SourceViews&) = delete;
  ~SourceViews();

  // Opens the views of the namespaces with `prefix`, except those with the state of backups and
  // imports. They divide no transaction (S85). Call it once.
  Status OpenViews(const std::string& prefix);

  const std::vector<View>& views() const { return views_; }

 private:
  void RenewViews(const std::future<void>& stop_signal) const;

  const PoolReader source_;
  const std::chrono::milliseconds lease_;
  const size_t thread_count_;
  std::vector<View> views_;
  std::promise<void> stop_signal_;
  std::jthread renewal_thread_;
};

}  // namespace deed
