#pragma once

#include <chrono>
#include <csignal>
#include <ctime>

namespace deed {

// Blocks SIGINT and SIGTERM, so that they arrive only through the methods here. Create it before
// any other thread starts.
class TerminationSignals {
 public:
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  void Wait() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
  }

  // Makes SIGHUP arrive only through WaitForReload. Call it before any other thread starts.
  static void BlockReloadSignal() {
    sigset_t reload{};
    sigemptyset(&reload);
    sigaddset(&reload, SIGHUP);
    pthread_sigmask(SIG_BLOCK, &reload, nullptr);
  }

  // Like Wait, but also ends at SIGHUP, for which it returns true.
  bool WaitForReload() const {
    sigset_t signals = signals_;
    sigaddset(&signals, SIGHUP);
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    return signal_number == SIGHUP;
  }

  // Returns true if a signal arrives within `timeout`, which is below one second.
  bool WaitFor(std::chrono::nanoseconds timeout) const {
    const timespec interval{.tv_sec = 0, .tv_nsec = timeout.count()};
    return sigtimedwait(&signals_, nullptr, &interval) > 0;
  }

  // Returns true if a signal has arrived, and leaves it pending.
  static bool IsPending() {
    sigset_t pending{};
    sigpending(&pending);
    return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1;
  }

  // Lets the signals end the process at once, by delivery to the calling thread.
  void Unblock() const { pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr); }

  void Block() const { pthread_sigmask(SIG_BLOCK, &signals_, nullptr); }

 private:
  sigset_t signals_{};
};

}  // namespace deed
