#include "cli/signal_report.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <tuple>

namespace deed {
namespace {

// Reports are never freed, because a handler may be reading one on another thread.
struct Report {
  std::string text;
  const Report* previous = nullptr;
};

struct SignalState {
  std::atomic<const Report*> report = nullptr;
  std::atomic<bool> is_terminating = false;
};

SignalState& GetSignalState() {
  static constinit SignalState state;
  return state;
}

void PrintReportAndTerminate(int signal_number) {
  GetSignalState().is_terminating = true;
  if (const Report* report = GetSignalState().report) {
    std::ignore = write(STDERR_FILENO, report->text.data(), report->text.size());
  }
  std::ignore = raise(signal_number);
  _exit(128 + signal_number);  // Process 1 survives the signal. A shell would report this code.
}

}  // namespace

void InstallTerminationHandlers() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) {  // A signal that the parent ignores stays ignored.
      action.sa_handler = PrintReportAndTerminate;
      // A second signal ends the process even if standard error blocks.
      action.sa_flags = static_cast<int>(SA_RESETHAND | SA_NODEFER);
      sigaction(signal_number, &action, nullptr);
    }
  }
}

void SetSignalReport(const std::string& description) {
  SignalState& state = GetSignalState();
  state.report = new Report{"deed: interrupted by a signal; " + description + '\n', state.report};
  // A handler on another thread may be printing the previous report, which must remain true.
  while (state.is_terminating) {
    pause();
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace deed
