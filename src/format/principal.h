#pragma once

#include <string_view>

namespace deed {

// Starts the stored principal of each transaction of a key of the S3 gateway.
inline constexpr std::string_view kGatewayPrincipalPrefix = "s3-key:";

}  // namespace deed
