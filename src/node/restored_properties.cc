#include "node/restored_properties.h"

#include <utility>

#include "catalog/properties.h"
#include "node/node_components.h"
#include "node/node_core.h"
#include "runtime/timeout.h"

namespace deed {

Task<Status> RestoreProperties(NodeCore& node, RestoreRequest request, std::string revision) {
  NodeComponents& components = node.components();
  const TimePoint deadline = components.runtime.GetTime() + ClampTimeout(request.timeout);
  if (IsInternalNamespace(request.to_namespace)) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Properties target,
      co_await components.sharded_reader.ReadProperties(request.to_namespace, deadline));
  const std::optional<VersionedProperties> existing = DecodeProperties(target);
  if (existing && request.keeps_existing) {
    co_return Status();
  }
  const Result<pb::Properties> source =
      co_await components.revisions.FindProperties(request.namespace_name, revision, deadline);
  if (source.code() == StatusCode::kExpired) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "{}; set those of namespace {}, and pass keep_existing (--keep-existing)",
                        source.status().message(), QuoteText(request.to_namespace));
  }
  DEED_CO_RETURN_IF_ERROR(source.status());
  const std::optional<VersionedProperties> restored = DecodeProperties(*source);
  if (existing && restored && existing->properties.attributes != restored->properties.attributes) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the properties of namespace {} have other attributes than those of the "
                        "state; keep_existing (--keep-existing) accepts that",
                        QuoteText(request.to_namespace));
  }
  if (existing || (!restored && !target.is_deleted())) {
    co_return Status();
  }
  const SetProperties set{request.to_namespace,
                          restored.value_or(VersionedProperties()).properties};
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await node.Commit(
          {.mutations = {set}, .timeout = request.timeout, .principal = request.principal}));
  if (outcome.kind == OutcomeKind::kCommitted || outcome.reason == Reason::kAlreadyExists) {
    co_return Status();
  }
  co_return Status(outcome.kind == OutcomeKind::kRefused ? StatusCode::kPreconditionFailed
                                                         : StatusCode::kUnavailable,
                   outcome.message);
}

}  // namespace deed
