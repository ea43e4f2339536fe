// The multipart operations of PoolBackend. upload_names.h describes how an upload is stored.
#include <absl/strings/numbers.h>

#include "gateway/invocation.h"
#include "gateway/pool_backend.h"
#include "gateway/upload_names.h"
#include "runtime/hash.h"

namespace deed {
namespace {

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
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                           co_await client.ListParts(names.namespace_name, names.GetPartRange()));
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
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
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
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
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
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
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
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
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
  DEED_CO_ASSIGN_OR_RETURN(const UploadNames names,
                           UploadNames::Create(request.bucket, request.key, upload_id));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitToUpload(GetClient(request), names.BuildAbort()));
  co_return CheckCommitted(outcome);
}

Task<Result<S3UploadPage>> PoolBackend::ListUploads(const S3Request& request, S3UploadQuery query) {
  ListOptions options{.prefix = std::string(kRecordPrefix) + query.prefix,
                      .limit = query.max_count};
  if (!query.start_after_key.empty()) {
    // A tilde sorts after every upload id.
    options.start_after =
        FormatRecordName(query.start_after_key,
                         query.start_after_upload_id.empty() ? "~" : query.start_after_upload_id);
  }
  DEED_CO_ASSIGN_OR_RETURN(const PartPage records,
                           co_await GetClient(request).ListParts(GetUploadNamespace(request.bucket),
                                                                 std::move(options)));
  S3UploadPage page{.is_truncated = records.is_truncated};
  for (const PartInfo& record : records.parts) {
    page.uploads.push_back(DescribeRecord(record));
  }
  co_return page;
}

}  // namespace deed
