// The checks that an operation passes before it is planned.
#pragma once

#include <string>

#include "deed/status.h"
#include "format/peer.pb.h"

namespace deed {

// Of the namespaces in which a backup builds the next state of a table.
inline constexpr const char* kAssemblyPrefix = ".deed-backup/";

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
