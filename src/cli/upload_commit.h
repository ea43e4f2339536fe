#pragma once

#include <utility>

#include "base/errors.h"
#include "library/embedded_node.h"

namespace deed {

// Like `node.Commit`, but the timeout restarts while the uploads of `transaction` make progress. A
// command would otherwise discard them, and start over. `node` must be a result of Node::Open.
inline Result<Outcome> CommitAfterUploads(Node& node, Transaction transaction) {
  const auto wait_for_uploads = [&](LibraryComponents& components) {
    return components.service->WaitForUploads(transaction);
  };
  DEED_ASSIGN_OR_RETURN(transaction.timeout,
                        static_cast<EmbeddedNode&>(node).RunBlocking(wait_for_uploads));
  return node.Commit(std::move(transaction));
}

}  // namespace deed
