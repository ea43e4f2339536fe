#include "cli/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <string>

#include "base/logging.h"
#include "server/json.h"

namespace deed {
namespace {

// Escapes the message, so that text from a user or the store cannot forge a field or a line.
class QuotedMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(FormatCompactJson(std::string(message.payload.begin(), message.payload.end())));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessageFlag>();
  }
};

}  // namespace

void InstallLogger() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessageFlag>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l message=%*");
  spdlog::set_default_logger(spdlog::stderr_logger_mt(kLoggerName));
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace deed
