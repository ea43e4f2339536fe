// The transactions of an update that needs several. They are stored in the destination before the
// first commits, so that an interrupted update can be completed without its source.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "backup/destination.h"
#include "deed/limits.h"
#include "server/json.h"

namespace deed {

// Of the mutations of one stored transaction. The rest of the decoder's limit is for its envelope,
// its guard and one change of properties, whose bytes JSON may expand ninefold.
inline constexpr size_t kMaxStoredMutationBytes =
    kMaxJsonBytes - (size_t{128} << 10) - 9 * kMaxPropertyBytes;

// Returns the share of `mutation` in that limit.
size_t CountStoredBytes(const Mutation& mutation);

// Stores `mutations` as the input of `deed transaction`, and appends the removal of that copy to
// them. They may only remove, clone, drop, snapshot, set properties and delete namespaces.
Task<Status> StorePendingSwitch(const Destination& destination, size_t index,
                                std::vector<Mutation>& mutations);

// The stored transactions are refused until this call, so that none applies without the others.
// `report` is bound at the same instant.
Task<Status> EnablePendingSwitches(const Destination& destination, Put report);

// Returns whether `pool` has a claim or enabled transactions.
Task<Result<bool>> CanHavePendingSwitches(const NodeClient& pool);

// The detail of an error that ends with the update of the source.
struct SourceUpdateInProgress {};

// Fails with kPreconditionFailed and that detail if `source` is between the transactions of an
// update at `revision`, which is one of its kBackupNamespace.
Task<Status> CheckNoPendingSwitch(const NodeClient& source, const std::string& revision);

// Commits the stored transactions, and removes the obsolete ones. It divides those that need too
// much memory. If another is refused, it fails
// with kPreconditionFailed and keeps that one.
Task<Status> CompletePendingSwitches(const Destination& destination);

}  // namespace deed
