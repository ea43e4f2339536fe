// The protocol of `deed backup`. docs/backup.md describes it, and journal/backup.md its phases.
#pragma once

#include "backup/backup_options.h"
#include "copy/node_client.h"
#include "server/json.h"

namespace deed {

// Fails with kInvalidArgument unless `source` has a namespace with `prefix` that a backup copies.
Task<Status> CheckPrefixSelectsNamespace(const NodeClient& source, std::string prefix);

// Makes `destination` a backup of `source`, or updates it. Returns the report. It is safe to cancel
// and to repeat, and of two overlapping runs the later one completes.
Task<Result<Json>> WriteBackup(const NodeClient& source, const NodeClient& destination,
                               BackupOptions options);

}  // namespace deed
