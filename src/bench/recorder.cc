#include "bench/recorder.h"

#include <utility>

#include "history/json_lines.h"

namespace deed::bench {
namespace {

// Covers the seconds that the checker's largest tables take to grow.
constexpr size_t kMaxQueuedBatches = 4096;

}  // namespace

Recorder::Recorder(std::ostream* history_file)
    : history_file_(history_file), thread_([this] { ConsumeBatches(); }) {}

Recorder::~Recorder() { StopThread(); }

void Recorder::AddBatch(std::vector<history::Event> events) {
  std::unique_lock lock(mutex_);
  queue_changed_.wait(lock, [this] { return batches_.size() < kMaxQueuedBatches; });
  batches_.push_back(std::move(events));
  queue_changed_.notify_all();
}

history::CheckReport Recorder::Finish() {
  StopThread();
  return checker_.Finish();
}

void Recorder::ConsumeBatches() {
  for (std::string lines;; lines.clear()) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [this] { return is_closed_ || !batches_.empty(); });
    if (batches_.empty()) {
      return;
    }
    const std::vector<history::Event> events = std::move(batches_.front());
    batches_.pop_front();
    queue_changed_.notify_all();
    lock.unlock();
    for (const history::Event& event : events) {
      checker_.Add(event);
      if (history_file_ != nullptr) {
        history::AppendJsonLine(event, lines);
      }
    }
    if (history_file_ != nullptr) {
      *history_file_ << lines;
    }
  }
}

void Recorder::StopThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    queue_changed_.notify_all();
  }
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace deed::bench
