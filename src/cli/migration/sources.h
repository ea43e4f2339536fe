// The implementations of Source. Their Tasks run on `loop`, which must outlive them.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>

#include "cli/migration/copy_loop.h"
#include "deed/options.h"
#include "migration/source.h"

namespace deed {

Result<std::unique_ptr<Source>> OpenLocalSource(CopyLoop& loop,
                                                const std::filesystem::path& directory);

// `options.pool_url` is the prefix. `timeout` bounds the time for which a read makes no progress.
Result<std::unique_ptr<Source>> OpenS3Source(CopyLoop& loop, const StoreOptions& options,
                                             std::chrono::milliseconds timeout);

}  // namespace deed
