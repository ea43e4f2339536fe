#include "base/logging.h"

#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <utility>

#include "base/standard_descriptors.h"

namespace deed {
namespace {

// Escapes the message, so that text from a user or the store cannot forge a field or a line.
class QuotedMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string_view(message.payload.data(), message.payload.size());
    output.append(
        text.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessageFlag>();
  }
};

// Writes to standard error, and drops lines while its reader is stalled or gone. O_NONBLOCK would
// affect the host program too, and spdlog's asynchronous logger loses the lines before a crash.
class NonBlockingErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (!WriteUnsentText()) {
      ++dropped_line_count_;
      return;
    }
    spdlog::memory_buf_t text;
    if (dropped_line_count_ > 0) {
      const std::string notice = fmt::format("dropped {} log lines while standard error was full",
                                             std::exchange(dropped_line_count_, 0));
      formatter_->format({kLoggerName, spdlog::level::warn, notice}, text);
    }
    formatter_->format(message, text);
    unsent_text_.assign(text.data(), text.size());
    WriteUnsentText();
  }

  void flush_() override { WriteUnsentText(); }

  // Returns true if no text remains. A writable pipe accepts PIPE_BUF bytes without blocking.
  bool WriteUnsentText() {
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    while (!unsent_text_.empty() && IsStandardErrorOpen() && poll(&output, 1, 0) == 1 &&
           output.revents == POLLOUT) {
      const ssize_t size =
          write(output.fd, unsent_text_.data(), std::min<size_t>(unsent_text_.size(), PIPE_BUF));
      if (size <= 0) {
        break;
      }
      unsent_text_.erase(0, size);
    }
    return unsent_text_.empty();
  }

  std::string unsent_text_;
  uint64_t dropped_line_count_ = 0;
};

std::shared_ptr<spdlog::logger> FindOrRegisterLogger() {
  if (std::shared_ptr<spdlog::logger> registered = spdlog::get(kLoggerName)) {
    return registered;
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessageFlag>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l message=%*");
  std::shared_ptr<spdlog::logger> logger = spdlog::create<NonBlockingErrorSink>(kLoggerName);
  logger->set_formatter(std::move(formatter));
  return logger;
}

}  // namespace

spdlog::logger& GetLogger() {
  // Never destroyed, because a node's thread may log while the host program exits.
  static const auto* const kLogger = new std::shared_ptr(FindOrRegisterLogger());
  return **kLogger;
}

}  // namespace deed
