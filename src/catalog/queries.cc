#include "catalog/queries.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/listing.h"
#include "catalog/version.h"

namespace deed {
namespace {

pb::Reply AnswerResolve(const NamespaceState& state, const pb::Request& request,
                        uint64_t min_removal_time_ms) {
  const pb::Request::Resolve& resolve = request.resolve();
  pb::Reply reply = MakeReply(pb::Reply::OK);
  if (const PartPointer part = FindCurrentPart(state, resolve)) {
    *reply.add_parts() = part->Decode();
    return reply;
  }
  const std::optional<uint64_t> index = ParseVersionIndex(resolve.version());
  if (!index || *index > state.last_index()) {
    return reply;
  }
  if (std::optional<pb::Slot> slot = state.FindRemoval(*index, min_removal_time_ms)) {
    *reply.mutable_removal_slot() = std::move(*slot);
    return reply;
  }
  return MakeErrorReply(MakeError(StatusCode::kExpired,
                                  "version {} of part {} is not current and is no longer retained",
                                  QuoteText(resolve.version()), QuoteText(resolve.name())));
}

// Without a receipt there are no digests, so only this detects an id that is reused for another
// name or content. An operation without mutations is a wait or an abort, which asks about the id
// alone.
bool CanBind(const pb::Operation& operation, const PartFields& part) {
  const auto can_bind = [&](const pb::Mutation& mutation) {
    const bool has_other_content = mutation.type() == pb::Mutation::PUT && mutation.has_content() &&
                                   mutation.content().manifest_id() != part.content.manifest_id;
    return mutation.type() == pb::Mutation::SNAPSHOT ||
           (mutation.target_name() == part.name && !has_other_content);
  };
  return operation.mutations().empty() || std::ranges::any_of(operation.mutations(), can_bind);
}

}  // namespace

pb::Reply MakeReply(pb::Reply::Code code) {
  pb::Reply reply;
  reply.set_code(code);
  return reply;
}

pb::Reply MakeErrorReply(const Status& error) {
  pb::Reply reply = MakeReply(pb::Reply::FAILED);
  reply.set_error_code(std::to_underlying(error.code()));
  reply.set_error_message(error.message());
  return reply;
}

Status GetReplyError(const pb::Reply& reply) {
  if (reply.code() != pb::Reply::FAILED) {
    return {};
  }
  const auto code = static_cast<StatusCode>(reply.error_code());
  return {code == StatusCode::kOk ? StatusCode::kUnavailable : code, reply.error_message()};
}

pb::Reply FindOutcome(const NamespaceState& state, std::string_view operation_id) {
  pb::Operation operation;
  operation.set_operation_id(std::string(operation_id));
  return FindOutcome(state, operation);
}

pb::Reply FindOutcome(const NamespaceState& state, const pb::Operation& operation) {
  const std::string& operation_id = operation.operation_id();
  const OperationId id{CopyBytes<16>(operation_id)};
  pb::Reply reply = MakeReply(pb::Reply::OK);
  Result<std::optional<pb::Receipt>> found = state.receipts().Find(id);
  if (!found.ok()) {
    return MakeErrorReply(found.status());
  }
  if (std::optional<pb::Receipt>& receipt = *found) {
    *reply.mutable_receipt() = std::move(*receipt);
    return reply;
  }
  const uint64_t timestamp_ms = id.GetTimestampMs();
  const uint64_t min_try_time_ms =
      operation.has_min_try_time_ms() ? operation.min_try_time_ms() : timestamp_ms;
  if (std::min(timestamp_ms, min_try_time_ms) >= state.horizon().horizon_ms()) {
    return MakeReply(pb::Reply::NO_RECEIPT);
  }
  // The receipt may have been dropped. A part that the operation bound still proves its commit.
  for (const auto& [name, part] : state.parts()) {
    const PartFields fields = part->GetFields();
    if (fields.operation_id == operation_id && CanBind(operation, fields)) {
      pb::Receipt::BoundName& bound = *reply.mutable_receipt()->add_bound_names();
      bound.set_name(std::string(fields.name));
      *bound.mutable_version() = part->version();
    }
  }
  if (!reply.has_receipt()) {
    reply.set_code(pb::Reply::BELOW_HORIZON);
    reply.set_horizon_ms(state.horizon().horizon_ms());
  }
  return reply;
}

PartPointer FindCurrentPart(const NamespaceState& state, const pb::Request::Resolve& resolve) {
  PartPointer part = state.FindPart(resolve.name());
  if (part != nullptr && resolve.has_version() &&
      resolve.version() != FormatVersion(part->version())) {
    return nullptr;
  }
  return part;
}

pb::Reply AnswerQuery(const NamespaceState& state, const pb::Request& request,
                      uint64_t min_removal_time_ms) {
  switch (request.body_case()) {
    case pb::Request::kResolve:
      return AnswerResolve(state, request, min_removal_time_ms);
    case pb::Request::kList:
      return AnswerList(state, request.list(), {.min_removal_time_ms = min_removal_time_ms});
    default:
      return FindOutcome(state, request.find_operation_id());
  }
}

}  // namespace deed
