// Hides deleted namespaces from listings (S144). A binding is never deleted, so the store still
// lists such a namespace, and only its properties state the deletion.
#pragma once

#include <chrono>

#include "deed/part.h"
#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;
struct NodeComponents;
namespace pb {
class Operation;
}

bool HasDeletion(const pb::Operation& operation);

// Binds those parts for the deletions of `operation`, which must not be sent before this succeeds.
Task<Status> AnnounceDeletions(NodeCore& node, const pb::Operation& operation,
                               std::chrono::milliseconds timeout);

// ListBoundNamespaces without the deleted ones and kDeletionNamespace.
Task<Result<NamespacePage>> ListUndeletedNamespaces(NodeComponents& node, ListOptions options,
                                                    TimePoint deadline);

}  // namespace deed
