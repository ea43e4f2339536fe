#pragma once

#include <chrono>
#include <string>

#include "gateway/pool_client.h"

namespace deed {

// Like PoolClient::ListParts, but the revisions of `options` and of the result also have the time
// at which that instant was first listed. S3 clients do not expect a continuation token to expire,
// so a listing that outlasts `retention` may continue at the current instant. An earlier expiry is
// an error, because all pages of such a listing must show one instant.
Task<Result<PartPage>> ListBucketPage(PoolClient client, std::string bucket, ListOptions options,
                                      std::chrono::milliseconds retention);

}  // namespace deed
