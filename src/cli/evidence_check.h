#pragma once

#include "cli/common_options.h"
#include "server/json.h"

namespace deed {

// Verifies the evidence of a committed or refused `outcome` against the store, through no node.
Status CheckEvidence(const CommonOptions& options, const OperationRequest& operation,
                     const Json& outcome);

}  // namespace deed
