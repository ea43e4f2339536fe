#include "base/logging.h"

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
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

TEST_F(LoggingTest, FullPipeDropsLinesAndCountsThem) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const int original_descriptor = dup(STDERR_FILENO);
  dup2(pipe_ends[1], STDERR_FILENO);
  for (int index = 0; index < 300; ++index) {
    GetLogger().warn("{}", std::string(10'000, 'x'));
  }
  close(pipe_ends[0]);
  GetLogger().warn("a closed pipe raises no SIGPIPE");
  dup2(original_descriptor, STDERR_FILENO);
  close(original_descriptor);
  close(pipe_ends[1]);
  testing::internal::CaptureStderr();
  GetLogger().warn("last");
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("x\"\n.*dropped [0-9]+ log lines.*\n.*\"last\"\n$"));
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
