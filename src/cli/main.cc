#include "base/standard_descriptors.h"
#include "cli/commands.h"
#include "cli/program.h"
#include "cli/signal_report.h"
#include "runtime/file_limit.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  deed::OccupyStandardDescriptors();
  deed::InstallTerminationHandlers();
  deed::RaiseOpenFileLimit();

  deed::Program program;
  deed::AddNodeCommand(program);
  deed::AddClusterCommands(program);
  deed::AddMutationCommands(program);
  deed::AddReadCommands(program);
  deed::AddWatchCommand(program);
  deed::AddLogCommand(program);
  deed::AddViewCommands(program);
  deed::AddBackupCommand(program);
  deed::AddRecoverCommand(program);
  deed::AddScanCommand(program);
  deed::AddImportCommand(program);
  deed::AddExportCommand(program);
  deed::AddStatusCommands(program);
  deed::AddTopCommand(program);
  deed::AddUsageCommand(program);
  deed::AddCollectorCommands(program);
  deed::AddSettingsCommands(program);
  deed::AddZonalCommands(program);
  deed::AddFsckCommands(program);
  deed::AddRepairCommand(program);
  deed::AddSecretCommand(program);
  deed::AddBenchCommands(program);
  return program.Run(argc, argv);
}
