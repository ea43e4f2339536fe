// The registration function of each command group. Each is defined in a file of its own.
#pragma once

#include "cli/program.h"

namespace deed {

void AddNodeCommand(Program& program);
void AddClusterCommands(Program& program);
void AddMutationCommands(Program& program);
void AddReadCommands(Program& program);
void AddWatchCommand(Program& program);
void AddLogCommand(Program& program);
void AddViewCommands(Program& program);
void AddBackupCommand(Program& program);
void AddRecoverCommand(Program& program);
void AddScanCommand(Program& program);
void AddImportCommand(Program& program);
void AddExportCommand(Program& program);
void AddStatusCommands(Program& program);
void AddTopCommand(Program& program);
void AddCollectorCommands(Program& program);
void AddSettingsCommands(Program& program);
void AddZonalCommands(Program& program);
void AddFsckCommands(Program& program);
void AddRepairCommand(Program& program);
void AddUsageCommand(Program& program);
void AddSecretCommand(Program& program);
void AddBenchCommands(Program& program);

}  // namespace deed
