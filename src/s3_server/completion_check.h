// Verification of what a CompleteMultipartUpload states about its parts and its object.
#pragma once

#include <vector>

#include "s3_server/s3_call.h"

namespace deed {

// Returns the headers that state the size or a checksum of the object, sorted, with lowercase
// names.
HttpHeaders SelectObjectHeaders(const HttpHeaders& request_headers);

// Compares those headers, and the checksums in `references`, with the uploaded parts. Content is
// read only for a checksum that UploadPart did not verify.
Task<Status> CheckCompletedObject(const S3Call& call,
                                  const std::vector<S3PartReference>& references);

}  // namespace deed
