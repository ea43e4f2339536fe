#pragma once

#include "fsck/fsck_context.h"

namespace deed {

// Adds the damaged blobs of the finished report to the list in `gc/state` (S31).
Task<Status> RecordDamagedBlobs(FsckContext& context);

}  // namespace deed
