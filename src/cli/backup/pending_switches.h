// The transactions of an update that needs several. They are stored in the destination before the
// first commits, so that an interrupted update can be completed without its source.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cli/backup/destination.h"
#include "server/json.h"

namespace deed {

// Of the mutations of one stored transaction. The rest of the decoder's limit is for its envelope.
inline constexpr size_t kMaxStoredMutationBytes = kMaxJsonBytes - 4096;

// Returns the share of `mutation` in that limit.
size_t CountStoredBytes(const Mutation& mutation);

// Stores `mutations` as the input of `deed transaction`, and appends the removal of that copy to
// them. They may only remove, clone, drop and snapshot.
Status StorePendingSwitch(const Destination& destination, size_t index,
                          std::vector<Mutation>& mutations);

// The stored transactions are refused until this call, so that none applies without the others.
Status EnablePendingSwitches(const Destination& destination);

// Fails with kPreconditionFailed if `source` is between the transactions of an update at
// `revision`, which is one of its kBackupNamespace.
Status CheckNoPendingSwitch(const PoolReader& source, const std::string& revision);

// Commits the stored transactions that are not refused, and removes the others.
Status CompletePendingSwitches(const Destination& destination);

}  // namespace deed
