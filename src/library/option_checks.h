// Range checks of the library's options. Each fails with kInvalidArgument and names the field.
#pragma once

#include "deed/admin.h"
#include "deed/options.h"
#include "deed/status.h"

namespace deed {

// OpenPool checks `pool_settings`.
Status CheckOptions(const NodeOptions& options);
Status CheckOptions(const StoreOptions& options);
Status CheckOptions(const CollectRequest& request);
Status CheckOptions(const SettingsChange& change);

}  // namespace deed
