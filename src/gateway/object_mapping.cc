#include "gateway/object_mapping.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/properties.h"
#include "deed/limits.h"
#include "gateway/invocation.h"
#include "gateway/stored_checksums.h"
#include "runtime/hash.h"
#include "s3_server/s3_call.h"
#include "server/access_policy.h"

namespace deed {
namespace {

static_assert(kMarkerNamespaceSuffix.size() <= kUploadNamespaceSuffix.size());
constexpr size_t kMaxBucketNameBytes = kMaxNamespaceBytes - kUploadNamespaceSuffix.size();
constexpr size_t kEtagDigestBytes = 6;
constexpr std::string_view kNoVersion = "none";

bool IsValidHeader(const std::string& name, const std::string& value) {
  const auto is_token_character = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("!#$%&'*+-.^_`|~").contains(c);
  };
  const auto is_control_character = [](char c) { return absl::ascii_iscntrl(c) && c != '\t'; };
  return std::ranges::all_of(name, is_token_character) &&
         std::ranges::none_of(value, is_control_character);
}

}  // namespace

Status CheckBucketName(const std::string& bucket) {
  if (bucket.contains('/') || !ValidateName("bucket", bucket, kMaxBucketNameBytes).ok()) {
    return MakeS3Error(S3ErrorCode::kInvalidBucketName,
                       "bucket name {} must be 1 to {} bytes of UTF-8 without '/' and NUL",
                       QuoteText(bucket), kMaxBucketNameBytes);
  }
  return {};
}

std::string GetUploadNamespace(const std::string& bucket) {
  return bucket + std::string(kUploadNamespaceSuffix);
}

std::string GetMarkerNamespace(const std::string& bucket) {
  return bucket + std::string(kMarkerNamespaceSuffix);
}

EtagCodec::EtagCodec(std::string_view pool_id, std::string_view namespace_name) {
  const Sha256Digest digest = ComputeSha256(fmt::format("{}/{}", pool_id, namespace_name));
  prefix_ = EncodeHex(ViewBytes(digest).substr(0, kEtagDigestBytes)) + '-';
}

std::string EtagCodec::ParseVersion(std::string_view etag) const {
  const std::string_view version = etag.starts_with(prefix_) ? etag.substr(prefix_.size()) : "";
  return std::string(ValidateName("version", version, kMaxVersionBytes).ok() ? version
                                                                             : kNoVersion);
}

S3ObjectInfo EtagCodec::DescribePart(const PartInfo& part) const {
  return {
      .size = part.size, .etag = FormatEtag(part.version), .modified_time_ms = part.commit_time_ms};
}

Attributes EncodeMetadata(const HttpHeaders& metadata) {
  Attributes attributes;
  for (const auto& [name, value] : metadata) {
    if (const auto [entry, is_new] = attributes.emplace(name, value); !is_new) {
      entry->second += ',' + value;
    }
  }
  // A tool that copies the metadata of an object would repeat the id in another call.
  attributes.erase(std::string(kCallIdHeader));
  return attributes;
}

HttpHeaders DecodeMetadata(const Attributes& attributes) {
  HttpHeaders metadata;
  for (const auto& [name, value] : attributes) {
    if (IsMetadataHeader(name) && IsValidHeader(name, value)) {
      metadata.emplace_back(name, value);
    }
  }
  return metadata;
}

bool ObjectValue::IsStoredIn(const Part& object) const {
  return object.info.manifest_id == manifest_id && object.info.ttl_ms == 0 &&
         RemoveChecksums(object.attributes) == RemoveChecksums(attributes);
}

const Mutation& GetObjectMutation(const std::vector<Mutation>& mutations) {
  return mutations.at(std::holds_alternative<Require>(mutations.front()) ? 1 : 0);
}

bool HasTargetCondition(const std::vector<Mutation>& mutations) {
  if (const auto* put = std::get_if<Put>(&mutations.front())) {
    return !put->overwrite;
  }
  if (const auto* clone = std::get_if<Clone>(&mutations.front())) {
    return !clone->overwrite;
  }
  return std::holds_alternative<Require>(mutations.front());
}

bool HasCondition(const std::vector<Mutation>& mutations) {
  const auto* clone = std::get_if<Clone>(&GetObjectMutation(mutations));
  return HasTargetCondition(mutations) || (clone != nullptr && clone->if_version);
}

Status CheckCommitted(const Outcome& outcome) {
  switch (outcome.reason) {
    case Reason::kNone:
      DEED_CHECK(outcome.kind == OutcomeKind::kCommitted);
      return {};
    case Reason::kAlreadyExists:
    case Reason::kVersionMismatch:
      return MakeS3Error(S3ErrorCode::kPreconditionFailed, outcome.message);
    case Reason::kReadOnly:
      return MakeS3Error(S3ErrorCode::kAccessDenied, outcome.message);
    case Reason::kNotFound:
      return MakeS3Error(DescribesDeletedNamespace(outcome.message) ? S3ErrorCode::kNoSuchBucket
                                                                    : S3ErrorCode::kNoSuchKey,
                         outcome.message);
    default:
      return MakeS3Error(S3ErrorCode::kInvalidRequest, outcome.message);
  }
}

}  // namespace deed
