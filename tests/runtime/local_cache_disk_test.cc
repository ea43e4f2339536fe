#include "runtime/local_cache_disk.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>

namespace deed {
namespace {

TEST(LocalCacheDiskTest, LockEndsWithItsProcessAlthoughAForkedChildRuns) {
  std::string directory = testing::TempDir() + "cache-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  std::array<int, 2> started_pipe{};
  std::array<int, 2> exit_pipe{};
  ASSERT_EQ(pipe(started_pipe.data()) + pipe(exit_pipe.data()), 0);
  char byte = 0;
  const pid_t owner_pid = fork();
  if (owner_pid == 0) {
    const std::unique_ptr<CacheDisk> disk = CreateLocalCacheDisk(directory);
    const bool is_exclusive = disk->Lock().ok() && !CreateLocalCacheDisk(directory)->Lock().ok();
    if (fork() == 0) {
      close(exit_pipe[1]);
      std::_Exit(static_cast<int>(write(started_pipe[1], &byte, 1) + read(exit_pipe[0], &byte, 1)));
    }
    std::_Exit(is_exclusive ? 0 : 1);
  }
  close(started_pipe[1]);
  int wait_status = -1;
  waitpid(owner_pid, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
  EXPECT_EQ(read(started_pipe[0], &byte, 1), 1);
  EXPECT_EQ(CreateLocalCacheDisk(directory)->Lock().message(), "");
  for (const int descriptor : {started_pipe[0], exit_pipe[0], exit_pipe[1]}) {
    close(descriptor);
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace deed
