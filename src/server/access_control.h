#pragma once

#include <string_view>
#include <vector>

#include "deed/status.h"
#include "deed/transaction.h"
#include "net/http_message.h"
#include "server/access_policy.h"

namespace deed {

// Returns the token of "Authorization: Bearer TOKEN", or an empty string.
std::string_view GetBearerToken(const HttpHeaders& headers);

// Requires permission to write each namespace that `mutations` change, and to read their sources.
Status CheckMutations(const AccessScope& scope, const std::vector<Mutation>& mutations);

// Removes what `outcome` says about namespaces that `scope` cannot read. For the outcome of an
// operation that another caller may have sent.
void RedactOutcome(const AccessScope& scope, Outcome& outcome);

// Guards an API that has no token against web pages, which can reach loopback through the user's
// browser: a page's request has an Origin or Sec-Fetch-Site header, and a rebound DNS name shows in
// Host.
Status CheckLocalClient(const HttpHeaders& headers);

}  // namespace deed
