// What each fault does to a request and to its reply.
#pragma once

#include <optional>

#include "emulator/model/fault_injector.h"
#include "emulator/model/store_request.h"

namespace deed {

// Returns the outcome of a request that `decision` answers without applying it, if it does.
std::optional<StoreOutcome> GetRejection(const FaultDecision& decision,
                                         const StoreRequest& request);

// Changes the reply of an applied request as `decision` requires.
void InjectReplyFault(const FaultDecision& decision, const StoreRequest& request,
                      StoreReply& reply);

}  // namespace deed
