// The /_emulator endpoints.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/model/store_model.h"
#include "emulator/synthetic_blobs.h"
#include "net/http_server.h"

namespace deed {

inline constexpr std::string_view kControlPathPrefix = "/_emulator/";

// Parses a JSON object of fault settings, or an array of such objects.
Result<std::vector<FaultSettings>> ParseFaultRules(std::string_view json_text);

// Parses a JSON object of request limits, or "s3" for kS3RequestLimits.
Result<RequestLimits> ParseRequestLimits(std::string_view text);

// Requires "Authorization: Bearer `token`" if `token` is set. `blobs` may be null.
Task<> ServeControlRequest(StoreModel& model, SyntheticBlobs* blobs,
                           const std::optional<std::string>& token, HttpExchange& exchange);

}  // namespace deed
