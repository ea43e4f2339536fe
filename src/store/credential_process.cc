#include "store/credential_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <system_error>

#include "base/errors.h"
#include "runtime/spawn.h"

namespace deed {
namespace {

constexpr std::chrono::seconds kTimeout{60};
constexpr int kPollIntervalMs = 10;
constexpr size_t kMaxOutputBytes = size_t{64} << 10;

Status MakeStartError(int error_number) {
  return MakeError(StatusCode::kUnavailable, "cannot start credential_process: {}",
                   std::generic_category().message(error_number));
}

// Appends the bytes that are ready, and stops once `output` exceeds the limit.
void ReadReadyBytes(int descriptor, std::string& output) {
  std::array<char, 4096> buffer{};
  pollfd input{.fd = descriptor, .events = POLLIN, .revents = 0};
  while (output.size() <= kMaxOutputBytes && poll(&input, 1, 0) > 0) {
    const ssize_t size = read(descriptor, buffer.data(), buffer.size());
    if (size <= 0) {
      return;
    }
    output.append(buffer.data(), size);
  }
}

}  // namespace

Result<std::string> RunCredentialProcess(std::string command, const std::stop_token& cancellation) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return MakeStartError(errno);
  }
  const absl::Cleanup close_pipe = [&] {
    close(pipe_ends[0]);
    close(pipe_ends[1]);
  };
  pid_t pid = 0;  // Also the id of its process group, so its children can be killed with it.
  if (const int error_number =
          SpawnProcess({{"/bin/sh", "-c", std::move(command)}, environ, pipe_ends[1]}, pid);
      error_number != 0) {
    return MakeStartError(error_number);
  }
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  std::string output;
  int wait_status = 0;
  while (waitpid(pid, &wait_status, WNOHANG) == 0) {
    if (cancellation.stop_requested() || output.size() > kMaxOutputBytes ||
        std::chrono::steady_clock::now() >= deadline) {
      kill(-pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      return MakeError(StatusCode::kPermissionDenied,
                       "credential_process exceeded the limit of {} s or of {} bytes of output",
                       kTimeout.count(), kMaxOutputBytes);
    }
    poll(nullptr, 0, kPollIntervalMs);
    ReadReadyBytes(pipe_ends[0], output);
  }
  if (wait_status != 0) {
    return MakeError(StatusCode::kPermissionDenied, "credential_process ended with {} {}",
                     WIFEXITED(wait_status) ? "exit code" : "signal",
                     WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status));
  }
  ReadReadyBytes(pipe_ends[0], output);
  return output;
}

}  // namespace deed
