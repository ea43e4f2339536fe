#include "base/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string_view>
#include <utility>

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

std::shared_ptr<spdlog::logger> FindOrRegisterLogger() {
  if (std::shared_ptr<spdlog::logger> registered = spdlog::get(kLoggerName)) {
    return registered;
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessageFlag>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l message=%*");
  std::shared_ptr<spdlog::logger> logger = spdlog::stderr_logger_mt(kLoggerName);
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
