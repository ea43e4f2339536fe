// The checks that an operation passes before it is planned.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "deed/limits.h"
#include "deed/status.h"
#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

// Of the namespaces in which a backup builds the next state of a table.
inline constexpr const char* kAssemblyPrefix = ".deed-backup/";

// The limits of a stated sequence. The later parts of its table get higher ones, which a backup or
// a restore must be able to state. So all input from outside the pool has a far lower limit.
inline constexpr uint64_t kMaxHttpSequence = uint64_t{1} << 53;
inline constexpr uint64_t kMaxImportedSequence = 2 * kMaxSequence;
inline constexpr uint64_t kMaxCopiedSequence = 4 * kMaxSequence;

// Fails if a mutation states a sequence above `max_sequence`.
Status CheckStatedSequences(const std::vector<Mutation>& mutations, uint64_t max_sequence);

// Returns false for the internal namespaces, which can neither be deleted nor transferred either.
bool MayHaveProperties(std::string_view namespace_name);

// Fails if a field is malformed or exceeds its limit.
Status ValidateMutation(const pb::Mutation& mutation);

// Fails if another mutation uses the parts of a namespace that is renamed or exchanged.
Status ValidateTransfers(const pb::Operation& operation);

// Fails unless `operation`, which a peer sent to `home`, is safe to plan and to log.
Status ValidatePeerOperation(const pb::Operation& operation, const std::string& home,
                             size_t payload_size);

// The same for a step of a transaction across shards.
Status ValidateShardRequest(const pb::ShardRequest& request, size_t payload_size);

}  // namespace deed
