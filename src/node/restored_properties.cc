#include "node/restored_properties.h"

#include <utility>

#include "catalog/drop_history.h"
#include "catalog/properties.h"
#include "node/node_components.h"
#include "node/node_core.h"
#include "runtime/timeout.h"

namespace deed {
namespace {

// Absent properties count as properties without attributes.
uint64_t ComputeAttributesDigest(const pb::Properties& properties) {
  pb::Properties attributes;
  *attributes.mutable_attributes() = properties.attributes();
  return ComputeNameDigest(attributes.SerializeAsString());
}

}  // namespace

Task<Result<RestoredProperties>> PlanRestoredProperties(NodeCore& node, RestoreRequest request,
                                                        std::string revision,
                                                        std::optional<uint64_t> attributes_digest) {
  NodeComponents& components = node.components();
  const TimePoint deadline = components.runtime.GetTime() + ClampTimeout(request.timeout);
  if (IsInternalNamespace(request.to_namespace)) {
    co_return RestoredProperties();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Properties target,
      co_await components.sharded_reader.ReadProperties(request.to_namespace, deadline));
  RestoredProperties plan{FormatPropertiesVersion(target), ComputeAttributesDigest(target)};
  if (attributes_digest && (*attributes_digest != plan.attributes_digest || target.is_deleted())) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the properties of namespace {} have changed during the restore; a new "
                        "restore with keep_existing (--keep-existing) accepts that",
                        QuoteText(request.to_namespace));
  }
  const bool has_properties = DecodeProperties(target).has_value();
  if (attributes_digest || (has_properties && request.keeps_existing)) {
    co_return plan;
  }
  const Result<pb::Properties> source =
      co_await components.revisions.FindProperties(request.namespace_name, revision, deadline);
  if (source.code() == StatusCode::kExpired) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "{}; set those of namespace {}, and pass keep_existing (--keep-existing)",
                        source.status().message(), QuoteText(request.to_namespace));
  }
  DEED_CO_RETURN_IF_ERROR(source.status());
  if (has_properties && plan.attributes_digest != ComputeAttributesDigest(*source)) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the properties of namespace {} have other attributes than those of the "
                        "state; keep_existing (--keep-existing) accepts that",
                        QuoteText(request.to_namespace));
  }
  if (const std::optional<VersionedProperties> restored = DecodeProperties(*source);
      !has_properties && (restored || target.is_deleted())) {
    plan.mutation = {request.to_namespace, restored.value_or(VersionedProperties()).properties};
    plan.attributes_digest = ComputeAttributesDigest(*source);
  }
  co_return plan;
}

}  // namespace deed
