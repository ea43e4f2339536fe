#pragma once

#include "deed/status.h"
#include "format/peer.pb.h"

namespace deed {

// S67: an undo keeps the whole state of its prefix before the transaction, which must not include
// the parts of a permanent drop. So this makes each drop or deletion permanent whose prefix lies
// within that of a permanent one. It fails with kInvalidArgument if a permanent one covers only
// some of the names of another.
Status ResolveOverlappingDrops(pb::Operation& operation);

}  // namespace deed
