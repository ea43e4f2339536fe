#pragma once

#include <chrono>
#include <string>

#include "gateway/pool_client.h"

namespace deed {

// Like PoolClient::ListParts, but the revisions of `options` and of the result also have the time
// at which that instant was first listed. S3 clients do not expect a continuation token to expire,
// so a listing that outlasts `retention` continues at the current instant if only the gateway has
// changed the bucket since. Any other expiry is an error, because the pages could show half of a
// transaction.
Task<Result<PartPage>> ListBucketPage(PoolClient client, std::string bucket, ListOptions options,
                                      std::chrono::milliseconds retention);

}  // namespace deed
