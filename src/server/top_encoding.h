// The JSON of GET /v1/top.
#pragma once

#include "format/statistics.pb.h"
#include "server/json.h"

namespace deed {

// Divides the store requests of `report` among its groups, in proportion to their weights.
Json EncodeResult(const pb::RequestReport& report);

}  // namespace deed
