#pragma once

#include <memory>

#include "deed/options.h"
#include "deed/status.h"
#include "runtime/event_loop.h"
#include "store/object_store.h"

namespace deed {

// Returns the S3 client for the pool that `options` and the environment name. Sends no request.
Result<std::unique_ptr<ObjectStore>> CreateS3Store(EventLoop& loop, const StoreOptions& options);

}  // namespace deed
