#include "store/credential_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <system_error>

#include "base/errors.h"

namespace deed {
namespace {

constexpr std::chrono::seconds kTimeout{60};
constexpr int kPollIntervalMs = 10;
constexpr size_t kMaxOutputBytes = size_t{64} << 10;

Status MakeStartError(int error_number) {
  return MakeError(StatusCode::kUnavailable, "cannot start credential_process: {}",
                   std::generic_category().message(error_number));
}

// The shell leads a process group of its own, so that its children can be killed with it.
Result<pid_t> StartShell(std::string command, int output_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> arguments = {shell.data(), option.data(), command.data(), nullptr};
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, shell.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return MakeStartError(error_number);
  }
  return pid;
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
  DEED_ASSIGN_OR_RETURN(const pid_t pid, StartShell(std::move(command), pipe_ends[1]));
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
