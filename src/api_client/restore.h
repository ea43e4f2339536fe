#pragma once

#include "api_client/api_connection.h"
#include "deed/view.h"
#include "server/json.h"

namespace deed {

// Sends restore requests until the restore is complete, and returns the sum of their reports.
Result<Json> RunRestore(ApiConnection& api, RestoreRequest request);

}  // namespace deed
