// Answers to requests that change nothing. The caller proves that the state is in effect.
#pragma once

#include <cstdint>

#include "catalog/namespace_state.h"
#include "deed/status.h"
#include "format/peer.pb.h"

namespace deed {

pb::Reply MakeReply(pb::Reply::Code code);
pb::Reply MakeErrorReply(const Status& error);

// Returns the error of a FAILED reply, and an OK status for any other.
Status GetReplyError(const pb::Reply& reply);

// Returns the bound part, or the requested version if it is bound or awaits its purge; or null.
PartPointer FindCurrentPart(const NamespaceState& state, const pb::Request::Resolve& resolve,
                            BlockSet& blocks);

// The same, but also returns a version that a view retains.
PartPointer FindReferencedPart(const NamespaceState& state, const pb::Request::Resolve& resolve,
                               BlockSet& blocks);

// Answers a resolve, lookup, list, history or view request. Versions that were replaced before
// `min_removal_time_ms` are expired.
pb::Reply AnswerQuery(const NamespaceState& state, const pb::Request& request,
                      uint64_t min_removal_time_ms, BlockSet& blocks);

// Returns `part`, the result of `resolve`, with its erased epochs if it may be copied (S123).
PartPointer PrepareForCopy(const NamespaceState& state, const pb::Request::Resolve& resolve,
                           PartPointer part);

}  // namespace deed
