// The proof that a source descends from the state that its backup holds. Each run binds a marker, a
// part without files, in the source after it has opened its views, and records that name in the
// destination before it changes a namespace. So a pool that has the marker also has the history of
// those views, whereas an older or a diverged copy lacks it.
#pragma once

#include "backup/destination.h"
#include "copy/node_client.h"

namespace deed {

inline constexpr const char* kSourceMarkerPrefix = "markers/";  // In kBackupNamespace.

// Fails with kPreconditionFailed if `source` lacks the marker `name`, unless that is empty.
Task<Status> CheckSourceMarker(const NodeClient& source, std::string name);

// Binds a new marker in `source`, and records it in `destination`.
Task<Status> AdvanceSourceMarker(const NodeClient& source, Destination& destination);

}  // namespace deed
