#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <utility>

#include "cli/progress.h"
#include "copy/node_client.h"
#include "copy/part_pipeline.h"
#include "deed/node.h"
#include "runtime/event_loop.h"

namespace deed {

// The event loop on which a command runs the protocol of a backup, an import or an export.
class CopyLoop {
 public:
  // Each of the `concurrency` parts may block a worker on a file.
  static Result<std::unique_ptr<CopyLoop>> Create(size_t concurrency);
  CopyLoop(const CopyLoop&) = delete;
  CopyLoop& operator=(const CopyLoop&) = delete;
  ~CopyLoop() { handle_->Detach(); }

  EventLoop& loop() { return *loop_; }

  // Returns a link for the Tasks of this loop.
  RuntimeLink CreateLink(EventLoop& target);
  // `node` is a result of Node::Open.
  NodeClient CreateClient(Node& node, std::chrono::milliseconds timeout);

 private:
  explicit CopyLoop(std::unique_ptr<EventLoop> loop);

  const std::unique_ptr<EventLoop> loop_;
  const std::shared_ptr<RuntimeHandle> handle_;
};

// Shows the progress of a PartPipeline on standard error.
class CopyDisplay {
 public:
  explicit CopyDisplay(std::string label) : label_(std::move(label)) {}

  // Returns a value for PipelineOptions::on_progress.
  auto GetCallback() { return std::bind_front(&CopyDisplay::ShowProgress, this); }
  void PrintMessage(const std::string& message);
  void Erase() { line_.Erase(); }

 private:
  using Clock = std::chrono::steady_clock;

  void ShowProgress(const CopyReport& report);

  const std::string label_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point last_log_time_ = start_time_;
  ProgressLine line_;
};

}  // namespace deed
