#include "cli/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace deed {
namespace {

constexpr std::chrono::milliseconds kDrawInterval{100};
constexpr double kBytesPerMib = 1 << 20;

// Returns to the first column, and erases what remains of the previous text.
void DrawLine(const std::string& text) {
  static_cast<void>(std::fputs(("\r" + text + "\x1b[K").c_str(), stderr));
}

}  // namespace

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressLine::Update(const std::function<std::string()>& format_text) {
  if (is_terminal_ && std::chrono::steady_clock::now() >= next_draw_time_) {
    next_draw_time_ = std::chrono::steady_clock::now() + kDrawInterval;
    is_drawn_ = true;
    DrawLine(format_text());
  }
}

void ProgressLine::Erase() {
  if (std::exchange(is_drawn_, false)) {
    DrawLine("");
  }
}

void TransferDisplay::AddBytes(uint64_t byte_count) {
  transferred_bytes_ += byte_count;
  line_.Update([this] {
    const double transferred_mib = static_cast<double>(transferred_bytes_) / kBytesPerMib;
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
    const std::string total =
        total_bytes_ ? fmt::format(" of {:.1f}", static_cast<double>(*total_bytes_) / kBytesPerMib)
                     : "";
    return fmt::format("{}: {:.1f}{} MiB, {:.1f} MiB/s", label_, transferred_mib, total,
                       transferred_mib / std::max(elapsed.count(), 0.1));
  });
}

}  // namespace deed
