#include "gateway/write_markers.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "gateway/object_mapping.h"
#include "gateway/stored_checksums.h"
#include "runtime/condition.h"
#include "runtime/hash.h"
#include "s3_server/authentication.h"

namespace deed {
namespace {

// It ends the name of a marker with MarkerLifetime::kReceiptRetention.
constexpr char kRetentionSuffix = '+';

// A derived id has the time of the client, whose clock a signature allows to be behind.
uint64_t GetMaxWriteTimeMs(const PartInfo& marker) {
  const OperationId& id = marker.operation_id;
  return id.GetTimestampMs() + (id.GetKeyDigest() ? kMaxClockSkewMinutes * 60'000 : 0);
}

// The timestamp is that of the writer's gateway or client. Signatures keep those clocks near each
// other, whereas nothing bounds the leader's commit time.
bool IsRecentWrite(const PoolClient& client, const PartInfo& part,
                   std::chrono::milliseconds max_age) {
  return GetMaxWriteTimeMs(part) + max_age.count() > client.GetRuntime().GetWallTimeMs();
}

// A Put or a Clone of an object.
struct ObjectWrite {
  std::string bucket;
  std::string key;
  std::vector<std::string> marker_fields;
  std::optional<ObjectValue> value;  // Unset for a Clone.
};

void AppendAttributes(const Attributes& attributes, std::vector<std::string>& fields) {
  for (const auto& [name, value] : attributes) {
    fields.insert(fields.end(), {name, value});
  }
}

Task<Result<ObjectWrite>> DescribeObjectWrite(const PoolClient& client, const Mutation& mutation) {
  if (const auto* put = std::get_if<Put>(&mutation)) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string manifest_id,
                             co_await client.GetManifestId(put->upload));
    ObjectWrite write{put->namespace_name,
                      put->name,
                      {"put", put->name, manifest_id},
                      ObjectValue{manifest_id, put->attributes}};
    AppendAttributes(RemoveChecksums(put->attributes), write.marker_fields);
    co_return write;
  }
  // The source may change between tries, so its name identifies a copy.
  const auto& clone = std::get<Clone>(mutation);
  ObjectWrite write{clone.to_namespace,
                    clone.to_name,
                    {clone.attributes ? "replace" : "copy", clone.to_name, clone.namespace_name,
                     clone.name, clone.if_version.value_or("")},
                    std::nullopt};
  AppendAttributes(clone.attributes.value_or(Attributes()), write.marker_fields);
  co_return write;
}

// Returns true if a recent write without an invocation id stored the value of `write` as the
// current object. An unconditional write leaves no marker, so that it involves one namespace.
Task<Result<bool>> IsValueCurrent(const PoolClient& client, const Mutation& mutation,
                                  ObjectWrite write) {
  DEED_CO_ASSIGN_OR_RETURN(const auto object, co_await client.FindPart(write.bucket, write.key));
  const std::chrono::milliseconds max_age = std::max(kMarkerLifetime, client.GetReceiptRetention());
  if (!object || object->info.operation_id.GetKeyDigest() ||
      !IsRecentWrite(client, object->info, max_age)) {
    co_return false;
  }
  if (const auto* clone = std::get_if<Clone>(&mutation)) {
    DEED_CO_ASSIGN_OR_RETURN(const auto source,
                             co_await client.FindPart(clone->namespace_name, clone->name));
    if (source != nullptr) {
      write.value = {source->info.manifest_id, clone->attributes.value_or(source->attributes)};
    }
  }
  co_return write.value.has_value() && write.value->IsStoredIn(*object);
}

// A native writer may use the same namespace.
bool IsMarker(const PartInfo& part) {
  const std::string digest =
      part.name.substr(0, part.name.size() - (part.name.ends_with(kRetentionSuffix) ? 1 : 0));
  return part.size == 0 && DecodeHex(digest).value_or("").size() == sizeof(Sha256Digest);
}

// Names are digests, so the first page is a uniform sample. Newer markers are left to a later call.
Task<Result<uint64_t>> SampleNewestMarkerTime(const PoolClient& client,
                                              const std::string& namespace_name) {
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await client.ListParts(namespace_name, {}));
  uint64_t time_ms = 0;
  for (const PartInfo& marker : page.parts) {
    time_ms = std::max(time_ms, GetMaxWriteTimeMs(marker));
  }
  co_return std::min(time_ms, client.GetRuntime().GetWallTimeMs());
}

Task<Status> RemoveMarkers(const PoolClient& client, const std::string& namespace_name,
                           uint64_t max_time_ms) {
  const uint64_t horizon_ms = co_await client.ReadReceiptHorizon(namespace_name);
  ListOptions options;
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await client.ListParts(namespace_name, options));
    std::vector<Mutation> mutations;
    for (const PartInfo& marker : page.parts) {
      const bool is_retained = marker.name.ends_with(kRetentionSuffix) &&
                               marker.operation_id.GetTimestampMs() >= horizon_ms;
      if (IsMarker(marker) && !is_retained && GetMaxWriteTimeMs(marker) <= max_time_ms) {
        mutations.emplace_back(
            Remove{namespace_name, marker.name, marker.version, /*ignore_missing=*/true});
      }
      options.start_after = marker.name;
    }
    if (!mutations.empty()) {
      // A refusal means that one marker was bound again. The next call removes the others.
      DEED_CO_RETURN_IF_ERROR((co_await client.Commit(std::move(mutations))).status());
    }
    is_truncated = page.is_truncated;
  }
  co_return Status();
}

}  // namespace

WriteMarker::WriteMarker(const PoolClient& client, std::string bucket,
                         const std::vector<std::string>& fields, MarkerLifetime lifetime)
    : client_(client), bucket_(std::move(bucket)) {
  std::string text;
  for (const std::string& field : fields) {
    text += fmt::format("{}:{}", field.size(), field);
  }
  name_ = EncodeHex(ViewBytes(ComputeSha256(text)));
  if (lifetime == MarkerLifetime::kReceiptRetention) {
    name_ += kRetentionSuffix;
  }
}

Status WriteMarker::AppendTo(std::vector<Mutation>& mutations) const {
  DEED_ASSIGN_OR_RETURN(Upload no_files, client_.CreateEmptyUpload());
  mutations.emplace_back(Put{.namespace_name = GetMarkerNamespace(bucket_),
                             .name = name_,
                             .upload = std::move(no_files),
                             .overwrite = true});
  return {};
}

Task<Status> WriteMarker::Bind() const {
  std::vector<Mutation> mutations;
  DEED_CO_RETURN_IF_ERROR(AppendTo(mutations));
  const PoolClient plain_client = client_.WithoutInvocation();
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await plain_client.Commit(std::move(mutations)));
  co_return CheckCommitted(outcome);
}

Task<Result<bool>> WriteMarker::IsBound() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await client_.FindPart(GetMarkerNamespace(bucket_), name_));
  co_return marker != nullptr;
}

Task<Result<bool>> WriteMarker::IsRecent() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await client_.FindPart(GetMarkerNamespace(bucket_), name_));
  co_return marker&& IsRecentWrite(client_, marker->info, kMarkerLifetime);
}

Task<Result<bool>> WriteMarker::RequireNoBindingSince(uint64_t time_ms,
                                                      std::vector<Mutation>& mutations) const {
  const std::string namespace_name = GetMarkerNamespace(bucket_);
  DEED_CO_ASSIGN_OR_RETURN(const auto marker, co_await client_.FindPart(namespace_name, name_));
  if (marker == nullptr) {  // Only a create-if-absent requires an absent name.
    DEED_CO_RETURN_IF_ERROR(AppendTo(mutations));
    std::get<Put>(mutations.back()).overwrite = false;
    mutations.emplace_back(Remove{namespace_name, name_});
  } else if (marker->info.operation_id.GetTimestampMs() < time_ms) {
    mutations.emplace_back(Require{namespace_name, name_, marker->info.version});
  } else {
    co_return false;
  }
  co_return true;
}

Task<Result<std::optional<Outcome>>> WriteMarker::FindOutcome() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await client_.FindPart(GetMarkerNamespace(bucket_), name_));
  if (!marker) {
    co_return std::optional<Outcome>();
  }
  // The operation has committed, so the abort only returns its receipt.
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome,
                           co_await client_.Abort({bucket_, marker->info.operation_id}));
  co_return std::optional(std::move(outcome));
}

Task<Result<Outcome>> CommitObjectWrite(PoolClient client, std::vector<Mutation> mutations) {
  if (client.HasUniqueInvocationId() || !HasCondition(mutations)) {
    co_return co_await client.Commit(std::move(mutations));
  }
  const Mutation mutation = GetObjectMutation(mutations);
  const bool has_target_condition = HasTargetCondition(mutations);
  DEED_CO_ASSIGN_OR_RETURN(const ObjectWrite write, co_await DescribeObjectWrite(client, mutation));
  const WriteMarker marker(client, write.bucket, write.marker_fields);
  DEED_CO_RETURN_IF_ERROR(marker.AppendTo(mutations));
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await client.Commit(std::move(mutations)));
  if (outcome.kind == OutcomeKind::kCommitted) {
    co_return outcome;
  }
  // These reads follow the refusal, so they see every write that can have caused it.
  DEED_CO_ASSIGN_OR_RETURN(bool may_be_retry, co_await marker.IsRecent());
  if (!may_be_retry && has_target_condition) {
    DEED_CO_ASSIGN_OR_RETURN(may_be_retry, co_await IsValueCurrent(client, mutation, write));
  }
  if (may_be_retry) {
    co_return MakeIdenticalWriteError();
  }
  co_return outcome;
}

Status MakeIdenticalWriteError() {
  return MakeError(StatusCode::kUnavailable,
                   "the condition does not hold, but an identical write has committed "
                   "recently and may be an earlier try of this request, which has no unique "
                   "amz-sdk-invocation-id; read the object");
}

Task<Status> ExpireMarkers(const PoolClient& client, Duration lifetime) {
  DEED_CO_ASSIGN_OR_RETURN(const auto buckets, co_await client.ListBuckets(GetMarkerNamespace));
  Status last_error;  // One unavailable namespace does not delay the others.
  std::map<std::string, uint64_t> max_times_ms;
  for (const std::string& bucket : buckets) {
    const std::string namespace_name = GetMarkerNamespace(bucket);
    const Result<uint64_t> time_ms = co_await SampleNewestMarkerTime(client, namespace_name);
    if (!time_ms.ok()) {
      last_error = time_ms.status();
    } else if (*time_ms > 0) {
      max_times_ms[namespace_name] = *time_ms;
    }
  }
  co_await Sleep(client.GetRuntime(), lifetime);
  for (const auto& [namespace_name, max_time_ms] : max_times_ms) {
    if (Status status = co_await RemoveMarkers(client, namespace_name, max_time_ms); !status.ok()) {
      last_error = std::move(status);
    }
  }
  co_return last_error;
}

}  // namespace deed
