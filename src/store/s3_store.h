#pragma once

#include <memory>

#include "deed/options.h"
#include "deed/status.h"
#include "runtime/event_loop.h"
#include "store/credentials.h"
#include "store/object_store.h"
#include "store/store_config.h"

namespace deed {

// Returns the S3 client for the pool that `options` and the environment name. Sends no request.
// Use and destroy the client on the thread of `loop`. It must outlive the Tasks that it returns.
Result<std::unique_ptr<ObjectStore>> CreateS3Store(EventLoop& loop, const StoreOptions& options);

// Like the above, but reads no environment variable.
Result<std::unique_ptr<ObjectStore>> CreateResolvedS3Store(EventLoop& loop, StoreConfig config);

}  // namespace deed
