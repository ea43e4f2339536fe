// The sessions of S3's directory buckets, and the restrictions of their listings.
#pragma once

#include <string>
#include <string_view>

#include "s3_server/s3_call.h"

namespace deed {

// The server keeps no sessions: a token names its bucket and expiry, and determines the secret.
std::string DeriveSessionSecret(std::string_view secret_access_key, std::string_view token);

// Checks that a request is signed for the kind of its bucket, and obeys the rules of that kind.
Status CheckBucketKind(const S3Call& call);

Task<Status> HandleCreateSession(const S3Call& call);

}  // namespace deed
