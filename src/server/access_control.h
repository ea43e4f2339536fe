#pragma once

#include <string_view>

#include "deed/status.h"
#include "net/http_message.h"

namespace deed {

// Returns true if `token` is not empty and `headers` has "Authorization: Bearer `token`". The time
// taken does not depend on where they differ.
bool HasBearerToken(const HttpHeaders& headers, std::string_view token);

// Guards an API that has no token against web pages, which can reach loopback through the user's
// browser: a page's request has an Origin or Sec-Fetch-Site header, and a rebound DNS name shows in
// Host.
Status CheckLocalClient(const HttpHeaders& headers);

}  // namespace deed
