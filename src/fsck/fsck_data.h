// The check of fsck that reads the bytes of every part.
#pragma once

#include <string>
#include <vector>

#include "fsck/fsck_context.h"
#include "fsck/fsck_sweep.h"

namespace deed {

// Reads and verifies every part of the sweep or, without `verify_data`, the suspects of a
// repair. The collector may run meanwhile.
Task<Status> VerifyData(FsckContext& context, const std::vector<std::string>& namespace_names,
                        SweepScope scope);

}  // namespace deed
