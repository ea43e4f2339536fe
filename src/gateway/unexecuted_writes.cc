#include "gateway/unexecuted_writes.h"

#include <string>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/properties.h"
#include "gateway/object_mapping.h"

namespace deed {
namespace {

// What a write requires of one object.
struct ObjectCondition {
  std::string bucket;
  std::string key;
  std::optional<std::string> if_version = {};
  bool requires_absence = false;
};

std::vector<ObjectCondition> ListConditions(const std::vector<Mutation>& mutations) {
  std::vector<ObjectCondition> conditions;
  if (const auto* require = std::get_if<Require>(&mutations.front())) {
    conditions.push_back({require->namespace_name, require->name, require->if_version});
  }
  const Mutation& mutation = GetObjectMutation(mutations);
  if (const auto* clone = std::get_if<Clone>(&mutation)) {
    conditions.push_back({clone->namespace_name, clone->name, clone->if_version});
    if (!clone->overwrite) {
      conditions.push_back(
          {.bucket = clone->to_namespace, .key = clone->to_name, .requires_absence = true});
    }
  } else if (const auto* put = std::get_if<Put>(&mutation); put != nullptr && !put->overwrite) {
    conditions.push_back(
        {.bucket = put->namespace_name, .key = put->name, .requires_absence = true});
  }
  return conditions;
}

// `object` is null if it is absent.
Reason CheckCondition(const ObjectCondition& condition, const SharedPart& object) {
  if (object == nullptr) {
    return condition.requires_absence ? Reason::kNone : Reason::kNotFound;
  }
  if (condition.requires_absence) {
    return Reason::kAlreadyExists;
  }
  return condition.if_version && condition.if_version != object->info.version
             ? Reason::kVersionMismatch
             : Reason::kNone;
}

Status MakeAmbiguousRetryError() {
  return MakeError(StatusCode::kUnavailable,
                   "an identical request with this amz-sdk-invocation-id was refused or has "
                   "committed; this SDK repeats its ids after fork(), so that request may be of "
                   "this call or of another; read the object");
}

Task<Result<Outcome>> ConfirmValue(const PoolClient& client, BoundName target, ObjectValue value) {
  DEED_CO_ASSIGN_OR_RETURN(const auto object,
                           co_await client.FindPart(target.namespace_name, target.name));
  if (object == nullptr || !value.IsStoredIn(*object)) {
    co_return MakeAmbiguousRetryError();
  }
  target.version = object->info.version;
  co_return Outcome{.kind = OutcomeKind::kCommitted, .parts = {std::move(target)}};
}

// Like a Clone, this takes a version of the source that was current during the call.
Task<Result<Outcome>> ConfirmCopy(const PoolClient& client, const Clone& clone) {
  DEED_CO_ASSIGN_OR_RETURN(const auto source,
                           co_await client.FindPart(clone.namespace_name, clone.name));
  if (CheckCondition({clone.namespace_name, clone.name, clone.if_version}, source) !=
      Reason::kNone) {
    co_return MakeAmbiguousRetryError();
  }
  co_return co_await ConfirmValue(
      client, {clone.to_namespace, clone.to_name, ""},
      {source->info.manifest_id, clone.attributes.value_or(source->attributes)});
}

// Returns the refusal of a write if `bucket` is deleted or renamed.
Task<Result<std::optional<Outcome>>> FindDeletionRefusal(const PoolClient& client,
                                                         std::string bucket) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties, co_await client.ReadProperties(bucket));
  if (!properties.is_deleted()) {
    co_return std::optional<Outcome>();
  }
  co_return std::optional(Outcome{.kind = OutcomeKind::kRefused,
                                  .reason = Reason::kNotFound,
                                  .message = DescribeAbsentProperties(bucket, properties)});
}

// Every name is absent in a deleted or renamed bucket, so the bucket must outlast the resolve.
Task<Result<Outcome>> ConfirmRemoval(const PoolClient& client,
                                     const std::vector<Mutation>& removes) {
  const std::string& bucket = std::get<Remove>(removes.front()).namespace_name;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties before, co_await client.ReadProperties(bucket));
  DEED_CO_ASSIGN_OR_RETURN(const bool are_absent, co_await client.AreNamesAbsent(removes));
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties after, co_await client.ReadProperties(bucket));
  if (!are_absent || after.is_deleted() || before.is_deleted() ||
      before.recreation_count() != after.recreation_count()) {
    co_return MakeAmbiguousRetryError();
  }
  co_return Outcome{.kind = OutcomeKind::kCommitted};
}

}  // namespace

Task<Result<std::optional<Outcome>>> FindFailedCondition(const PoolClient& client,
                                                         const std::vector<Mutation>& mutations) {
  if (const auto* remove = std::get_if<Remove>(&mutations.front())) {
    if (auto refusal = co_await FindDeletionRefusal(client, remove->namespace_name);
        !refusal.ok() || *refusal) {
      co_return refusal;
    }
  }
  for (const ObjectCondition& condition : ListConditions(mutations)) {
    DEED_CO_ASSIGN_OR_RETURN(const auto object,
                             co_await client.FindPart(condition.bucket, condition.key));
    if (const Reason reason = CheckCondition(condition, object); reason != Reason::kNone) {
      if (reason == Reason::kNotFound) {
        if (auto refusal = co_await FindDeletionRefusal(client, condition.bucket);
            !refusal.ok() || *refusal) {
          co_return refusal;
        }
      }
      co_return std::optional(
          Outcome{.kind = OutcomeKind::kRefused,
                  .reason = reason,
                  .message = fmt::format("the condition on key {} fails: {}",
                                         QuoteText(condition.key), GetReasonName(reason))});
    }
  }
  co_return std::optional<Outcome>();
}

Task<Result<Outcome>> ConfirmEffect(const PoolClient& client,
                                    const std::vector<Mutation>& mutations) {
  if (HasTargetCondition(mutations)) {
    co_return MakeAmbiguousRetryError();
  }
  if (const auto* put = std::get_if<Put>(&mutations.front())) {
    DEED_CO_ASSIGN_OR_RETURN(std::string manifest_id, co_await client.GetManifestId(put->upload));
    co_return co_await ConfirmValue(client, {put->namespace_name, put->name, ""},
                                    {std::move(manifest_id), put->attributes});
  }
  if (const auto* clone = std::get_if<Clone>(&mutations.front())) {
    co_return co_await ConfirmCopy(client, *clone);
  }
  co_return co_await ConfirmRemoval(client, mutations);
}

}  // namespace deed
