#include "catalog/queries.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/listing.h"
#include "catalog/lookup.h"
#include "catalog/outcome_search.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "catalog/view_parts.h"
#include "catalog/view_query.h"

namespace deed {
namespace {

pb::Reply AnswerResolve(const NamespaceState& state, const pb::Request& request,
                        uint64_t min_removal_time_ms, BlockSet& blocks) {
  const pb::Request::Resolve& resolve = request.resolve();
  pb::Reply reply = MakeReply(pb::Reply::OK);
  if (const PartPointer part = FindReferencedPart(state, resolve, blocks)) {
    *reply.add_parts() = PrepareForCopy(state, resolve, part)->Decode();
    return reply;
  }
  const std::optional<uint64_t> index = ParseVersionIndex(resolve.version());
  if (!index || *index > state.last_index()) {
    return reply;
  }
  if (auto transferred =
          FindTransferredPart(state.part_table(), resolve.name(), resolve.version(), blocks)) {
    *reply.add_parts() = SummarizePart(*transferred->part, /*keeps_attributes=*/false)->Decode();
    *reply.mutable_transfer() = std::move(transferred->transfer);
    return reply;
  }
  if (std::optional<pb::Slot> slot = state.FindRemoval(*index, min_removal_time_ms);
      slot && !resolve.needs_reference()) {
    *reply.mutable_removal_slot() = std::move(*slot);
    return reply;
  }
  return MakeErrorReply(MakeError(StatusCode::kExpired,
                                  "version {} of part {} is not current and is no longer retained",
                                  QuoteText(resolve.version()), QuoteText(resolve.name())));
}

bool HasPendingMove(const NamespaceState& state) {
  for (auto entry = state.parts().lower_bound(kIntentPrefix);
       entry != state.parts().end() && entry->second->name().starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*entry->second, intent);
    if (intent.has_map()) {
      return true;
    }
  }
  return false;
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

PartPointer FindCurrentPart(const NamespaceState& state, const pb::Request::Resolve& resolve,
                            BlockSet& blocks) {
  PartPointer part = resolve.has_version()
                         ? state.part_table().FindBoundOrDropped(resolve.name(), blocks)
                         : state.FindPart(resolve.name(), blocks);
  if (part != nullptr && resolve.has_version() &&
      resolve.version() != FormatVersion(part->version())) {
    return nullptr;
  }
  return part;
}

PartPointer FindReferencedPart(const NamespaceState& state, const pb::Request::Resolve& resolve,
                               BlockSet& blocks) {
  PartPointer part = FindCurrentPart(state, resolve, blocks);
  if (part == nullptr && resolve.has_version()) {
    part = state.part_table().FindDetached(resolve.name(), resolve.version(), blocks);
  }
  return part != nullptr || !resolve.has_version()
             ? part
             : FindRetainedPart(state.part_table(), resolve.name(), resolve.version(), blocks);
}

PartPointer PrepareForCopy(const NamespaceState& state, const pb::Request::Resolve& resolve,
                           PartPointer part) {
  std::optional<ErasureState> erasure = state.part_table().erasure();
  if (part == nullptr || !resolve.needs_reference() || !erasure) {
    return part;
  }
  if (resolve.has_version()) {  // A verification can miss a part that becomes a retained one.
    erasure->verified_epoch = erasure->erased_epoch;
  }
  return AddErasedEpochs(*erasure, std::move(part));
}

pb::Reply AnswerQuery(const NamespaceState& state, const pb::Request& request,
                      uint64_t min_removal_time_ms, BlockSet& blocks) {
  if (request.has_history()) {
    pb::Reply reply = MakeReply(pb::Reply::OK);
    *reply.mutable_history() =
        state.change_index().AnswerHistory(request.history(), state.lineage(), state.last_index());
    reply.mutable_history()->set_part_count(state.part_table().GetUsage().bound_count);
    reply.mutable_history()->set_has_pending_move(HasPendingMove(state));
    if (const PartPointer part = state.FindPart(kMapPartName)) {
      pb::ShardMap map;
      ParseControlPart(*part, map);
      reply.mutable_history()->set_generation(GetCurrentGeneration(map));
    }
    return reply;
  }
  if (request.has_find_live_parts()) {
    const pb::Operation& operation = request.find_live_parts();
    pb::Reply reply = MakeReply(pb::Reply::OK);
    *reply.mutable_receipt() =
        FindLiveParts(state, operation, operation.operation_id(), blocks).value_or(pb::Receipt());
    return reply;
  }
  if (request.has_lookup()) {
    return AnswerLookup(state, ShardControl(request.namespace_name(), state), request.lookup(),
                        blocks);
  }
  if (request.has_view_query()) {
    return AnswerViewQuery(state, request.view_query());
  }
  return request.has_resolve() ? AnswerResolve(state, request, min_removal_time_ms, blocks)
                               : AnswerList(state, request.list(),
                                            {.min_removal_time_ms = min_removal_time_ms}, blocks);
}

}  // namespace deed
