#include "base/logging.h"

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <iostream>

#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using testing::ExitedWithCode;
using testing::HasSubstr;

constexpr const char* kVersioningWarning = "DELETE frees no space";

class LoggingTest : public NodeFixture {
 protected:
  // Creating a pool in a versioned bucket logs kVersioningWarning.
  void CreatePoolWithWarning() {
    emulator_ = *Emulator::Start({.model = {.defects = {.is_versioned = true}}});
    options_.store.endpoint = emulator_->GetEndpoint();
    OpenNode();
  }
};

TEST_F(LoggingTest, WarningGoesToStandardErrorAndLeavesTheDefaultLoggerUnchanged) {
  const std::shared_ptr<spdlog::logger> default_logger = spdlog::default_logger();
  testing::internal::CaptureStdout();
  testing::internal::CaptureStderr();
  CreatePoolWithWarning();
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(kVersioningWarning));
  EXPECT_EQ(testing::internal::GetCapturedStdout(), "");
  EXPECT_EQ(spdlog::default_logger(), default_logger);
}

TEST_F(LoggingTest, WarnsAboutAChosenPoolSettingThatDiffersFromTheStoredOne) {
  options_.pool_settings = {.chunk_bytes = 4096};
  OpenNode();
  options_.pool_settings = {.receipt_retention = std::chrono::hours(1)};
  testing::internal::CaptureStderr();
  OpenNode();
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::AllOf(HasSubstr("receipt_retention (ms) is ignored: it is 3600000"),
                             testing::Not(HasSubstr("chunk_bytes"))));
}

TEST_F(LoggingTest, TextInAMessageCannotForgeAFieldOrALine) {
  testing::internal::CaptureStderr();
  GetLogger().warn("{}", "a\" level=error\n\x1b");
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::EndsWith(R"( level=warning message="a\" level=error\n\u001b")"
                                "\n"));
}

TEST_F(LoggingTest, WarningGoesToTheLoggerThatTheHostRegistered) {
  // This style starts a new process, in which the library has not chosen its logger yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_host = [this] {
    spdlog::create<spdlog::sinks::ostream_sink_mt>("deed", std::cerr)->set_pattern("host: %v");
    CreatePoolWithWarning();
    std::_Exit(0);
  };
  EXPECT_EXIT(run_host(), ExitedWithCode(0), std::string("host: .*") + kVersioningWarning);
}

}  // namespace
}  // namespace deed
