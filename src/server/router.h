#pragma once

#include "server/api_request.h"

namespace deed {

// Finds the route of `request`, validates and fills in its arguments, and runs its handler.
Task<Status> RouteRequest(ApiRequest& request);

}  // namespace deed
