#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/hash.h"
#include "s3_server/handlers.h"
#include "s3_server/xml_request.h"
#include "s3_server/xml_response.h"
#include "store/directory_bucket.h"

namespace deed {
namespace {

constexpr uint64_t kMaxBucketCount = 10'000;
// The region of an empty LocationConstraint.
constexpr const char* kRegion = "us-east-1";
// A continuation token starts with a nonce, because SDKs reject a token that equals the previous
// one, which it would after an empty page.
constexpr size_t kTokenNonceBytes = 8;
// Follows the Base64 of the nonce and the last key, and precedes the backend's revision.
constexpr char kRevisionSeparator = '.';
constexpr int kMaxEmptyPageCount = 64;
// Follows the last key in a NextMarker, and precedes the backend's revision.
constexpr std::string_view kMarkerSeparator = "[deed:";

// The checksum tells the marker from a key that has the separator.
std::string FormatMarker(const S3Call& call, const std::string& key, std::string_view revision) {
  const std::string text = fmt::format("{}{}{}", key, kMarkerSeparator, revision);
  return revision.empty()
             ? key
             : fmt::format("{}:{:08x}]", text, ComputeCrc32c(call.request.bucket + '/' + text));
}

// Splits a result of FormatMarker in `query.start_after`. Any other marker is a key.
void ExtractMarkerRevision(const S3Call& call, S3ListQuery& query) {
  const std::string& marker = query.start_after;
  const size_t offset = marker.rfind(kMarkerSeparator);
  if (offset == std::string::npos) {
    return;
  }
  std::string key = marker.substr(0, offset);
  std::string revision = marker.substr(offset + kMarkerSeparator.size());
  revision = revision.substr(0, revision.rfind(':'));
  if (FormatMarker(call, key, revision) == marker) {
    query.start_after = std::move(key);
    query.revision = std::move(revision);
  }
}

Result<S3ListQuery> ParseListQuery(const S3Call& call, bool is_version_2) {
  DEED_RETURN_IF_ERROR(call.CheckEncodingType());
  DEED_ASSIGN_OR_RETURN(const uint64_t max_keys, call.ParsePageSize("max-keys"));
  S3ListQuery query{.prefix = call.GetParameter("prefix"),
                    .delimiter = call.GetParameter("delimiter"),
                    .start_after = call.GetParameter(is_version_2 ? "start-after" : "marker"),
                    .max_entry_count = max_keys};
  if (!is_version_2) {
    ExtractMarkerRevision(call, query);
  } else if (const std::string token = call.GetParameter("continuation-token"); !token.empty()) {
    const size_t separator_offset = token.find(kRevisionSeparator);
    query.revision =
        separator_offset == std::string::npos ? "" : token.substr(separator_offset + 1);
    if (!absl::Base64Unescape(token.substr(0, separator_offset), &query.start_after) ||
        query.start_after.size() < kTokenNonceBytes) {
      return MakeS3Error(S3ErrorCode::kInvalidArgument,
                         "continuation-token is not from this server");
    }
    query.start_after.erase(0, kTokenNonceBytes);
  }
  return query;
}

Task<Result<S3ListPage>> FetchPage(const S3Call& call, S3ListQuery query, bool is_version_2) {
  for (int count = 0; count < kMaxEmptyPageCount; ++count) {
    DEED_CO_ASSIGN_OR_RETURN(S3ListPage page,
                             co_await call.backend.ListObjects(call.request, query));
    if (query.max_entry_count == 0) {
      page.next_start_after.reset();  // As in S3, so that a paginator ends.
    }
    // A version 1 client cannot continue from a marker that has not advanced.
    if (is_version_2 || page.next_start_after != query.start_after) {
      co_return page;
    }
  }
  co_return MakeS3Error(S3ErrorCode::kServiceUnavailable, "the listing makes no progress");
}

void AppendPosition(const S3Call& call, const S3ListPage& page, bool is_version_2,
                    XmlResponse& xml) {
  xml.Append("IsTruncated", page.next_start_after.has_value());
  if (!is_version_2) {
    xml.Append("Marker", call.EncodeKey(call.GetParameter("marker")));
    if (page.next_start_after) {
      xml.Append("NextMarker",
                 call.EncodeKey(FormatMarker(call, *page.next_start_after, page.revision)));
    }
    return;
  }
  xml.Append("KeyCount", page.objects.size() + page.common_prefixes.size());
  if (call.target.FindParameter("start-after")) {
    xml.Append("StartAfter", call.EncodeKey(call.GetParameter("start-after")));
  }
  if (call.target.FindParameter("continuation-token")) {
    xml.Append("ContinuationToken", call.GetParameter("continuation-token"));
  }
  if (page.next_start_after) {
    const auto nonce = call.request.exchange.GetLoop().GenerateBytes<kTokenNonceBytes>();
    const std::string token =
        absl::Base64Escape(std::string(ViewBytes(nonce)) + *page.next_start_after);
    xml.Append("NextContinuationToken",
               page.revision.empty() ? token : token + kRevisionSeparator + page.revision);
  }
}

void AppendEntries(const S3Call& call, const S3ListPage& page, bool is_version_2,
                   XmlResponse& xml) {
  const bool lists_owner =
      !is_version_2 || absl::EqualsIgnoreCase(call.GetParameter("fetch-owner"), "true");
  for (const S3ListedObject& object : page.objects) {
    const pugi::xml_node contents = xml.root().append_child("Contents");
    AppendElement(contents, "Key", call.EncodeKey(object.key));
    AppendObjectInfo(contents, object.info);
    AppendElement(contents, "StorageClass", "STANDARD");
    if (lists_owner) {
      AppendAccount(contents, "Owner");
    }
  }
  for (const std::string& prefix : page.common_prefixes) {
    AppendElement(xml.root().append_child("CommonPrefixes"), "Prefix", call.EncodeKey(prefix));
  }
}

Result<std::vector<std::string>> ParseDeletedKeys(pugi::xml_node root) {
  DEED_RETURN_IF_ERROR(CheckChildElements(root, {"Quiet"}, "Object"));
  std::vector<std::string> keys;
  for (const pugi::xml_node object : root.children("Object")) {
    DEED_RETURN_IF_ERROR(CheckChildElements(object, {"Key"}));
    DEED_ASSIGN_OR_RETURN(keys.emplace_back(), GetElementText(object.child("Key")));
    DEED_RETURN_IF_ERROR(ValidateObjectKey(keys.back()));
  }
  if (keys.empty() || keys.size() > kMaxKeysPerDelete) {
    return MakeS3Error(S3ErrorCode::kMalformedXml, "Delete must have 1 to {} Object elements",
                       kMaxKeysPerDelete);
  }
  return keys;
}

}  // namespace

Task<Status> HandleListBuckets(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(
      const uint64_t max_count,
      call.ParseNumberParameter("max-buckets", std::numeric_limits<uint64_t>::max()));
  if (call.target.FindParameter("max-buckets") && (max_count < 1 || max_count > kMaxBucketCount)) {
    co_return MakeS3Error(S3ErrorCode::kInvalidArgument, "max-buckets must be 1 to {}",
                          kMaxBucketCount);
  }
  const std::string prefix = call.GetParameter("prefix");
  const std::string start_after = call.GetParameter("continuation-token");
  DEED_CO_ASSIGN_OR_RETURN(auto buckets, co_await call.backend.ListBuckets(call.request));
  // This operation has no encoding-type.
  std::erase_if(buckets, [&](const S3BucketInfo& bucket) {
    return !bucket.name.starts_with(prefix) || bucket.name <= start_after ||
           !IsXmlText(bucket.name);
  });
  std::ranges::sort(buckets, {}, &S3BucketInfo::name);
  XmlResponse xml("ListAllMyBucketsResult");
  if (buckets.size() > max_count) {
    buckets.resize(max_count);
    xml.Append("ContinuationToken", buckets.back().name);
  }
  if (!prefix.empty()) {
    AppendEcho(xml.root(), "Prefix", prefix);
  }
  AppendAccount(xml.root(), "Owner");
  pugi::xml_node list = xml.root().append_child("Buckets");
  for (const S3BucketInfo& bucket : buckets) {
    const pugi::xml_node entry = list.append_child("Bucket");
    AppendElement(entry, "Name", bucket.name);
    AppendElement(entry, "BucketRegion", kRegion);
    AppendTime(entry, "CreationDate", bucket.creation_time_ms);
  }
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleCreateBucket(const S3Call& call) {
  if (call.request.exchange.GetContentLength() != 0) {
    pugi::xml_document document;
    DEED_CO_ASSIGN_OR_RETURN(const pugi::xml_node root,
                             co_await call.ReadXml("CreateBucketConfiguration", {}, document));
    // The server is in every region.
    DEED_CO_RETURN_IF_ERROR(CheckChildElements(root, {"LocationConstraint"}));
  }
  DEED_CO_RETURN_IF_ERROR(co_await call.backend.CreateBucket(call.request));
  co_return co_await call.Respond({.headers = {{"Location", "/" + call.request.bucket}}});
}

Task<Status> HandleHeadBucket(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR((co_await call.backend.GetBucket(call.request)).status());
  co_return co_await call.Respond({.headers = {{"x-amz-bucket-region", kRegion}}});
}

Task<Status> HandleDeleteBucket(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR(co_await call.backend.DeleteBucket(call.request));
  co_return co_await call.Respond({.status = 204});
}

Task<Status> HandleGetBucketVersioning(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const S3BucketInfo info, co_await call.backend.GetBucket(call.request));
  XmlResponse xml("VersioningConfiguration");
  if (info.is_versioned) {
    xml.Append("Status", "Enabled");
  }
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleGetBucketLocation(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR((co_await call.backend.GetBucket(call.request)).status());
  co_return co_await call.Respond(XmlResponse("LocationConstraint").Serialize());
}

Task<Status> HandleListObjects(const S3Call& call) {
  const bool is_version_2 = call.GetParameter("list-type") == "2";
  DEED_CO_ASSIGN_OR_RETURN(const S3ListQuery query, ParseListQuery(call, is_version_2));
  DEED_CO_ASSIGN_OR_RETURN(S3ListPage page, co_await FetchPage(call, query, is_version_2));
  if (call.signature.service == kDirectoryBucketService) {
    std::ranges::reverse(page.objects);  // A client must not rely on any order.
  }
  XmlResponse xml("ListBucketResult");
  AppendEcho(xml.root(), "Name", call.request.bucket);
  xml.Append("Prefix", call.EncodeKey(query.prefix));
  xml.Append("MaxKeys", query.max_entry_count);
  if (!query.delimiter.empty()) {
    xml.Append("Delimiter", call.EncodeKey(query.delimiter));
  }
  if (call.target.FindParameter("encoding-type")) {
    xml.Append("EncodingType", "url");
  }
  AppendPosition(call, page, is_version_2, xml);
  AppendEntries(call, page, is_version_2, xml);
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleDeleteObjects(const S3Call& call) {
  pugi::xml_document document;
  DEED_CO_ASSIGN_OR_RETURN(const pugi::xml_node root,
                           co_await call.ReadXml("Delete", {.requires_checksum = true}, document));
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys, ParseDeletedKeys(root));
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<DeleteFailure> failures,
                           co_await call.backend.DeleteObjects(call.request, keys));
  const XmlResponse xml("DeleteResult");
  const bool is_quiet = root.child("Quiet").text().as_bool();
  for (const std::string& key : keys) {
    const auto failure = std::ranges::find(failures, key, &DeleteFailure::key);
    if (failure != failures.end()) {
      const S3ErrorDescription error = DescribeS3Error(failure->error);
      const pugi::xml_node entry = xml.root().append_child("Error");
      AppendEcho(entry, "Key", key);
      AppendElement(entry, "Code", error.code);
      AppendElement(entry, "Message", error.message);
    } else if (!is_quiet) {
      AppendEcho(xml.root().append_child("Deleted"), "Key", key);
    }
  }
  co_return co_await call.Respond(xml.Serialize());
}

}  // namespace deed
