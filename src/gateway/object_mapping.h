// How buckets, ETags, metadata and conditions appear in the pool.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "deed/part.h"
#include "deed/transaction.h"
#include "s3_server/s3_backend.h"

namespace deed {

// Fails unless `bucket` is the name of a namespace that the gateway serves.
Status CheckBucketName(const std::string& bucket);

// Returns the namespace of the unfinished multipart uploads of `bucket`. No bucket has that name,
// and it sorts after `bucket`, which is therefore the home of a completion.
std::string GetUploadNamespace(const std::string& bucket);

// Returns the namespace of the markers of `bucket` (write_markers.h), which has the same
// properties.
std::string GetMarkerNamespace(const std::string& bucket);

// An ETag is a digest of the pool and the namespace, a hyphen and the version. So it changes with
// every write, never repeats elsewhere, and does not have the form of an MD5 digest.
class EtagCodec {
 public:
  EtagCodec(std::string_view pool_id, std::string_view namespace_name);

  std::string FormatEtag(const std::string& version) const { return prefix_ + version; }

  // For a foreign or malformed ETag, returns a version that no part has.
  std::string ParseVersion(std::string_view etag) const;

  S3ObjectInfo DescribePart(const PartInfo& part) const;

 private:
  std::string prefix_;
};

// Joins the values of a repeated header with commas.
Attributes EncodeMetadata(const HttpHeaders& metadata);

// Omits the attributes that are not metadata headers, such as those of a native writer.
HttpHeaders DecodeMetadata(const Attributes& attributes);

// What a write stores under a key.
struct ObjectValue {
  bool IsStoredIn(const Part& object) const;

  std::string manifest_id;
  Attributes attributes;
};

// The write of an object is a Require for its If-Match, if any, then a Put or a Clone, and then its
// markers. Returns that Put or Clone, or the first Remove of a deletion.
const Mutation& GetObjectMutation(const std::vector<Mutation>& mutations);

// Returns true if the write has If-Match or If-None-Match.
bool HasTargetCondition(const std::vector<Mutation>& mutations);

// Also returns true for x-amz-copy-source-if-match.
bool HasCondition(const std::vector<Mutation>& mutations);

// Returns the S3 error for a refusal, or OK for a commit.
Status CheckCommitted(const Outcome& outcome);

}  // namespace deed
