// Answers to requests that change nothing. The caller proves that the state is in effect.
#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/namespace_state.h"
#include "deed/status.h"
#include "format/peer.pb.h"

namespace deed {

pb::Reply MakeReply(pb::Reply::Code code);
pb::Reply MakeErrorReply(const Status& error);

// Returns the error of a FAILED reply, and an OK status for any other.
Status GetReplyError(const pb::Reply& reply);

// Returns OK with a receipt, BELOW_HORIZON or NO_RECEIPT (S13, S14); FAILED for a corrupt receipt.
pb::Reply FindOutcome(const NamespaceState& state, std::string_view operation_id);

// The same for a try of `operation`. Below the horizon, a live part proves the commit only if one
// of the mutations can have bound it.
pb::Reply FindOutcome(const NamespaceState& state, const pb::Operation& operation);

// Returns null if the name is unbound, or bound to another version than the requested one.
PartPointer FindCurrentPart(const NamespaceState& state, const pb::Request::Resolve& resolve);

// Answers a resolve, list or find_operation_id request. Versions that were replaced before
// `min_removal_time_ms` are expired.
pb::Reply AnswerQuery(const NamespaceState& state, const pb::Request& request,
                      uint64_t min_removal_time_ms);

}  // namespace deed
