// Hides deleted namespaces from listings (S144). A binding is never deleted, so the store still
// lists such a namespace. Its deletion binds its name in kDeletionNamespace.
#pragma once

#include "deed/part.h"
#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

struct NodeComponents;

// ListBoundNamespaces without the deleted ones, those that were never written, and
// kDeletionNamespace.
Task<Result<NamespacePage>> ListUndeletedNamespaces(NodeComponents& node, ListOptions options,
                                                    TimePoint deadline);

}  // namespace deed
