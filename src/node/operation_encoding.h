// Conversion of public transactions to operations, and of replies to outcomes.
#pragma once

#include <string>
#include <vector>

#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

struct EncodedTransaction {
  // Has its mutations and their digest, but no contents, id or owner.
  pb::Operation operation;
  std::string home;
  // By mutation index; null where there is none or it was lost.
  std::vector<Upload> uploads;
};

// Fails if the mutations are malformed or exceed a limit.
Result<EncodedTransaction> EncodeTransaction(const std::vector<Mutation>& mutations);

// Fails unless `operation`, which a peer sent to `home`, is safe to plan and to log.
Status ValidatePeerOperation(const pb::Operation& operation, const std::string& home,
                             size_t payload_size);

// Returns the digest of the manifests of `operation`, or zero if an upload was lost.
uint64_t ComputeContentDigest(const pb::Operation& operation);

// Returns the outcome that an OK, BELOW_HORIZON or NO_RECEIPT reply states.
Outcome DecodeOutcome(const OperationId& id, const std::string& home, const pb::Reply& reply);

// Returns the outcome of an operation about which `cause` prevented any proof.
Outcome MakeUnresolvedOutcome(const OperationId& id, const std::string& home, const Status& cause);

}  // namespace deed
