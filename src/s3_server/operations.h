// The supported S3 operations, and what each accepts in a request.
#pragma once

#include "s3_server/s3_call.h"

namespace deed {

// Runs the handler of the operation that `call` names. Fails without running it if the request has
// a query parameter, a header or a body that would matter to S3, and that the handler would ignore.
Task<Status> ExecuteOperation(const S3Call& call);

}  // namespace deed
