// An unfinished upload is a set of parts in the bucket's upload namespace: a record without files
// whose attributes are the object's metadata, and one part for each acknowledged UploadPart. Every
// transaction requires the record first, so no part outlives it.
#include <absl/strings/numbers.h>

#include "deed/limits.h"
#include "gateway/invocation.h"
#include "gateway/pool_backend.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kUploadIdBytes = 16;
// A record is named by this prefix, the key, the separator and the upload id, so that records sort
// by key.
constexpr std::string_view kRecordPrefix = "key/";
constexpr char kRecordSeparator = '\x01';
constexpr size_t kRecordSuffixBytes = 1 + (2 * kUploadIdBytes);
constexpr size_t kMaxMultipartKeyBytes =
    kMaxPartNameBytes - kRecordPrefix.size() - kRecordSuffixBytes;

Status MakeNoSuchUploadError() {
  return MakeS3Error(S3ErrorCode::kNoSuchUpload, "the key has no unfinished upload with this id");
}

struct UploadNames {
  static Result<UploadNames> Create(const S3Request& request, const std::string& upload_id) {
    if (request.key.size() > kMaxMultipartKeyBytes) {
      return MakeS3Error(S3ErrorCode::kKeyTooLongError,
                         "the key of a multipart upload exceeds {} bytes", kMaxMultipartKeyBytes);
    }
    if (DecodeHex(upload_id).value_or("").size() != kUploadIdBytes) {
      return MakeNoSuchUploadError();
    }
    return UploadNames{
        GetUploadNamespace(request.bucket),
        fmt::format("{}{}{}{}", kRecordPrefix, request.key, kRecordSeparator, upload_id),
        fmt::format("part/{}/", upload_id)};
  }

  std::string GetPartName(uint64_t number) const {
    return fmt::format("{}{:05}", part_prefix, number);
  }

  std::string namespace_name;
  std::string record_name;
  std::string part_prefix;
};

// The tries of one invocation get the same id.
std::string CreateUploadId(const S3Request& request) {
  const std::optional<Invocation> invocation = Invocation::Find(request);
  return EncodeHex(
      ViewBytes(invocation ? CopyBytes<kUploadIdBytes>(ViewBytes(ComputeSha256(invocation->key)))
                           : request.exchange.GetLoop().GenerateBytes<kUploadIdBytes>()));
}

// The result is empty for an upload that has ended.
Task<Result<std::vector<S3Part>>> ListUploadedParts(const PoolClient& client,
                                                    const UploadNames& names,
                                                    const EtagCodec& codec) {
  static_assert(kMaxS3PartNumber <= kMaxListLimit);
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPage page,
      co_await client.ListParts(names.namespace_name,
                                {.prefix = names.part_prefix, .limit = kMaxS3PartNumber}));
  std::vector<S3Part> parts;
  for (const PartInfo& part : page.parts) {
    uint64_t number = 0;
    if (absl::SimpleAtoi(part.name.substr(names.part_prefix.size()), &number)) {
      parts.push_back({number, codec.DescribePart(part)});
    }
  }
  co_return parts;
}

// A record that exists after a listing shows that no completion or abort preceded the listing.
Task<Result<bool>> HasRecord(const PoolClient& client, const UploadNames& names) {
  const Result<Part> record = co_await client.Resolve(names.namespace_name, names.record_name);
  if (!record.ok() && record.code() != StatusCode::kNotFound) {
    co_return record.status();
  }
  co_return record.ok();
}

// Commits `mutations`, the first of which needs the record of the upload.
Task<Result<Outcome>> CommitToUpload(PoolClient client, std::vector<Mutation> mutations) {
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await client.Commit(std::move(mutations)));
  if (outcome.mutation_index == 0) {
    co_return MakeNoSuchUploadError();
  }
  co_return outcome;
}

}  // namespace

Task<Result<std::string>> PoolBackend::CreateUpload(const S3Request& request,
                                                    HttpHeaders metadata) {
  const std::string upload_id = CreateUploadId(request);
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names, UploadNames::Create(request, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(Upload no_files, node_.CreatePartWriter()->Finish());
  const Put record{.namespace_name = names.namespace_name,
                   .name = names.record_name,
                   .upload = std::move(no_files),
                   .attributes = EncodeMetadata(metadata)};
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await GetClient(request).Commit({record}));
  DEED_CO_RETURN_IF_ERROR(CheckCommitted(outcome));
  co_return upload_id;
}

Task<Result<S3ObjectInfo>> PoolBackend::UploadPart(const S3Request& request, std::string upload_id,
                                                   uint64_t part_number, S3BodyStream& body) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names, UploadNames::Create(request, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(
      StagedPart part,
      co_await StageObjectBody(stager_, request.exchange.GetLoop(), body, options_.timeout));
  const Put put{.namespace_name = names.namespace_name,
                .name = names.GetPartName(part_number),
                .upload = std::move(part.upload),
                .overwrite = true};
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await CommitToUpload(GetClient(request),
                              {Require{names.namespace_name, names.record_name}, put}));
  co_return DescribeWrite(request, outcome);
}

Task<Result<std::vector<S3Part>>> PoolBackend::ListParts(const S3Request& request,
                                                         std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names, UploadNames::Create(request, upload_id));
  const PoolClient client = GetClient(request);
  DEED_CO_ASSIGN_OR_RETURN(
      auto parts, co_await ListUploadedParts(client, names, GetCodec(names.namespace_name)));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await HasRecord(client, names));
  if (!is_unfinished) {
    co_return MakeNoSuchUploadError();
  }
  co_return parts;
}

Task<Result<S3ObjectInfo>> PoolBackend::CompleteUpload(const S3Request& request,
                                                       std::string upload_id,
                                                       std::vector<S3PartReference> references,
                                                       S3WriteCondition condition) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names, UploadNames::Create(request, upload_id));
  const PoolClient client = GetClient(request);
  const EtagCodec codec = GetCodec(names.namespace_name);
  DEED_CO_ASSIGN_OR_RETURN(const auto parts, co_await ListUploadedParts(client, names, codec));
  if (const Status mismatch = SelectParts(references, parts).status(); !mismatch.ok()) {
    // Without the record, the transaction is refused, or finds the receipt of an earlier try.
    DEED_CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await HasRecord(client, names));
    if (is_unfinished) {
      co_return mismatch;
    }
  }
  Concatenate concatenate{.namespace_name = names.namespace_name,
                          .sources = {{names.record_name}},
                          .to_name = request.key,
                          .to_namespace = request.bucket,
                          .overwrite = !condition.requires_absence};
  for (const auto& [number, etag] : references) {
    concatenate.sources.push_back({names.GetPartName(number), codec.ParseVersion(etag)});
  }
  std::vector<Mutation> mutations = {Require{names.namespace_name, names.record_name}};
  AppendMatchCondition(request, condition, mutations);
  const size_t concatenate_index = mutations.size();
  mutations.emplace_back(std::move(concatenate));
  mutations.emplace_back(Drop{names.namespace_name, names.part_prefix});
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitToUpload(client, std::move(mutations)));
  if (outcome.mutation_index == concatenate_index && outcome.reason != Reason::kAlreadyExists) {
    co_return MakeS3Error(S3ErrorCode::kInvalidPart, outcome.message);
  }
  co_return DescribeWrite(request, outcome);
}

Task<Status> PoolBackend::AbortUpload(const S3Request& request, std::string upload_id) {
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names, UploadNames::Create(request, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await CommitToUpload(GetClient(request), {Remove{names.namespace_name, names.record_name},
                                                   Drop{names.namespace_name, names.part_prefix}}));
  co_return CheckCommitted(outcome);
}

Task<Result<S3UploadPage>> PoolBackend::ListUploads(const S3Request& request, S3UploadQuery query) {
  ListOptions options{.prefix = std::string(kRecordPrefix) + query.prefix,
                      .limit = query.max_count};
  if (!query.start_after_key.empty()) {
    // A tilde sorts after every upload id.
    options.start_after =
        fmt::format("{}{}{}{}", kRecordPrefix, query.start_after_key, kRecordSeparator,
                    query.start_after_upload_id.empty() ? "~" : query.start_after_upload_id);
  }
  DEED_CO_ASSIGN_OR_RETURN(const PartPage records,
                           co_await GetClient(request).ListParts(GetUploadNamespace(request.bucket),
                                                                 std::move(options)));
  S3UploadPage page{.is_truncated = records.is_truncated};
  for (const PartInfo& record : records.parts) {
    const std::string name = record.name.substr(kRecordPrefix.size());
    const size_t key_bytes = name.rfind(kRecordSeparator);
    page.uploads.push_back(
        {name.substr(0, key_bytes), name.substr(key_bytes + 1), record.commit_time_ms});
  }
  co_return page;
}

}  // namespace deed
