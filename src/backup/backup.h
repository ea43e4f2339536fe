// The protocol of `deed backup`. docs/backup.md describes it, and journal/backup.md its phases.
#pragma once

#include "backup/backup_options.h"
#include "backup/destination.h"
#include "copy/node_client.h"
#include "server/json.h"

namespace deed {

// Fails with kInvalidArgument unless `source` has a namespace with `prefix` that a backup copies.
Task<Status> CheckPrefixSelectsNamespace(const NodeClient& source, std::string prefix);

// Makes `destination` a backup of `source`, or updates it. Returns the report. It is safe to cancel
// and to repeat, and of two overlapping runs the later one completes.
Task<Result<Json>> WriteBackup(const NodeClient& source, const NodeClient& destination,
                               BackupOptions options);

// The part of that run that follows the claim. If `is_shared` is set, the claim has made it the
// leader of the roster, and it assigns parts to the members.
Task<Result<Json>> UpdateDestination(const NodeClient& source, Destination& destination,
                                     const BackupOptions& options, bool is_shared);

// Stops the runs of the backup `pool`, and completes an interrupted update. Unless `keeps_backup`
// is set, it then ends the pool's role as a destination. Returns the report of the latest complete
// run, which is empty if there is none. It is safe to cancel and to repeat (S161).
Task<Result<Json>> RecoverBackup(const NodeClient& pool, bool keeps_backup);

}  // namespace deed
