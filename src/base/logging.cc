#include "base/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <memory>

namespace deed {
namespace {

std::shared_ptr<spdlog::logger> FindOrRegisterLogger() {
  const std::shared_ptr<spdlog::logger> registered = spdlog::get(kLoggerName);
  return registered ? registered : spdlog::stderr_logger_mt(kLoggerName);
}

}  // namespace

spdlog::logger& GetLogger() {
  // Never destroyed, because a node's thread may log while the host program exits.
  static const auto* const kLogger = new std::shared_ptr(FindOrRegisterLogger());
  return **kLogger;
}

}  // namespace deed
