#include <sys/resource.h>

#include "cli/commands.h"
#include "cli/logging.h"
#include "cli/program.h"

namespace {

// A node holds a connection per client and per peer, which exceeds the usual soft limit of 1,024.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  deed::InstallLogger();
  RaiseOpenFileLimit();

  deed::Program program;
  deed::AddNodeCommand(program);
  deed::AddClusterCommands(program);
  deed::AddMutationCommands(program);
  deed::AddReadCommands(program);
  deed::AddStatusCommands(program);
  deed::AddCollectorCommands(program);
  deed::AddFsckCommands(program);
  deed::AddBenchCommands(program);
  return program.Run(argc, argv);
}
