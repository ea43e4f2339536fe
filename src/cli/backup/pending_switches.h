// The transactions of an update that needs several. They are stored in the destination before the
// first commits, so that an interrupted update can be completed without its source.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cli/backup/destination.h"
#include "server/json.h"

namespace deed {

// Of the mutations of one stored transaction. The rest of the decoder's limit is for its envelope
// and its guards.
inline constexpr size_t kMaxStoredMutationBytes = kMaxJsonBytes - (size_t{128} << 10);

// Returns the share of `mutation` in that limit.
size_t CountStoredBytes(const Mutation& mutation);

// Stores `mutations` as the input of `deed transaction`, and appends the removal of that copy to
// them. They may only remove, clone, drop and snapshot. The copy is obsolete once one of `guards`
// fails, which must happen if a run of version 0.3 changes the state that it was planned for.
Status StorePendingSwitch(const Destination& destination, size_t index, std::vector<Require> guards,
                          std::vector<Mutation>& mutations);

// The stored transactions are refused until this call, so that none applies without the others.
Status EnablePendingSwitches(const Destination& destination);

// Returns whether `pool` has a claim or enabled transactions.
Result<bool> CanHavePendingSwitches(const PoolReader& pool);

// Fails with kPreconditionFailed if `source` is between the transactions of an update at
// `revision`, which is one of its kBackupNamespace.
Status CheckNoPendingSwitch(const PoolReader& source, const std::string& revision);

// Commits the stored transactions, and removes the obsolete ones. If another is refused, it fails
// with kPreconditionFailed and keeps that one.
Status CompletePendingSwitches(const Destination& destination);

}  // namespace deed
