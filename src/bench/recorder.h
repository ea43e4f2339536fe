#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <ostream>
#include <thread>
#include <vector>

#include "history/checker.h"

namespace deed::bench {

// Feeds events to the checker and the history file on a thread of its own.
class Recorder {
 public:
  // `history_file` may be null.
  explicit Recorder(std::ostream* history_file);
  ~Recorder();

  // Thread-safe. Blocks while the queue is full, which shows as generator lag.
  void AddBatch(std::vector<history::Event> events);

  // Call it once, after the last AddBatch.
  history::CheckReport Finish();

 private:
  void ConsumeBatches();
  void StopThread();

  std::ostream* history_file_;
  history::Checker checker_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<std::vector<history::Event>> batches_;
  bool is_closed_ = false;
  std::thread thread_;
};

}  // namespace deed::bench
