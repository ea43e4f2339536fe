// The checksums of a PutObject, as attributes of its part.
//
// A native Clone or Concatenate can keep the attributes and change the content. So each value also
// has a prefix of the manifest id for which it was verified.
#pragma once

#include <string_view>

#include "deed/part.h"
#include "net/http_message.h"

namespace deed {

void AddChecksums(const HttpHeaders& checksums, std::string_view manifest_id,
                  Attributes& attributes);

// Returns the x-amz-checksum-* headers that apply to the content of `object`.
HttpHeaders GetChecksums(const Part& object);

// If an ETag is no MD5 digest, rclone compares the one in x-amz-meta-md5chksum, or else only sizes.
// It sends that header only with a multipart upload. So the Content-MD5 of its PutObject is stored
// like a checksum, and returned in that header. Only rclone gets it, since other clients may write
// the metadata back with other content.
inline constexpr const char* kRcloneChecksumName = "x-amz-checksum-rclone-md5";  // No S3 algorithm.
bool IsRcloneRequest(const HttpHeaders& request_headers);
void AppendRcloneChecksum(const HttpHeaders& request_headers, HttpHeaders& checksums);
// Adds that header to the `metadata` of `object`. First removes one that repeats the stored digest,
// because rclone sends it back in a copy, and it does not name the content for which it holds.
void ApplyRcloneChecksum(const HttpHeaders& request_headers, const Part& object,
                         HttpHeaders& metadata);

// Two writes with equal content and metadata are identical, whichever checksums they state.
Attributes RemoveChecksums(Attributes attributes);

}  // namespace deed
