// The multipart operations of PoolBackend. upload_names.h describes how an upload is stored.
#include <absl/strings/str_join.h>

#include <map>
#include <utility>

#include "base/errors.h"
#include "catalog/properties.h"
#include "deed/limits.h"
#include "gateway/invocation.h"
#include "gateway/pool_backend.h"
#include "gateway/upload_names.h"
#include "gateway/write_markers.h"
#include "runtime/hash.h"
#include "s3_server/completion_check.h"

namespace deed {
namespace {

// The tries of one `invocation` get the same id.
std::string CreateUploadId(const S3Request& request, const std::optional<Invocation>& invocation,
                           const pb::Properties& bucket) {
  std::string id = EncodeHex(
      ViewBytes(invocation ? CopyBytes<kUploadIdBytes>(ViewBytes(ComputeSha256(invocation->key)))
                           : request.exchange.GetLoop().GenerateBytes<kUploadIdBytes>()));
  const std::string suffix = GetUploadIdSuffix(bucket);
  return id.replace(id.size() - suffix.size(), suffix.size(), suffix);
}

// The deletion or the rename of a bucket ends its uploads, but leaves their parts stored.
Task<Result<bool>> IsUploadOfBucket(const PoolClient& client, const std::string& bucket,
                                    const std::string& upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties, co_await client.ReadProperties(bucket));
  co_return IsUploadCurrent(upload_id, properties);
}

// Aborts the upload if its bucket is gone. A transaction that needs its record is then refused,
// unless it repeats one that has committed.
Task<Status> AbortUploadOfDeletedBucket(const PoolClient& client, const std::string& bucket,
                                        const std::string& upload_id, const UploadNames& names) {
  DEED_CO_ASSIGN_OR_RETURN(const bool is_current,
                           co_await IsUploadOfBucket(client, bucket, upload_id));
  if (is_current) {
    co_return Status();
  }
  const PoolClient plain_client = client.WithoutInvocation();
  co_return (co_await plain_client.Commit(names.BuildAbort())).status();
}

// Returns `upload_id` once the upload has its record.
Task<Result<std::string>> CommitUploadRecord(const PoolClient& client, const S3Request& request,
                                             const HttpHeaders& metadata, std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(Upload no_files, client.CreateEmptyUpload());
  const Put record{.namespace_name = names.namespace_name,
                   .name = names.record_name,
                   .upload = std::move(no_files),
                   .attributes = EncodeMetadata(metadata)};
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await client.Commit({record}));
  DEED_CO_RETURN_IF_ERROR(CheckCommitted(outcome));
  co_return upload_id;
}

// The result is empty for an upload that has ended.
Task<Result<std::vector<S3Part>>> ListUploadedParts(const PoolClient& client,
                                                    const UploadNames& names,
                                                    const EtagCodec& codec) {
  std::vector<S3Part> parts;
  ListOptions options{.prefix = names.part_prefix, .limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await client.ListParts(names.namespace_name, options));
    for (const PartInfo& entry : page.parts) {
      names.AddEntry(entry, codec, parts);
    }
    options.page_token = page.next_page_token;
    is_truncated = page.is_truncated;
  }
  co_return parts;
}

// A record that exists after a listing shows that no completion or abort preceded the listing.
Task<Result<bool>> HasRecord(const PoolClient& client, const UploadNames& names) {
  DEED_CO_ASSIGN_OR_RETURN(const auto record,
                           co_await client.FindPart(names.namespace_name, names.record_name));
  co_return record != nullptr;
}

// Commits mutations of which the first needs the record of the upload.
Task<Result<Outcome>> CommitToUpload(PoolClient client, std::vector<Mutation> mutations) {
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await client.Commit(std::move(mutations)));
  if (outcome.mutation_index == 0) {
    co_return MakeNoSuchUploadError();
  }
  co_return outcome;
}

// Returns the fields of a completion's marker. They include the stated checksums, which cannot be
// verified again once the upload has ended.
std::vector<std::string> DescribeCompletion(const S3Request& request, const UploadNames& names,
                                            const std::vector<S3PartReference>& references) {
  const auto join_headers = [](const HttpHeaders& headers) {
    return absl::StrJoin(headers, "\n", absl::PairFormatter(":"));
  };
  std::vector<std::string> fields = {
      "complete", names.record_name,
      join_headers(SelectObjectHeaders(request.exchange.GetRequest().headers))};
  for (const auto& [number, etag, checksums] : references) {
    fields.insert(fields.end(), {std::to_string(number), etag, join_headers(checksums)});
  }
  return fields;
}

// Returns the marker that all uploads of equal parts and metadata to the key have in common, unless
// the upload has ended or the request has an invocation id.
Task<Result<std::optional<WriteMarker>>> CreateContentMarker(
    const PoolClient& client, const S3Request& request, const UploadNames& names,
    const std::vector<S3PartReference>& references) {
  SharedPart record;
  if (!client.HasUniqueInvocationId()) {
    DEED_CO_ASSIGN_OR_RETURN(record,
                             co_await client.FindPart(names.namespace_name, names.record_name));
  }
  if (!record) {
    co_return std::optional<WriteMarker>();
  }
  std::vector<std::string> fields = {"multipart", request.key, std::to_string(references.size())};
  for (const S3PartReference& reference : references) {
    fields.push_back(reference.etag);
  }
  for (const auto& [name, value] : record->attributes) {
    fields.insert(fields.end(), {name, value});
  }
  co_return std::optional(WriteMarker(client, request.bucket, fields));
}

}  // namespace

Task<Result<std::string>> PoolBackend::CreateUpload(const S3Request& request,
                                                    HttpHeaders metadata) {
  // Calls whose invocation ids collide must not share an upload.
  const bool has_unique_id = GetClient(request).HasUniqueInvocationId();
  const PoolClient client =
      has_unique_id ? GetClient(request) : GetClient(request).WithoutInvocation();
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties bucket,
                           co_await client.ReadProperties(request.bucket));
  const std::optional<Invocation> invocation =
      has_unique_id ? Invocation::Find(request) : std::nullopt;
  Result<std::string> upload_id = MakeNoSuchBucketError(request.bucket);
  if (!bucket.is_deleted()) {
    upload_id = co_await CommitUploadRecord(client, request, metadata,
                                            CreateUploadId(request, invocation, bucket));
  }
  if (upload_id.ok() || !invocation || !invocation->MayBeRetry() ||
      (!bucket.is_deleted() &&
       DescribeS3Error(upload_id.status()).error != S3ErrorCode::kInvalidRequest)) {
    co_return upload_id;
  }
  // An earlier try may have started the upload in a former bucket of this name, under another id.
  DEED_CO_ASSIGN_OR_RETURN(const auto outcome,
                           co_await client.AbortEarlierTries(GetUploadNamespace(request.bucket)));
  if (!outcome || outcome->parts.empty()) {
    co_return upload_id;
  }
  // This commit only compares the request with the receipt.
  co_return co_await CommitUploadRecord(
      client, request, metadata, DescribeRecord({.name = outcome->parts.front().name}).upload_id);
}

Task<Result<S3ObjectInfo>> PoolBackend::UploadPart(const S3Request& request, std::string upload_id,
                                                   uint64_t part_number, S3BodyStream& body) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(
      StagedPart part, co_await StageObjectBody(service_, request.exchange.GetMemoryAccount(), body,
                                                options_.timeout));
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(const std::string manifest_id,
                           co_await client.GetManifestId(part.upload));
  DEED_CO_RETURN_IF_ERROR(
      co_await AbortUploadOfDeletedBucket(client, request.bucket, upload_id, names));
  DEED_CO_ASSIGN_OR_RETURN(const Upload no_files, client.CreateEmptyUpload());
  const S3PartReference reference{part_number, FormatPartEtag(part_number, manifest_id),
                                  body.GetVerifiedChecksums()};
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await CommitToUpload(client, names.BuildPartWrite(reference, part.upload, no_files)));
  DEED_CO_RETURN_IF_ERROR(CheckCommitted(outcome));
  co_return S3ObjectInfo{.etag = reference.etag,
                         .modified_time_ms = client.GetRuntime().GetWallTimeMs()};
}

Task<Result<std::optional<S3ObjectInfo>>> PoolBackend::ResolveEarlierPartCopy(
    const S3Request& request, std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(const auto outcome,
                           co_await client.AbortEarlierTries(names.namespace_name));
  std::vector<S3Part> parts;
  for (const BoundName& bound : outcome ? outcome->parts : std::vector<BoundName>()) {
    names.AddEntry({.name = bound.name,
                    .version = bound.version,
                    .commit_time_ms = client.GetRuntime().GetWallTimeMs()},
                   GetCodec(names.namespace_name), parts);
  }
  co_return parts.empty() ? std::nullopt : std::optional(parts.front().info);
}

Task<Result<std::unique_ptr<S3BodyStream>>> PoolBackend::OpenPart(const S3Request& request,
                                                                  std::string upload_id,
                                                                  S3PartReference part) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  // The content of a name never changes.
  const Concatenate::Source source = names.GetSource(part, GetCodec(names.namespace_name));
  DEED_CO_ASSIGN_OR_RETURN(auto content,
                           co_await GetClient(request).FindPart(names.namespace_name, source.name));
  if (!content) {
    // Another try of the same completion may have removed it, so this is no client error.
    co_return MakeError(StatusCode::kUnavailable, "part {} changed during the request",
                        part.number);
  }
  if (content->files.size() != 1) {  // A native writer may use the upload namespace.
    co_return MakeS3Error(S3ErrorCode::kInvalidPart, "part {} has {} files instead of one",
                          part.number, content->files.size());
  }
  const ByteInterval interval{0, content->info.size};
  co_return std::unique_ptr<S3BodyStream>(
      new ObjectStream(service_, request.exchange.GetMemoryAccount(), std::move(content), interval,
                       options_.timeout));
}

Task<Result<std::vector<S3Part>>> PoolBackend::ListParts(const S3Request& request,
                                                         std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(
      auto parts, co_await ListUploadedParts(client, names, GetCodec(names.namespace_name)));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await HasRecord(client, names));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_current,
                           co_await IsUploadOfBucket(client, request.bucket, upload_id));
  if (!is_unfinished || !is_current) {
    co_return MakeNoSuchUploadError();
  }
  co_return parts;
}

// The bucket is the home of a completion, since its name sorts before its other namespaces.
Task<Result<bool>> PoolBackend::ResolveEarlierCompletion(const S3Request& request) {
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(const auto outcome, co_await client.AbortEarlierTries(request.bucket));
  co_return outcome.has_value();
}

Task<Result<S3ObjectInfo>> PoolBackend::CompleteUpload(const S3Request& request,
                                                       std::string upload_id,
                                                       std::vector<S3PartReference> references,
                                                       S3WriteCondition condition) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  const PoolClient client = GetClient(request);
  DEED_CO_RETURN_IF_ERROR(
      co_await AbortUploadOfDeletedBucket(client, request.bucket, upload_id, names));
  const EtagCodec codec = GetCodec(names.namespace_name);
  DEED_CO_ASSIGN_OR_RETURN(const auto parts, co_await ListUploadedParts(client, names, codec));
  if (const Status mismatch = SelectParts(references, parts).status(); !mismatch.ok()) {
    // Without the record, the transaction is refused, or finds the receipt of an earlier try.
    DEED_CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await HasRecord(client, names));
    if (is_unfinished) {
      DEED_CO_ASSIGN_OR_RETURN(const bool has_committed,
                               co_await ResolveEarlierCompletion(request));
      if (!has_committed) {
        co_return mismatch;
      }
    }
  }
  Concatenate concatenate{.namespace_name = names.namespace_name,
                          .sources = {{names.record_name}},
                          .to_name = request.key,
                          .to_namespace = request.bucket,
                          .overwrite = !condition.requires_absence};
  for (const S3PartReference& reference : references) {
    concatenate.sources.push_back(names.GetSource(reference, codec));
  }
  std::vector<Mutation> mutations = {Require{names.namespace_name, names.record_name}};
  AppendMatchCondition(request, condition, mutations);
  const size_t concatenate_index = mutations.size();
  mutations.emplace_back(std::move(concatenate));
  mutations.emplace_back(Drop{names.namespace_name, names.part_prefix, /*is_permanent=*/true});
  const WriteMarker marker(client, request.bucket, DescribeCompletion(request, names, references));
  DEED_CO_RETURN_IF_ERROR(marker.AppendTo(mutations));
  DEED_CO_ASSIGN_OR_RETURN(const auto content_marker,
                           co_await CreateContentMarker(client, request, names, references));
  if (content_marker) {
    DEED_CO_RETURN_IF_ERROR(content_marker->AppendTo(mutations));
  }
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await client.Commit(std::move(mutations)));
  if (outcome.mutation_index == 0) {
    // An upload is completed once, so its id proves that the marker is of this completion. But a
    // native transaction, such as a snapshot, may have bound the marker again.
    DEED_CO_ASSIGN_OR_RETURN(const auto earlier_outcome, co_await marker.FindOutcome());
    co_return earlier_outcome&& FindBoundObject(request, *earlier_outcome) != nullptr
        ? DescribeWrite(request, *earlier_outcome)
        : MakeNoSuchUploadError();
  }
  if (outcome.mutation_index == concatenate_index && outcome.reason != Reason::kAlreadyExists &&
      !DescribesDeletedNamespace(outcome.message)) {
    co_return MakeS3Error(S3ErrorCode::kInvalidPart, outcome.message);
  }
  if (outcome.kind == OutcomeKind::kRefused && content_marker) {
    DEED_CO_ASSIGN_OR_RETURN(const bool may_be_retry, co_await content_marker->IsRecent());
    if (may_be_retry) {
      co_return MakeIdenticalWriteError();
    }
  }
  co_return DescribeWrite(request, outcome);
}

Task<Status> PoolBackend::AbortUpload(const S3Request& request, std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  const PoolClient client = GetClient(request);
  DEED_CO_RETURN_IF_ERROR(
      co_await AbortUploadOfDeletedBucket(client, request.bucket, upload_id, names));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitToUpload(client, names.BuildAbort()));
  co_return CheckCommitted(outcome);
}

// Only record groups are in the order of the keys, so this selects the first uploads of those that
// it reads.
Task<Result<S3UploadPage>> PoolBackend::ListUploads(const S3Request& request, S3UploadQuery query) {
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties bucket,
                           co_await client.ReadProperties(request.bucket));
  if (bucket.is_deleted()) {
    co_return MakeNoSuchBucketError(request.bucket);
  }
  ListOptions options{.prefix = std::string(kRecordPrefix) + query.prefix,
                      .limit = query.max_count + 1};
  std::pair<std::string, std::string> marker;
  if (!query.start_after_key.empty()) {
    options.start_after = std::string(kRecordPrefix).append(GetRecordGroup(query.start_after_key));
    // A tilde sorts after every upload id.
    marker = {query.start_after_key,
              query.start_after_upload_id.empty() ? "~" : query.start_after_upload_id};
  }
  // By key and upload id. An entry beyond `max_count` shows that the page is truncated.
  std::map<decltype(marker), S3UploadInfo> uploads;
  for (bool is_complete = false; !is_complete;) {
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPage records,
        co_await client.ListParts(GetUploadNamespace(request.bucket), options));
    for (const PartInfo& record : records.parts) {
      const S3UploadInfo upload = DescribeRecord(record);
      const std::pair position(upload.key, upload.upload_id);
      if (position > marker && upload.key.starts_with(query.prefix) &&
          IsUploadCurrent(upload.upload_id, bucket)) {
        uploads.emplace(position, upload);
      }
      if (uploads.size() > query.max_count + 1) {
        uploads.erase(std::prev(uploads.end()));
      }
    }
    options.page_token = records.next_page_token;
    options.limit = std::min(2 * options.limit, kMaxListLimit);
    is_complete = !records.is_truncated ||
                  (uploads.size() > query.max_count &&
                   PrecedesLaterRecords(uploads.rbegin()->second, records.parts.back()));
  }
  S3UploadPage page{.is_truncated = uploads.size() > query.max_count};
  for (auto& [position, upload] : uploads) {
    if (page.uploads.size() < query.max_count) {
      page.uploads.push_back(std::move(upload));
    }
  }
  co_return page;
}

}  // namespace deed
