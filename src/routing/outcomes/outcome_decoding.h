// Conversion of a leader's replies to public outcomes.
#pragma once

#include <string>

#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

// Returns false if `receipt` is that of another operation with the same id. A digest of 0 is
// unknown.
bool MatchesDigests(const pb::Receipt& receipt, uint64_t mutation_digest, uint64_t content_digest);

// Returns the outcome that an OK, BELOW_HORIZON or NO_RECEIPT reply states.
Outcome DecodeOutcome(const std::string& pool_id, const OperationId& id, const std::string& home,
                      const pb::Reply& reply);

// Returns the outcome of an operation about which `cause` prevented any proof.
Outcome MakeUnresolvedOutcome(const OperationId& id, const std::string& home, const Status& cause);

// For an aligned id that does not permit `namespace_name` as its home.
Status MakeOtherHomeError(const OperationId& id, const std::string& namespace_name);

}  // namespace deed
