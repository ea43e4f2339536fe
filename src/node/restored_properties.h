#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "deed/status.h"
#include "deed/transaction.h"
#include "deed/view.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// What the next transaction of a restore requires of its target's properties, and does to them.
struct RestoredProperties {
  std::string version;                         // Empty if the target has never had properties.
  uint64_t attributes_digest = 0;              // Of those that the restored parts get.
  std::optional<SetProperties> mutation = {};  // Precedes the parts.
};

// A target without properties gets those of the source at `revision`, and a deleted one gets empty
// ones if the source had none. Fails with kPreconditionFailed if the target has other attributes,
// unless the request keeps them. Once a call has committed, it passes its `attributes_digest`, and
// the target must still have those attributes.
Task<Result<RestoredProperties>> PlanRestoredProperties(NodeCore& node, RestoreRequest request,
                                                        std::string revision,
                                                        std::optional<uint64_t> attributes_digest);

}  // namespace deed
