#include "emulator/model_backend.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <utility>

#include "base/errors.h"
#include "emulator/multipart_upload.h"
#include "runtime/combinators.h"
#include "s3_server/s3_error.h"
#include "store/directory_bucket.h"

namespace deed {
namespace {

// Bounds how long a connection whose reply was dropped stays open.
constexpr Duration kMaxDroppedReplyWait = 60min;

class CordStream final : public S3BodyStream {
 public:
  // A truncated stream fails after half of `bytes`.
  CordStream(const Cord& bytes, bool is_truncated)
      : bytes_(is_truncated ? bytes.Subcord(0, bytes.size() / 2) : bytes),
        is_truncated_(is_truncated) {}

  Task<Result<Cord>> ReadPiece() override {
    if (bytes_.empty() && is_truncated_) {
      co_return MakeS3Error(S3ErrorCode::kResetConnection, "injected truncation");
    }
    co_return std::exchange(bytes_, Cord());
  }

 private:
  Cord bytes_;
  bool is_truncated_;
};

// Ends the body of a PutObject without the errors that `defects` ignore.
class LenientBodyStream final : public S3BodyStream {
 public:
  LenientBodyStream(S3BodyStream& body, const S3Request& request, const StoreDefects& defects)
      : body_(body), request_(request), defects_(defects) {}

  Task<Result<Cord>> ReadPiece() override {
    Result<Cord> piece = co_await body_.ReadPiece();
    if (piece.ok()) {
      hasher_.Update(*piece);
      is_empty_ = is_empty_ && piece->empty();
      co_return piece;
    }
    const bool is_mismatch = DescribeS3Error(piece.status()).error == S3ErrorCode::kBadDigest;
    if (!is_mismatch && !(defects_.accepts_missing_body && is_empty_)) {
      co_return piece;
    }
    // `body_` reports only the first mismatch.
    const bool is_md5_valid = MatchesContentMd5();
    const bool is_accepted = (is_md5_valid || defects_.ignores_content_md5) &&
                             (!is_md5_valid || defects_.ignores_amz_checksums);
    co_return is_accepted ? Result<Cord>(Cord()) : piece;
  }

 private:
  bool MatchesContentMd5() {
    const auto header = FindHeader(request_.exchange.GetRequest().headers, "Content-MD5");
    std::string digest;
    return !header || (absl::Base64Unescape(ToAbslView(*header), &digest) &&
                       EncodeHex(digest) == hasher_.Finish());
  }

  S3BodyStream& body_;
  const S3Request& request_;
  const StoreDefects& defects_;
  EtagHasher hasher_;
  bool is_empty_ = true;
};

std::string EncodeMetadata(const HttpHeaders& metadata) {
  return absl::StrJoin(metadata, "\n", absl::PairFormatter(":"));
}

S3ObjectInfo DescribeObject(const StoredObject& object) {
  S3ObjectInfo info{
      .size = object.size, .etag = object.etag, .modified_time_ms = object.modified_time_ms};
  for (const absl::string_view line : absl::StrSplit(object.metadata, '\n', absl::SkipEmpty())) {
    info.metadata.push_back(absl::StrSplit(line, absl::MaxSplits(':', 1)));
  }
  return info;
}

std::string GenerateHexId(const S3Request& request) {
  return EncodeHex(ViewBytes(request.exchange.GetLoop().GenerateBytes<16>()));
}

// Hashes each piece as it arrives, while it is still in the cache.
Task<Result<StoredObject>> ReceiveObject(const S3Request& request, S3BodyStream& body,
                                         bool has_random_etag) {
  StoredObject object;
  std::optional<EtagHasher> hasher;
  if (!has_random_etag) {
    hasher.emplace();
  }
  for (bool has_ended = false; !has_ended;) {
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await body.ReadPiece());
    has_ended = piece.empty();
    if (hasher) {
      hasher->Update(piece);
    }
    object.body.Append(std::move(piece));
  }
  object.size = object.body.size();
  object.etag = hasher ? hasher->Finish() : GenerateHexId(request);
  co_return object;
}

Status ConvertOutcome(StoreOutcome outcome) {
  switch (outcome) {
    case StoreOutcome::kOk:
    case StoreOutcome::kTruncatedBody:
      return {};
    case StoreOutcome::kNoSuchKey:
      return MakeS3Error(S3ErrorCode::kNoSuchKey, "the key does not exist");
    case StoreOutcome::kConflict:
      return MakeS3Error(S3ErrorCode::kConditionalRequestConflict, "a concurrent write conflicts");
    case StoreOutcome::kPreconditionFailed:
      return MakeS3Error(S3ErrorCode::kPreconditionFailed,
                         "If-None-Match or If-Match does not hold");
    case StoreOutcome::kBodyTooLarge:
      return MakeS3Error(S3ErrorCode::kEntityTooLarge, "the body exceeds the size limit");
    case StoreOutcome::kInternalError:
      return MakeS3Error(S3ErrorCode::kInternalError,
                         "the request failed and may have been applied");
    case StoreOutcome::kServiceUnavailable:
      return MakeS3Error(S3ErrorCode::kServiceUnavailable, "the service is unavailable");
    case StoreOutcome::kSlowDown:
      return MakeS3Error(S3ErrorCode::kSlowDown, "the request rate is too high");
    case StoreOutcome::kConnectionReset:
    case StoreOutcome::kNoReply:
      return MakeS3Error(S3ErrorCode::kResetConnection, "injected fault");
  }
  std::unreachable();
}

// Runs `work`, which may wait for the disk, off the thread of `request`.
template <typename Work>
auto RunBlockingWork(const S3Request& request, Work work) {
  return RunOnWorker(request.exchange.GetLoop(), std::move(work));
}

}  // namespace

ModelBackend::ModelBackend(StoreModel& model, BucketRegistry& buckets,
                           EmulatorCredentials credentials)
    : model_(model), buckets_(buckets), credentials_(std::move(credentials)) {}

ModelBackend::~ModelBackend() {
  late_write_loop_.RunBlocking([this]() -> Task<> {
    late_writes_.CancelAll();
    co_return;
  });
}

std::optional<std::string> ModelBackend::FindSecretKey(std::string_view access_key_id) {
  const std::string& id = credentials_.access_key_id;
  if (access_key_id == id || (access_key_id.starts_with(id) && access_key_id[id.size()] == '.')) {
    return credentials_.secret_access_key;
  }
  return std::nullopt;
}

Task<Result<std::vector<S3BucketInfo>>> ModelBackend::ListBuckets(const S3Request& /*request*/) {
  std::vector<S3BucketInfo> buckets;
  for (std::string& name : buckets_.ListBuckets()) {
    buckets.push_back({std::move(name), model_.options().defects.is_versioned});
  }
  co_return buckets;
}

Task<Result<S3BucketInfo>> ModelBackend::GetBucket(const S3Request& request) {
  DEED_CO_RETURN_IF_ERROR(buckets_.FindBucket(request.bucket).status());
  co_return S3BucketInfo{request.bucket, model_.options().defects.is_versioned};
}

Task<Status> ModelBackend::CreateBucket(const S3Request& request) {
  return RunBlockingWork(request,
                         [this, name = request.bucket] { return buckets_.CreateBucket(name); });
}

Task<Status> ModelBackend::DeleteBucket(const S3Request& request) {
  return RunBlockingWork(request,
                         [this, name = request.bucket] { return buckets_.DeleteBucket(name); });
}

Task<Result<S3ObjectInfo>> ModelBackend::PutObject(const S3Request& request, S3BodyStream& body,
                                                   HttpHeaders metadata,
                                                   S3WriteCondition condition) {
  const bool has_random_etag =
      model_.options().has_random_etags || IsDirectoryBucket(request.bucket);
  std::optional<LenientBodyStream> lenient_body;
  if (const StoreDefects& defects = model_.options().defects;
      defects.ignores_amz_checksums || defects.ignores_content_md5) {
    lenient_body.emplace(body, request, defects);
  }
  DEED_CO_ASSIGN_OR_RETURN(
      StoredObject object,
      co_await ReceiveObject(request, lenient_body ? *lenient_body : body, has_random_etag));
  object.metadata = EncodeMetadata(metadata);
  co_return co_await ExecutePut(request, std::move(object), std::move(condition), PutKind::kUpload);
}

Task<Result<S3Object>> ModelBackend::GetObject(const S3Request& request,
                                               std::optional<ByteRange> range) {
  const bool is_head = request.exchange.GetRequest().method == "HEAD";
  StoreRequest get{.method = is_head ? StoreMethod::kHead : StoreMethod::kGet,
                   .keys = {request.key},
                   .range = range};
  DEED_CO_ASSIGN_OR_RETURN(const StoreReply reply, co_await Execute(request, std::move(get)));
  const Cord& body = reply.object.body;
  if (range && range->length > 0 && body.empty() && model_.options().defects.omits_size_in_416) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRange, "the range is not satisfiable");
  }
  co_return S3Object{
      DescribeObject(reply.object), reply.body_offset, body.size(),
      std::make_unique<CordStream>(body, reply.outcome == StoreOutcome::kTruncatedBody)};
}

Task<Result<S3ObjectInfo>> ModelBackend::CopyObject(const S3Request& request, S3CopySource source,
                                                    std::optional<HttpHeaders> metadata,
                                                    S3WriteCondition condition) {
  DEED_CO_ASSIGN_OR_RETURN(const auto table, buckets_.FindBucket(source.bucket));
  DEED_CO_ASSIGN_OR_RETURN(
      StoredObject object,
      co_await RunBlockingWork(request, [table, key = source.key] { return table->Get(key); }));
  if (source.if_match.value_or(object.etag) != object.etag) {
    co_return MakeS3Error(S3ErrorCode::kPreconditionFailed,
                          "x-amz-copy-source-if-match does not hold");
  }
  if (metadata) {
    object.metadata = EncodeMetadata(*metadata);
  }
  co_return co_await ExecutePut(request, std::move(object), std::move(condition), PutKind::kCopy);
}

Task<Result<std::vector<DeleteFailure>>> ModelBackend::DeleteObjects(
    const S3Request& request, std::vector<std::string> keys) {
  StoreRequest deletion{.method = StoreMethod::kDelete, .keys = std::move(keys)};
  DEED_CO_ASSIGN_OR_RETURN(const StoreReply reply, co_await Execute(request, std::move(deletion)));
  co_return ListDeleteFailures(reply,
                               MakeS3Error(S3ErrorCode::kInternalError, "the key was not deleted"),
                               ConvertOutcome(StoreOutcome::kSlowDown));
}

Task<Result<S3ListPage>> ModelBackend::ListObjects(const S3Request& request, S3ListQuery query) {
  StoreRequest list{
      .method = StoreMethod::kList,
      .keys = {query.prefix},
      .list_query = {query.prefix, query.delimiter, query.start_after, query.max_entry_count}};
  DEED_CO_ASSIGN_OR_RETURN(StoreReply reply, co_await Execute(request, std::move(list)));
  S3ListPage page{.next_start_after = std::move(reply.page.next_start_after)};
  for (ListEntry& entry : reply.page.entries) {
    if (entry.object) {
      page.objects.push_back({std::move(entry.key), DescribeObject(*entry.object)});
    } else {
      page.common_prefixes.push_back(std::move(entry.key));
    }
  }
  co_return page;
}

Task<Result<std::string>> ModelBackend::CreateUpload(const S3Request& request,
                                                     HttpHeaders metadata) {
  DEED_CO_RETURN_IF_ERROR((co_await ExecutePut(request, {}, {}, PutKind::kStaging)).status());
  const std::string upload_id = GenerateHexId(request);
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  DEED_CO_RETURN_IF_ERROR(co_await RunBlockingWork(
      request, [upload, metadata] { return upload.Create(EncodeMetadata(metadata)); }));
  co_return upload_id;
}

Task<Result<S3ObjectInfo>> ModelBackend::UploadPart(const S3Request& request, std::string upload_id,
                                                    uint64_t part_number, S3BodyStream& body) {
  DEED_CO_ASSIGN_OR_RETURN(
      StoredObject part, co_await ReceiveObject(request, body, model_.options().has_random_etags));
  DEED_CO_ASSIGN_OR_RETURN(const auto info,
                           co_await ExecutePut(request, part, {}, PutKind::kStaging));
  part.modified_time_ms = info.modified_time_ms;
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  DEED_CO_RETURN_IF_ERROR(co_await RunBlockingWork(
      request, [upload, part_number, part] { return upload.PutPart(part_number, part); }));
  co_return info;
}

Task<Result<std::unique_ptr<S3BodyStream>>> ModelBackend::OpenPart(const S3Request& request,
                                                                   std::string upload_id,
                                                                   S3PartReference part) {
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  DEED_CO_ASSIGN_OR_RETURN(
      const StoredObject stored_part,
      co_await RunBlockingWork(request, [upload, part] { return upload.GetPart(part); }));
  co_return std::unique_ptr<S3BodyStream>(new CordStream(stored_part.body, /*is_truncated=*/false));
}

Task<Result<std::vector<S3Part>>> ModelBackend::ListParts(const S3Request& request,
                                                          std::string upload_id) {
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  return RunBlockingWork(request, [upload] { return upload.ListParts(); });
}

Task<Result<S3ObjectInfo>> ModelBackend::CompleteUpload(const S3Request& request,
                                                        std::string upload_id,
                                                        std::vector<S3PartReference> references,
                                                        S3WriteCondition condition) {
  const Result<std::vector<S3Part>> uploaded_parts = co_await ListParts(request, upload_id);
  if (!uploaded_parts.ok()) {
    // A client that lost the reply repeats the completion, which succeeds again on S3.
    const Result<S3Object> current = co_await GetObject(request, ByteRange{.length = 1});
    if (current.ok() && current->info.etag == ComputeMultipartEtag(references)) {
      co_return current->info;
    }
    co_return uploaded_parts.status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto parts, SelectParts(references, *uploaded_parts));
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  DEED_CO_ASSIGN_OR_RETURN(StoredObject object, co_await RunBlockingWork(request, [upload, parts] {
                             return upload.Assemble(parts);
                           }));
  DEED_CO_ASSIGN_OR_RETURN(const S3ObjectInfo info, co_await ExecutePut(request, std::move(object),
                                                                        condition, PutKind::kCopy));
  // The object is written, so the result stands even if another request has removed the upload.
  std::ignore = co_await AbortUpload(request, upload_id);
  co_return info;
}

Task<Status> ModelBackend::AbortUpload(const S3Request& request, std::string upload_id) {
  const MultipartUpload upload(buckets_.uploads(), request, upload_id);
  return RunBlockingWork(request, [upload] { return upload.Remove(); });
}

Task<Result<KeyPermits>> ModelBackend::FetchPermits(EventLoop& /*loop*/,
                                                    const StoreRequest& /*request*/) {
  co_return KeyPermits();
}

Task<Result<StoreReply>> ModelBackend::Execute(const S3Request& request,
                                               StoreRequest store_request) {
  EventLoop& loop = request.exchange.GetLoop();
  const size_t client_offset = credentials_.access_key_id.size() + 1;
  DEED_CO_ASSIGN_OR_RETURN(store_request.table, buckets_.FindBucket(request.bucket));
  store_request.client =
      request.access_key_id.substr(std::min(client_offset, request.access_key_id.size()));
  store_request.arrival_time = request.arrival_time;
  store_request.bucket = request.bucket;
  if (model_.IsLimited(store_request)) {
    DEED_CO_ASSIGN_OR_RETURN(store_request.permits, co_await FetchPermits(loop, store_request));
  }
  StoreReply reply = co_await model_.Execute(loop, store_request);
  if (reply.late_apply_time) {
    late_write_loop_.Post([this, write = std::move(store_request), time = *reply.late_apply_time] {
      late_writes_.Spawn(model_.ApplyLate(late_write_loop_, write, time));
    });
  } else if (reply.outcome == StoreOutcome::kNoReply) {
    store_request = {};
    co_await request.exchange.WaitForDisconnect(loop.GetTime() + kMaxDroppedReplyWait);
  }
  DEED_CO_RETURN_IF_ERROR(ConvertOutcome(reply.outcome));
  co_return reply;
}

Task<Result<S3ObjectInfo>> ModelBackend::ExecutePut(const S3Request& request, StoredObject object,
                                                    S3WriteCondition condition, PutKind kind) {
  const S3ObjectInfo info{.size = object.size,
                          .etag = object.etag,
                          .modified_time_ms = request.exchange.GetLoop().GetWallTimeMs()};
  StoreRequest put{.method = StoreMethod::kPut,
                   .keys = {request.key},
                   .object = std::move(object),
                   .condition = {condition.requires_absence, std::move(condition.if_match)},
                   .put_kind = kind};
  DEED_CO_RETURN_IF_ERROR((co_await Execute(request, std::move(put))).status());
  co_return info;
}

}  // namespace deed
