// Progress on standard error, if that is a terminal.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>

namespace deed {

// One line that is redrawn in position, and erased by the destructor.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { Erase(); }

  // Calls `format_text` at most ten times per second, and never without a terminal.
  void Update(const std::function<std::string()>& format_text);

  void Erase();

  bool is_terminal() const { return is_terminal_; }

 private:
  bool is_terminal_;
  bool is_drawn_ = false;
  std::chrono::steady_clock::time_point next_draw_time_;
};

// Shows the size and the rate of a transfer.
class TransferDisplay {
 public:
  explicit TransferDisplay(std::string label, std::optional<uint64_t> total_bytes = {})
      : label_(std::move(label)), total_bytes_(total_bytes) {}

  void AddBytes(uint64_t byte_count);
  void Erase() { line_.Erase(); }

 private:
  std::string label_;
  std::optional<uint64_t> total_bytes_;
  uint64_t transferred_bytes_ = 0;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  ProgressLine line_;
};

}  // namespace deed
