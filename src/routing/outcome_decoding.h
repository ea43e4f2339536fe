// Conversion of a leader's replies to public outcomes.
#pragma once

#include <string>

#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

// Returns the outcome that an OK, BELOW_HORIZON or NO_RECEIPT reply states.
Outcome DecodeOutcome(const OperationId& id, const std::string& home, const pb::Reply& reply);

// Returns the outcome of an operation about which `cause` prevented any proof.
Outcome MakeUnresolvedOutcome(const OperationId& id, const std::string& home, const Status& cause);

}  // namespace deed
