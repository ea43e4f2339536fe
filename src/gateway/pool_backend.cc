#include "gateway/pool_backend.h"

#include <algorithm>

#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"
#include "gateway/object_listing.h"
#include "gateway/stored_checksums.h"
#include "gateway/write_markers.h"
#include "library/request_monitor.h"
#include "s3_server/s3_server.h"

namespace deed {
namespace {

// A namespace is listed, and can be exchanged, once it has had a part. It gets no properties, which
// would refuse those of a restore or a rename.
Task<Status> MarkBucketWritten(const PoolClient& client, const std::string& bucket) {
  constexpr const char* kName = ".deed-create-bucket";
  DEED_CO_ASSIGN_OR_RETURN(Upload no_files, client.CreateEmptyUpload());
  std::vector<Mutation> mutations = {Put{bucket, kName, std::move(no_files)},
                                     Remove{bucket, kName}};
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await client.Commit(std::move(mutations)));
  // A deletion since the caller's read follows the creation.
  co_return outcome.reason == Reason::kNotFound || outcome.reason == Reason::kAlreadyExists
      ? Status()
      : CheckCommitted(outcome);
}

Task<Status> RecreateBucket(const PoolClient& client, const std::string& bucket,
                            const pb::Properties& deletion) {
  DEED_CO_RETURN_IF_ERROR(co_await client.EndDeletion(GetUploadNamespace(bucket)));
  DEED_CO_RETURN_IF_ERROR(co_await client.EndDeletion(GetMarkerNamespace(bucket)));
  SetProperties creation{bucket, {}};
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await client.Commit({creation}));
  if (outcome.reason == Reason::kDelimiterInUse) {  // The shards are not joined yet.
    creation.properties.shard_key_delimiter = deletion.shard_key_delimiter();
    DEED_CO_ASSIGN_OR_RETURN(outcome, co_await client.Commit({creation}));
  }
  co_return outcome.kind == OutcomeKind::kCommitted || outcome.reason == Reason::kAlreadyExists
      ? Status()
      : Status(StatusCode::kUnavailable, outcome.message);
}

// Returns the result of `read`. One that `is_empty` counts only if the bucket existed at its time.
template <typename Read, typename IsEmpty>
std::invoke_result_t<Read> ReadExistingBucket(const PoolClient& client, const std::string& bucket,
                                              TimePoint deadline, Read read, IsEmpty is_empty) {
  // Each deletion since this count was read has either lasted, or raised the count.
  uint32_t recreation_count = 0;
  do {
    auto result = co_await read();
    if (!is_empty(result)) {
      co_return result;
    }
    DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                             co_await client.ReadProperties(bucket));
    if (properties.is_deleted()) {
      co_return MakeNoSuchBucketError(bucket);
    }
    if (std::exchange(recreation_count, properties.recreation_count()) ==
        properties.recreation_count()) {
      co_return result;
    }
  } while (client.GetRuntime().GetTime() < deadline);
  co_return MakeError(StatusCode::kUnavailable, "bucket {} keeps being deleted and created",
                      QuoteText(bucket));
}

}  // namespace

std::optional<std::string> PoolBackend::FindSecretKey(std::string_view access_key_id) {
  const AccessPolicy::GatewayKey* key = options_.access->FindGatewayKey(access_key_id);
  return key != nullptr ? std::optional(key->secret) : std::nullopt;
}

// A reload may have removed the key, or replaced its secret, since the request was authenticated.
Status PoolBackend::CheckAccess(const S3Request& request, const std::string& bucket,
                                bool is_write) {
  const AccessPolicy::GatewayKey* key = options_.access->FindGatewayKey(request.access_key_id);
  const Status status =
      key != nullptr && key->secret == request.secret_key
          ? key->scope->Check(is_write ? Permission::kWrite : Permission::kRead, bucket)
          : Status(StatusCode::kPermissionDenied, "the access key was revoked");
  return status.ok() ? status : MakeS3Error(S3ErrorCode::kAccessDenied, status.message());
}

void PoolBackend::RecordResult(const HttpRequestHead& head, const Status& status) {
  Runtime& runtime = service_.runtime();
  runtime.Count<"gateway.requests">();
  if (status.ok()) {
    return;
  }
  const S3ErrorDescription error = DescribeS3Error(status);
  if (error.error == S3ErrorCode::kResetConnection) {
    runtime.Count<"gateway.interrupted_responses">();
  } else if (error.http_status == 403) {
    runtime.Count<"gateway.denied_requests">();
    // The target is omitted, because the query of a presigned URL is a credential.
    if (denial_warnings_.ShouldLog(runtime.GetTime())) {
      GetLogger().warn("denied a {} request to the gateway with {}: {}", head.method, error.code,
                       error.message);
    }
  } else if (error.http_status >= 500 && error.error != S3ErrorCode::kNotImplemented) {
    runtime.Count<"gateway.server_errors">();
  } else {
    runtime.Count<"gateway.client_errors">();
  }
}

void PoolBackend::RecordExchange(HttpExchange& exchange) {
  RequestTrace& trace = exchange.trace();
  if (const ScopePointer scope = options_.access->FindGatewayScope(trace.principal)) {
    rate_limiter_.RecordTransfer(*scope, trace.transferred_bytes);
  }
  monitor_.RecordHttpRequest(trace, exchange.GetRequest());
}

Task<Status> PoolBackend::AdmitRequest(const S3Request& request) {
  HttpExchange& exchange = request.exchange;
  // In path style, the key of a virtual-host request would select another bucket.
  if (request.has_unknown_domain) {
    co_return MakeS3Error(
        S3ErrorCode::kInvalidRequest,
        "Host {} is not under --s3-domain {}, so the request may be in path style "
        "or in virtual-host style; add the gateway's DNS name to that option",
        QuoteText(FindHeader(exchange.GetRequest().headers, "Host").value_or("")),
        QuoteText(options_.protocol.domain));
  }
  const std::string& method = exchange.GetRequest().method;
  FlowKey flow{request.bucket, RequestKind::kTransaction};
  if (method == "PUT") {
    flow.kind = RequestKind::kPublish;
  } else if (method == "GET" || method == "HEAD") {
    flow.kind = RequestKind::kRead;
  }
  const bool is_write = flow.kind != RequestKind::kRead;
  RequestTrace& trace = exchange.trace();
  trace.kind = is_write ? CallKind::kWrite : CallKind::kRead;
  trace.namespace_name = request.bucket;
  const TimePoint deadline = service_.GetDeadline(options_.timeout);
  Status status;
  if (const AccessPolicy::GatewayKey* key =
          options_.access->FindGatewayKey(request.access_key_id)) {
    trace.principal = key->scope->principal;
    if (key->scope->HasRateLimit()) {
      status = co_await rate_limiter_.WaitForTurn(key->scope, request.transfers_content, deadline,
                                                  trace);
    }
  }
  if (status.ok()) {
    const TracedStageTimer<"request.admission"> timer(service_.runtime(), &trace);
    status = co_await service_.AdmitRequest(std::move(flow), deadline,
                                            [&exchange] { return exchange.HasClientLeft(); });
  }
  if (status.ok()) {  // The waits may have lasted until after a reload.
    status = request.bucket.empty() ? Status() : CheckAccess(request, request.bucket, is_write);
  }
  if (is_write && !status.ok()) {
    GetClient(request).RecordFailedRetry();
  }
  co_return status;
}

Task<bool> PoolBackend::IsBucketAbsent(const S3Request& request, std::string bucket) {
  const PoolClient client = GetClient(request);
  const Result<bool> is_deleted = co_await client.IsDeleted(bucket);
  // The receipt of the request does not show it, and its retry must get the same error code.
  co_return co_await client.RecordFirstAnswer("is absent: " + bucket,
                                              is_deleted.ok() && *is_deleted);
}

Task<Result<std::vector<S3BucketInfo>>> PoolBackend::ListBuckets(const S3Request& request) {
  DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await GetClient(request).ListBuckets(
                                                 [](const std::string& bucket) { return bucket; }));
  std::vector<S3BucketInfo> buckets;
  buckets.reserve(names.size());
  for (const std::string& name : names) {
    if (CheckAccess(request, name, /*is_write=*/false).ok()) {
      // A bucket needs no creation, so it is as old as the pool.
      buckets.push_back({.name = name, .creation_time_ms = service_.GetPoolCreationTimeMs()});
    }
  }
  co_return buckets;
}

// Like a namespace, a bucket needs no creation.
Task<Result<S3BucketInfo>> PoolBackend::GetBucket(const S3Request& request) {
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(const bool is_deleted, co_await client.IsDeleted(request.bucket));
  if (is_deleted) {
    co_return MakeNoSuchBucketError(request.bucket);
  }
  co_return S3BucketInfo{request.bucket};
}

Task<Status> PoolBackend::CreateBucket(const S3Request& request) {
  // It changes no part, so a retry may execute it again.
  const PoolClient client = GetClient(request).WithoutInvocation();
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await client.ReadProperties(request.bucket));
  // Clients such as rclone send it before each upload, and a late upload must be refused.
  if (properties.is_renamed()) {
    co_return MakeS3Error(S3ErrorCode::kBucketAlreadyExists,
                          "namespace {} was renamed; `deed set-properties` creates it again",
                          QuoteText(request.bucket));
  }
  if (properties.is_deleted()) {
    co_return co_await RecreateBucket(client, request.bucket, properties);
  }
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                           co_await client.ListParts(request.bucket, {.limit = 1}));
  if (properties.has_version() || !page.parts.empty()) {
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(ValidateBucketName(request.bucket));
  co_return co_await MarkBucketWritten(client, request.bucket);
}

Task<Status> PoolBackend::DeleteBucket(const S3Request& request) {
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await ListExistingBucket(request, {.limit = 1}));
  co_return page.parts.empty()
      ? Status()
      : MakeS3Error(S3ErrorCode::kBucketNotEmpty, "the bucket has objects");
}

Task<Result<S3ObjectInfo>> PoolBackend::PutObject(const S3Request& request, S3BodyStream& body,
                                                  HttpHeaders metadata,
                                                  S3WriteCondition condition) {
  const PoolClient client = GetClient(request);
  Result<StagedPart> part = co_await StageObjectBody(service_, request.exchange.GetMemoryAccount(),
                                                     body, options_.timeout);
  HttpHeaders checksums = body.GetVerifiedChecksums();
  AppendRcloneChecksum(request.exchange.GetRequest().headers, checksums);
  Result<std::string> manifest_id = std::string();
  if (part.ok() && !checksums.empty()) {
    manifest_id = co_await client.GetManifestId(part->upload);
  }
  if (!part.ok() || !manifest_id.ok()) {
    client.RecordFailedRetry();
    co_return part.ok() ? manifest_id.status() : part.status();
  }
  Attributes attributes = EncodeMetadata(metadata);
  AddChecksums(checksums, *manifest_id, attributes);
  std::vector<Mutation> mutations;
  AppendMatchCondition(request, condition, mutations);
  mutations.emplace_back(Put{.namespace_name = request.bucket,
                             .name = request.key,
                             .upload = std::move(part->upload),
                             .overwrite = !condition.requires_absence,
                             .attributes = std::move(attributes)});
  const Result<Outcome> outcome = co_await CommitObjectWrite(client, std::move(mutations));
  monitor_.metrics().RecordPublish(service_.runtime().GetTime() - request.arrival_time);
  DEED_CO_RETURN_IF_ERROR(outcome.status());
  co_return DescribeWrite(request, *outcome);
}

// Readers of columnar files request many ranges of one object. So the data of the version that the
// key had recently is read beside the resolve, which still decides the version of the response.
Task<Result<S3Object>> PoolBackend::GetObject(const S3Request& request,
                                              std::optional<ByteRange> range) {
  const auto clamp_range = [&](const Part& part) {
    return ClampByteRange(range.value_or(ByteRange{0, part.info.size}), part.info.size);
  };
  const auto open_stream = [&](const SharedPart& part) {
    return std::make_unique<ObjectStream>(service_, request.exchange.GetMemoryAccount(), part,
                                          clamp_range(*part), options_.timeout);
  };
  const SharedPart guess = range && request.exchange.GetRequest().method == "GET"
                               ? service_.GuessCurrentPart(request.bucket, request.key)
                               : nullptr;
  std::unique_ptr<ObjectStream> stream;
  if (guess != nullptr && guess->files.size() == 1) {
    stream = open_stream(guess);
    stream->ReadAhead();
  }
  const TimePoint start_time = service_.runtime().GetTime();
  const PoolClient client = GetClient(request);
  // The response to a HEAD has no error code, so it need not tell what is absent.
  const auto is_absent = [&](const Result<SharedPart>& result) {
    return result.code() == StatusCode::kNotFound && request.exchange.GetRequest().method != "HEAD";
  };
  Result<SharedPart> resolved = co_await ReadExistingBucket(
      client, request.bucket, service_.GetDeadline(options_.timeout),
      [&] { return client.Resolve(request.bucket, request.key); }, is_absent);
  const Duration resolve_latency = service_.runtime().GetTime() - start_time;
  monitor_.metrics().RecordResolve(resolve_latency);
  request.exchange.trace().AddStage("resolve.total", resolve_latency);
  DEED_CO_ASSIGN_OR_RETURN(const SharedPart part, std::move(resolved));
  if (part->files.size() != 1) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest,
                          "part {} has {} files, and an object has one; use the native API",
                          QuoteText(request.key), part->files.size());
  }
  const ByteInterval interval = clamp_range(*part);
  S3Object object{.info = GetCodec(request.bucket).DescribePart(part->info),
                  .offset = interval.begin,
                  .length = interval.end - interval.begin};
  DEED_CO_ASSIGN_OR_RETURN(
      const BucketTransfer transfer,
      co_await transfers_.FindTransfer(client, request.bucket, {&part->info, 1}));
  object.info.modified_time_ms = transfer.GetModifiedTimeMs(part->info);
  object.info.metadata = DecodeMetadata(part->attributes);
  ApplyRcloneChecksum(request.exchange.GetRequest().headers, *part, object.info.metadata);
  object.checksums = GetChecksums(*part);
  const bool is_guessed = stream != nullptr && guess->info.version == part->info.version;
  service_.runtime().Count<"gateway.speculative_reads">(is_guessed ? 1 : 0);
  object.body = is_guessed ? std::move(stream) : open_stream(part);
  co_return object;
}

Task<Result<S3ObjectInfo>> PoolBackend::CopyObject(const S3Request& request, S3CopySource source,
                                                   std::optional<HttpHeaders> metadata,
                                                   S3WriteCondition condition) {
  Clone clone{.namespace_name = source.bucket,
              .name = source.key,
              .to_name = request.key,
              .to_namespace = request.bucket,
              .overwrite = !condition.requires_absence,
              .attributes = metadata.transform(EncodeMetadata)};
  if (source.if_match) {
    clone.if_version = GetCodec(source.bucket).ParseVersion(*source.if_match);
  }
  std::vector<Mutation> mutations;
  AppendMatchCondition(request, condition, mutations);
  mutations.emplace_back(std::move(clone));
  // Only rclone sends the stored digest back. The same header of another client is its metadata.
  const PoolClient client = GetClient(request).WithKeptAttribute(
      IsRcloneRequest(request.exchange.GetRequest().headers) ? kRcloneChecksumName : "");
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitObjectWrite(client, std::move(mutations)));
  co_return DescribeWrite(request, outcome);
}

Task<Result<std::vector<DeleteFailure>>> PoolBackend::DeleteObjects(const S3Request& request,
                                                                    std::vector<std::string> keys) {
  std::vector<Mutation> mutations;
  mutations.reserve(keys.size());
  for (std::string& key : keys) {
    mutations.emplace_back(
        Remove{.namespace_name = request.bucket, .name = std::move(key), .ignore_missing = true});
  }
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await GetClient(request).Commit(std::move(mutations)));
  if (outcome.reason == Reason::kNotFound) {  // An absent key causes no refusal.
    co_return MakeNoSuchBucketError(request.bucket);
  }
  DEED_CO_RETURN_IF_ERROR(CheckCommitted(outcome));
  co_return std::vector<DeleteFailure>();
}

// A deleted namespace lists as empty, for which a sync would delete all files of its mirror.
Task<Result<PartPage>> PoolBackend::ListExistingBucket(const S3Request& request,
                                                       ListOptions options) {
  const PoolClient client = GetClient(request);
  const auto list_page = [&] {
    return ListBucketPage(client, request.bucket, options, service_.GetCollectorRetention());
  };
  const auto is_empty = [](const Result<PartPage>& page) {
    return page.ok() && page->parts.empty() && page->common_prefixes.empty();
  };
  co_return co_await ReadExistingBucket(
      client, request.bucket, service_.GetDeadline(options_.timeout), list_page, is_empty);
}

Task<Result<S3ListPage>> PoolBackend::ListObjects(const S3Request& request, S3ListQuery query) {
  if (query.max_entry_count == 0) {
    DEED_CO_RETURN_IF_ERROR((co_await GetBucket(request)).status());
    co_return S3ListPage();
  }
  ListOptions options{std::move(query.prefix), std::move(query.start_after), query.max_entry_count,
                      std::move(query.delimiter)};
  options.revision = std::move(query.revision);
  DEED_CO_ASSIGN_OR_RETURN(PartPage parts,
                           co_await ListExistingBucket(request, std::move(options)));
  DEED_CO_ASSIGN_OR_RETURN(
      const BucketTransfer transfer,
      co_await transfers_.FindTransfer(GetClient(request), request.bucket, parts.parts));
  S3ListPage page{.common_prefixes = std::move(parts.common_prefixes),
                  .revision = std::move(parts.revision)};
  const EtagCodec codec = GetCodec(request.bucket);
  for (const PartInfo& part : parts.parts) {
    page.objects.push_back({part.name, codec.DescribePart(part)});
    page.objects.back().info.modified_time_ms = transfer.GetModifiedTimeMs(part);
  }
  if (parts.is_truncated) {
    page.next_start_after =
        std::max(page.objects.empty() ? "" : page.objects.back().key,
                 page.common_prefixes.empty() ? "" : page.common_prefixes.back());
  }
  co_return page;
}

void PoolBackend::AppendMatchCondition(const S3Request& request, const S3WriteCondition& condition,
                                       std::vector<Mutation>& mutations) const {
  if (condition.if_match) {
    mutations.emplace_back(Require{request.bucket, request.key,
                                   GetCodec(request.bucket).ParseVersion(*condition.if_match)});
  }
}

const BoundName* PoolBackend::FindBoundObject(const S3Request& request, const Outcome& outcome) {
  const auto bound = std::ranges::find_if(outcome.parts, [&](const BoundName& part) {
    return part.namespace_name == request.bucket && part.name == request.key;
  });
  return bound == outcome.parts.end() ? nullptr : &*bound;
}

Result<S3ObjectInfo> PoolBackend::DescribeWrite(const S3Request& request,
                                                const Outcome& outcome) const {
  DEED_RETURN_IF_ERROR(CheckCommitted(outcome));
  const BoundName* bound = FindBoundObject(request, outcome);
  if (bound == nullptr) {
    return MakeError(StatusCode::kUnavailable, "operation {} has committed, but not bound key {}",
                     outcome.operation_id.ToString(), QuoteText(request.key));
  }
  return S3ObjectInfo{.etag = GetCodec(request.bucket).FormatEtag(bound->version),
                      .modified_time_ms = request.exchange.GetLoop().GetWallTimeMs()};
}

}  // namespace deed
