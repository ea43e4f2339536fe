#include "store/s3_store.h"

#include <absl/strings/str_cat.h>
#include <absl/time/time.h>

#include "base/errors.h"
#include "base/names.h"
#include "net/http_client.h"
#include "net/url.h"
#include "store/directory_bucket.h"
#include "store/refreshing_credentials.h"
#include "store/request_signer.h"
#include "store/s3_errors.h"
#include "store/s3_messages.h"
#include "store/session_credentials.h"
#include "store/sigv4.h"

namespace deed {
namespace {

constexpr size_t kControlConnectionCount = 128;
constexpr size_t kBulkConnectionCount = 384;
// In an outage, a busy log has 64 segments and 128 checks in flight, and their retries need more.
constexpr size_t kLogConnectionCount = 256;
// The checksum of a smaller body takes less time than two wake-ups of threads.
constexpr size_t kMinOffloadedChecksumBytes = size_t{2} << 20;
constexpr size_t kMinOffloadedMd5Bytes = size_t{64} << 10;
constexpr const char* kReadNonceDirective = "deed-read=";

struct S3Request {
  S3Operation operation;
  // The key, or what identifies a bucket operation in error messages. Relative to the pool.
  std::string subject;
  HttpRequestHead head;
  Cord body;
  std::string payload_hash{kEmptyPayloadHash};
  // Bucket operations serve the collector, and must not delay the logs.
  TrafficClass traffic_class = TrafficClass::kBulk;
  std::shared_ptr<TransferProgress> progress = nullptr;
};

std::optional<uint64_t> ParseDateHeader(std::string_view date) {
  absl::Time time;
  // ParseTime also accepts "infinite-future", which has no timestamp.
  if (!date.ends_with("GMT") ||
      !absl::ParseTime("%a, %d %b %E4Y %H:%M:%S GMT", ToAbslView(date), &time, nullptr) ||
      time <= absl::UnixEpoch()) {
    return std::nullopt;
  }
  return absl::ToUnixMillis(time);
}

// Reads of file data skip the parsing.
uint64_t GetModifiedTimeMs(const GetRequest& request, const HttpResponse& response) {
  return request.range && !request.range->offset
             ? FindHeader(response.headers, "Last-Modified").and_then(ParseDateHeader).value_or(0)
             : 0;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(EventLoop& runtime, StoreConfig config, std::unique_ptr<CredentialsProvider> provider,
          std::unique_ptr<HttpClient> control_client, std::unique_ptr<HttpClient> bulk_client)
      : runtime_(runtime),
        config_(std::move(config)),
        provider_(std::move(provider)),
        control_client_(std::move(control_client)),
        bulk_client_(std::move(bulk_client)) {}

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override {
    // A store may ignore an empty If-Match, which would make the write unconditional.
    if (request.if_match && request.if_match->value.empty()) {
      co_return RecordError(S3Operation::kPutObject, request.key,
                            {StatusCode::kInvalidArgument, "the if_match token is empty"});
    }
    runtime_.Count<"store.put_requests">();
    if (!request.body_crc32c) {
      const auto compute = [body = request.body] { return ComputeCrc32c(body); };
      request.body_crc32c = co_await (request.body.size() >= kMinOffloadedChecksumBytes
                                          ? runtime_.RunOn(WorkerKind::kTransfer, compute)
                                          : runtime_.RunIoStep(compute));
    }
    std::optional<std::string> content_md5;
    if (RequiresMd5() && request.body.size() >= kMinOffloadedMd5Bytes) {
      content_md5 = co_await runtime_.RunOn(
          WorkerKind::kTransfer, [body = request.body] { return ComputeContentMd5(body); });
    } else if (RequiresMd5()) {
      content_md5 = ComputeContentMd5(request.body);
    }
    const auto parse = [this, store_time_ms = request.store_time_ms](const HttpResponse& response) {
      Result<VersionToken> token = ParsePutResponse(response);
      if (token.ok() && store_time_ms != nullptr) {
        *store_time_ms = GetStoreTimeMs(response);
      }
      return token;
    };
    co_return co_await Execute(BuildPut(std::move(request), std::move(content_md5)), deadline,
                               parse);
  }

  Task<Result<bool>> RejectsWrongChecksum(BodyChecksum checksum, std::string key,
                                          TimePoint deadline) override {
    runtime_.Count<"store.put_requests">();
    const Cord other_body("original body");
    PutRequest request{.key = std::move(key), .body = Cord("damaged body")};
    const bool is_crc32c = checksum == BodyChecksum::kCrc32c;
    request.body_crc32c = ComputeCrc32c(is_crc32c ? other_body : request.body);
    const Result<bool> is_rejected = co_await Execute(
        BuildPut(std::move(request), is_crc32c ? std::nullopt : ComputeContentMd5(other_body)),
        deadline, ParseWrongChecksumResponse);
    if (is_crc32c && is_rejected.ok()) {
      // Only some of the servers behind the endpoint may verify it.
      verifies_crc32c_ = verifies_crc32c_.value_or(true) && *is_rejected;
    }
    co_return is_rejected;
  }

  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override {
    Result<GetReply> reply = co_await SendGet(request, deadline);
    const auto* error = reply.status().GetDetail<StoreError>();
    if (error == nullptr || error->http_status != 416 || !request.range) {
      co_return reply;
    }
    // The 416 of Ceph RGW does not state the size of the object.
    const ByteRange range = *std::exchange(request.range, ByteRange{.length = 1});
    request.progress = nullptr;
    DEED_CO_ASSIGN_OR_RETURN(const GetReply suffix, co_await SendGet(request, deadline));
    reply = CreateEmptyRangeReply(range, suffix.object_size);
    co_return reply.ok() ? reply
                         : RecordError(S3Operation::kGetObject, request.key, reply.status());
  }

  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override {
    runtime_.Count<"store.list_requests">();
    const std::string query = BuildListQuery(config_.key_prefix, request);
    S3Request list{.operation = S3Operation::kListObjects,
                   .subject = request.prefix,
                   .head = {.method = "GET", .target = BuildBucketTarget(query)},
                   .progress = request.progress};
    co_return co_await Execute(std::move(list), deadline, [&](const HttpResponse& response) {
      return ParseListResponse(config_.key_prefix, request, response);
    });
  }

  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override {
    DEED_CHECK(!keys.empty() && keys.size() <= kMaxKeysPerDelete);
    runtime_.Count<"store.delete_requests">();
    const std::string body = BuildDeleteBody(config_.key_prefix, keys);
    S3Request deletion{.operation = S3Operation::kDeleteObjects,
                       .subject = keys.front(),
                       .head = {"POST", BuildBucketTarget("delete="), BuildDeleteHeaders(body)},
                       .body = Cord(body),
                       .payload_hash = EncodeHex(ViewBytes(ComputeSha256(body)))};
    auto failures =
        co_await Execute(std::move(deletion), deadline, [&](const HttpResponse& response) {
          return ParseDeleteResponse(config_.key_prefix, keys, response);
        });
    if (failures.ok()) {
      for (DeleteFailure& failure : *failures) {
        failure.error = RecordError(S3Operation::kDeleteObjects, failure.key, failure.error);
      }
    }
    co_return failures;
  }

  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    runtime_.Count<"store.get_requests">();
    S3Request get{.operation = S3Operation::kGetBucketVersioning,
                  .head = {.method = "GET", .target = BuildBucketTarget("versioning=")}};
    co_return co_await Execute(std::move(get), deadline, ParseVersioningResponse);
  }

  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) override {
    runtime_.Count<"store.get_requests">();
    S3Request get{.operation = S3Operation::kGetBucketLifecycle,
                  .head = {.method = "GET", .target = BuildBucketTarget("lifecycle=")}};
    auto rules = co_await Execute(std::move(get), deadline, [&](const HttpResponse& response) {
      return ParseLifecycleResponse(config_.key_prefix, response);
    });
    if ((rules.code() == StatusCode::kPermissionDenied || IsTransient(rules.code())) &&
        config_.accepts_unreadable_lifecycle) {
      // As for a store that cannot report its rules, which stops no writer.
      co_return Status(StatusCode::kMisconfigured, rules.status().message());
    }
    co_return rules;
  }

 private:
  // Ceph RGW and SeaweedFS ignore the CRC32C, which is far cheaper. Directory buckets have no MD5.
  bool RequiresMd5() const {
    return !config_.is_directory_bucket && !verifies_crc32c_.value_or(false);
  }

  // A checksum protects the body. A signed payload would need a second SHA-256 pass over each byte.
  S3Request BuildPut(PutRequest request, std::optional<std::string> content_md5) const {
    S3Request put{.operation = S3Operation::kPutObject,
                  .subject = request.key,
                  .head = {"PUT", BuildObjectTarget(request.key),
                           BuildPutHeaders(request, std::move(content_md5))},
                  .body = std::move(request.body),
                  .payload_hash = std::string(kUnsignedPayload),
                  .traffic_class = request.traffic_class,
                  .progress = request.progress};
    if (!config_.server_side_encryption.empty()) {
      put.head.headers.emplace_back("x-amz-server-side-encryption", config_.server_side_encryption);
    }
    if (!config_.kms_key_id.empty()) {
      put.head.headers.emplace_back("x-amz-server-side-encryption-aws-kms-key-id",
                                    config_.kms_key_id);
    }
    return put;
  }

  // Returns a Cache-Control value that no other read has (S28).
  std::string CreateReadNonce() {
    return absl::StrCat("no-store, ", kReadNonceDirective,
                        EncodeHex(ViewBytes(runtime_.GenerateBytes<8>())));
  }

  // S3 copies the requested `cache_control` into a reply with an object. A store need not, so only
  // the nonce of another read proves that a cache has answered.
  Status CheckReadNonce(std::string_view cache_control, const HttpResponse& response) {
    const std::string_view echo = FindHeader(response.headers, "Cache-Control").value_or("");
    if (cache_control.empty() || !echo.contains(kReadNonceDirective) ||
        echo.contains(cache_control.substr(cache_control.find(kReadNonceDirective)))) {
      return {};
    }
    runtime_.Count<"store.cached_replies">();
    return {StatusCode::kUnavailable,
            "the reply belongs to an earlier read; a proxy caches replies"};
  }

  // `request` must outlive the Task.
  Task<Result<GetReply>> SendGet(const GetRequest& request, TimePoint deadline) {
    runtime_.Count<"store.get_requests">();
    S3Request get{.operation = S3Operation::kGetObject,
                  .subject = request.key,
                  .head = {.method = "GET", .target = BuildObjectTarget(request.key)},
                  .traffic_class = request.traffic_class,
                  .progress = request.progress};
    // Bulk objects never change. The probe's reads must reach a cache, so that it is refused (S28).
    std::string cache_control;
    if (request.traffic_class != TrafficClass::kBulk && !request.key.starts_with("probe/")) {
      cache_control = CreateReadNonce();
      get.head.target += "?response-cache-control=" + PercentEncode(cache_control);
    }
    if (request.range) {
      DEED_CHECK(request.range->length > 0);
      get.head.headers.emplace_back("range", FormatRangeHeader(*request.range));
    }
    return Execute(std::move(get), deadline,
                   [this, &request, cache_control](HttpResponse response) -> Result<GetReply> {
                     DEED_RETURN_IF_ERROR(CheckReadNonce(cache_control, response));
                     const std::optional<uint64_t> store_time_ms = GetStoreTimeMs(response);
                     const uint64_t modified_time_ms = GetModifiedTimeMs(request, response);
                     HttpHeaders headers =
                         request.returns_headers ? response.headers : HttpHeaders();
                     Result<GetReply> reply = ParseGetResponse(request.range, std::move(response));
                     if (reply.ok()) {
                       reply->store_time_ms = store_time_ms;
                       reply->headers = std::move(headers);
                       reply->modified_time_ms = modified_time_ms;
                     } else if (reply.code() == StatusCode::kMissingObject) {
                       return AddStoreTime(reply.status(), store_time_ms);
                     }
                     return reply;
                   });
  }

  std::unique_ptr<CredentialsProvider> CreateSessions() {
    return CreateSessionProvider(runtime_, [this](TimePoint deadline) {
      runtime_.Count<"store.zonal_sessions">();
      S3Request create{.operation = S3Operation::kCreateSession,
                       .head = {.method = "GET", .target = BuildBucketTarget("session=")},
                       .traffic_class = TrafficClass::kControl};
      return Execute(std::move(create), deadline, ParseSessionResponse);
    });
  }

  bool UsesSession(S3Operation operation) const {
    return config_.is_directory_bucket && operation != S3Operation::kCreateSession;
  }

  // The other counters include these requests too. A deletion is free.
  void CountZonalRequest(const S3Request& request) {
    if (request.operation == S3Operation::kPutObject ||
        request.operation == S3Operation::kListObjects) {
      runtime_.Count<"store.zonal_puts">();
      runtime_.Count<"store.zonal_bytes_sent">(request.body.size());
    } else if (request.operation != S3Operation::kDeleteObjects) {
      runtime_.Count<"store.zonal_gets">();
    }
  }

  std::string BuildObjectTarget(const std::string& key) const {
    return pool_target_ + PercentEncodePath(key);
  }

  std::string BuildBucketTarget(std::string_view query) const {
    return fmt::format("/{}?{}", config_.is_path_style ? config_.bucket : "", query);
  }

  // Sends `request` once and returns the result of `parse_response`.
  template <typename ParseResponse,
            typename Reply = std::invoke_result_t<ParseResponse, HttpResponse>>
  Task<Reply> Execute(S3Request request, TimePoint deadline, ParseResponse parse_response) {
    Result<HttpResponse> response = co_await Send(request, deadline);
    Reply reply = response.ok() ? parse_response(*std::move(response)) : response.status();
    if (!reply.ok()) {
      co_return RecordError(request.operation, request.subject, reply.status());
    }
    co_return reply;
  }

  // Consumes the head and the body of `request`.
  Task<Result<HttpResponse>> Send(S3Request& request, TimePoint deadline) {
    CredentialsProvider& provider = UsesSession(request.operation) ? *sessions_ : *provider_;
    DEED_CO_ASSIGN_OR_RETURN(const Credentials credentials,
                             co_await provider.GetCredentials(deadline));
    if (config_.is_directory_bucket) {
      CountZonalRequest(request);
    }
    HttpClient& client = GetClient(request.traffic_class);
    Sign(credentials, client.GetHost(), request);
    runtime_.Count<"store.bytes_sent">(request.body.size());
    const TimePoint start_time = runtime_.GetTime();
    Result<HttpResponse> response = co_await client.Send(
        std::move(request.head), std::move(request.body), deadline, request.progress);
    RecordLatency(request, runtime_.GetTime() - start_time);
    if (!response.ok()) {
      co_return DescribeTransportError(response.status(), request, deadline);
    }
    runtime_.Count<"store.bytes_received">(response->body.size());
    runtime_.Count<"store.zonal_bytes_received">(config_.is_directory_bucket ? response->body.size()
                                                                             : 0);
    if (response->status == 400 || response->status == 403) {
      const S3Error error = ParseS3Error(*response);
      if (error.code == "RequestTimeTooSkewed") {
        CorrectClockSkew(*response);
      } else if (IndicatesExpiredCredentials(error) &&
                 co_await provider.RenewCredentials(credentials, deadline)) {
        const Status status = ConvertS3Error(request.operation, error);
        co_return Status(StatusCode::kUnavailable, status.message())
            .WithDetail(*status.GetDetail<StoreError>());
      }
    }
    co_return response;
  }

  HttpClient& GetClient(TrafficClass traffic_class) {
    if (traffic_class == TrafficClass::kLog) {
      return *log_client_;
    }
    return traffic_class == TrafficClass::kControl ? *control_client_ : *bulk_client_;
  }

  void RecordLatency(const S3Request& request, Duration latency) {
    if (request.traffic_class == TrafficClass::kBulk) {
      runtime_.RecordStage<"store.bulk_request">(latency);
    } else if (request.traffic_class == TrafficClass::kControl) {
      runtime_.RecordStage<"store.control_request">(latency);
    } else if (request.operation == S3Operation::kPutObject) {
      runtime_.RecordStage<"store.log_put">(latency);
    } else {
      runtime_.RecordStage<"store.log_get">(latency);
    }
  }

  Status DescribeTransportError(const Status& error, const S3Request& request, TimePoint deadline) {
    if (error.code() != StatusCode::kUnavailable) {
      return error;
    }
    const bool is_timeout =
        runtime_.GetTime() >=
        std::min(deadline, request.progress ? request.progress->GetTimeoutTime() : kNoDeadline);
    return error.WithMessage(error.message() + "; check that the endpoint is correct and reachable")
        .WithDetail(StoreError{.kind = is_timeout ? StoreErrorKind::kTimeout
                                                  : StoreErrorKind::kConnectionFailed});
  }

  // Signs all headers of `head`, so that no intermediary can drop or change a precondition.
  void Sign(const Credentials& credentials, const std::string& host, S3Request& request) {
    if (!credentials.session_token.empty()) {
      request.head.headers.emplace_back(
          UsesSession(request.operation) ? kSessionTokenHeader : "x-amz-security-token",
          credentials.session_token);
    }
    signer_.SignRequest(credentials, runtime_.GetWallTimeMs() + clock_offset_ms_, host,
                        request.payload_hash, request.head);
  }

  std::optional<uint64_t> GetStoreTimeMs(const HttpResponse& response) {
    if (const std::string_view date = FindHeader(response.headers, "Date").value_or("");
        date != last_date_) {
      last_date_ = date;
      last_date_ms_ = ParseDateHeader(date);
    }
    return last_date_ms_;
  }

  // Adopts the store's time for later signatures, so that a node needs no synchronized clock.
  void CorrectClockSkew(const HttpResponse& response) {
    if (const std::optional<uint64_t> store_time_ms = GetStoreTimeMs(response)) {
      runtime_.Count<"store.clock_corrections">();
      clock_offset_ms_ = static_cast<int64_t>(*store_time_ms - runtime_.GetWallTimeMs());
    }
  }

  // Counts `error` unless it is an expected answer, and returns it with the request's identity.
  Status RecordError(S3Operation operation, const std::string& key, const Status& error) {
    if (error.code() != StatusCode::kMissingObject &&
        error.code() != StatusCode::kPreconditionFailed) {
      runtime_.Count<"store.errors">();
    }
    if (error.code() == StatusCode::kOverloaded) {
      runtime_.Count<"store.throttled_requests">();
    }
    return error.WithMessage(absl::StrCat(ToAbslView(GetOperationName(operation)), " ",
                                          QuoteText(key), pool_description_, error.message()));
  }

  EventLoop& runtime_;
  const StoreConfig config_;
  const std::string pool_target_ =
      fmt::format("/{}{}", config_.is_path_style ? config_.bucket + "/" : "",
                  PercentEncodePath(config_.key_prefix));
  const std::string pool_description_ =
      fmt::format(" in {} at {}: ", config_.GetPoolUrl(), config_.endpoint);
  const std::unique_ptr<CredentialsProvider> provider_;
  const std::unique_ptr<HttpClient> control_client_;
  const std::unique_ptr<HttpClient> bulk_client_;
  const std::unique_ptr<HttpClient> log_client_ =
      control_client_->CreateSibling(kLogConnectionCount, HttpClient::OverdueGetPolicy::kFail);
  RequestSigner signer_{config_.region,
                        std::string(config_.is_directory_bucket ? kDirectoryBucketService : "s3")};
  std::optional<bool> verifies_crc32c_;  // Unset until RejectsWrongChecksum has an answer.
  int64_t clock_offset_ms_ = 0;
  std::string last_date_;
  std::optional<uint64_t> last_date_ms_;
  const std::unique_ptr<CredentialsProvider> sessions_ = CreateSessions();
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> CreateS3Store(EventLoop& loop, const StoreOptions& options) {
  DEED_ASSIGN_OR_RETURN(StoreConfig config, ResolveStoreConfig(options));
  return CreateResolvedS3Store(loop, std::move(config));
}

Result<std::unique_ptr<ObjectStore>> CreateResolvedS3Store(EventLoop& loop, StoreConfig config) {
  auto provider = CreateCredentialsProvider(loop, config.credentials, config.ca_file);
  DEED_ASSIGN_OR_RETURN(auto control_client,
                        HttpClient::Create(loop, {.base_url = config.GetBaseUrl(),
                                                  .ca_file = config.ca_file,
                                                  .max_connection_count = kControlConnectionCount,
                                                  .max_response_bytes = kMaxGetBytes,
                                                  .indicates_server_fault = IndicatesServerFault}));
  auto bulk_client =
      control_client->CreateSibling(kBulkConnectionCount, HttpClient::OverdueGetPolicy::kWait);
  return {std::make_unique<S3Store>(loop, std::move(config), std::move(provider),
                                    std::move(control_client), std::move(bulk_client))};
}

}  // namespace deed
