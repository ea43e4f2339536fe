// Verification of what a CompleteMultipartUpload states about its parts and its object.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "s3_server/s3_call.h"

namespace deed {

// Returns the headers that state the size or a checksum of the object, sorted, with lowercase
// names.
HttpHeaders SelectObjectHeaders(const HttpHeaders& request_headers);

// Compares those headers, and the checksums in `references`, with the uploaded parts. Content is
// read only for a checksum that UploadPart did not verify. Returns those parts, or none if the
// request states nothing or the upload has ended.
Task<Result<std::vector<S3Part>>> CheckCompletedObject(
    const S3Call& call, const std::vector<S3PartReference>& references);

// Returns the header name of a checksum that all of `parts` have.
std::optional<std::string> FindCommonChecksumHeader(const std::vector<S3Part>& parts);

struct CompletedChecksum {
  HttpHeaders headers;
  std::string_view type;  // Empty if it is unknown.
};

// Returns the checksum that the request states for the object, or else computes it from those of
// the parts. `parts` is the result of CheckCompletedObject.
CompletedChecksum DescribeCompletedChecksum(const S3Call& call,
                                            const std::vector<S3PartReference>& references,
                                            std::vector<S3Part> parts);

}  // namespace deed
