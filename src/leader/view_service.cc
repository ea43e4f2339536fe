#include "leader/view_service.h"

#include <optional>
#include <utility>

#include "base/names.h"
#include "catalog/queries.h"
#include "catalog/view_parts.h"
#include "deed/limits.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// It bounds the memory that one credential without `write` can take, in however many namespaces.
constexpr size_t kMaxReaderViewsPerLeader = 10'000;

// The views of a reader count only toward its own limit, so they make no other caller fail.
Status CheckViewLimit(LogSession& session, const ShardLeader& shard,
                      const std::string& reader_principal) {
  if (reader_principal.empty()) {
    return shard.views().table().CountLeases(reader_principal) < kMaxViewsPerNamespace
               ? Status()
               : MakeError(StatusCode::kTooLarge, "namespace {} has the maximum of {} open views",
                           QuoteText(GetNamespaceOfShard(shard.namespace_name())),
                           kMaxViewsPerNamespace);
  }
  size_t view_count = 0;
  for (const ShardId& id : session.viewed_shards()) {
    if (const ShardLeaderPointer viewed = session.Find(id)) {
      view_count += viewed->views().table().CountLeases(reader_principal);
    }
  }
  return view_count < kMaxReaderViewsPerLeader
             ? Status()
             : MakeError(StatusCode::kTooLarge,
                         "{} has the maximum of {} open views on the leader of namespace {}",
                         QuoteText(reader_principal), kMaxReaderViewsPerLeader,
                         QuoteText(GetNamespaceOfShard(shard.namespace_name())));
}

Result<pb::Reply> PlanOpening(LogSession& session, ShardLeader& shard, const pb::Request& request,
                              Change& change) {
  const pb::ViewStep& step = request.shard().view();
  pb::Request cut;
  cut.set_generation(request.generation());
  cut.mutable_cut();
  pb::Reply reply = shard.control().InterceptRead(cut, shard.state()).value_or(pb::Reply());
  if (reply.code() == pb::Reply::OK && !step.has_cut() && !reply.shard().intents().empty()) {
    reply.set_code(pb::Reply::IN_DOUBT);
  }
  if (reply.code() != pb::Reply::OK) {
    return reply;
  }
  const ViewTable& table = shard.views().table();
  if (step.lease_ms() == 0 || step.lease_ms() > kMaxViewLeaseMs) {
    return MakeError(StatusCode::kInvalidArgument, "lease_ms is {}", step.lease_ms());
  }
  if (table.FindLease(step.id()) != nullptr) {  // A duplicate must not move the view.
    return MakeError(StatusCode::kUnavailable, "the view is open already");
  }
  if (const ViewTable::Entry* replaced = table.FindLease(step.replaced_id())) {
    change.removed.push_back(replaced->part);
  } else {
    DEED_RETURN_IF_ERROR(CheckViewLimit(session, shard, step.reader_principal()));
  }
  pb::View& view = *reply.mutable_shard()->add_views() = session.CreateView(shard);
  // S81: the targets of a pending split, join or transfer may have removed its parts already.
  for (const auto& [try_id, lock] : shard.control().locks().locks()) {
    if (lock.state == LockTable::State::kPrepared && PassesRuns(lock.mode)) {
      view.set_epoch(std::min(view.epoch(), lock.intent.epoch()));
    }
  }
  view.set_id(step.id());
  view.set_lease_ms(step.lease_ms());
  view.set_reader_principal(step.reader_principal());
  if (shard.control().IsFirstShard() && shard.control().properties().has_version()) {
    *view.mutable_properties() = shard.control().properties();
  }
  change.added = CreateNewViewParts(shard.state().part_table(), view);
  return reply;
}

// S117. Adds the positions, epochs and inheritances of the views that `inheritance` stands for.
void ListSourceViews(const ShardLeader& shard, const pb::View::Inheritance& inheritance,
                     pb::ShardReply& reply) {
  // Until its resolution, the source can still open a view of an earlier position.
  if (shard.control().locks().locks().contains(inheritance.try_id())) {
    reply.add_views()->mutable_position()->set_index(inheritance.max_source_index());
  }
  for (const auto& [view_id, entry] : shard.views().table().leases()) {
    if (entry.view.position().index() <= inheritance.max_source_index()) {
      pb::View& view = *reply.add_views();
      view.mutable_position()->set_index(entry.view.position().index());
      view.set_epoch(entry.view.epoch());
      if (entry.view.has_inheritance()) {
        *view.mutable_inheritance() = entry.view.inheritance();
      }
    }
  }
}

pb::Reply PlanLaterStep(LogSession& session, ShardLeader& shard, const pb::ViewStep& step,
                        Change& change) {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  if (step.action() == pb::ViewStep::FIND_INHERITED) {
    ListSourceViews(shard, step.inheritance(), *reply.mutable_shard());
  } else if (const ViewTable::Entry* entry = shard.views().table().FindLease(step.id())) {
    pb::View& view = *reply.mutable_shard()->add_views() = entry->view;
    change.removed.push_back(entry->part);
    if (step.action() == pb::ViewStep::RENEW) {
      if (!view.has_opening_time_ms()) {
        view.set_opening_time_ms(view.time_ms());
      }
      view.set_time_ms(session.CreateView(shard).time_ms());
      change.added.push_back(CreateViewPart(view));
      AddSharedAttributes(shard.state().part_table(), view);
    }
  }
  return reply;
}

}  // namespace

Task<Result<pb::Reply>> ServeViewRequest(LogSession& session, ShardLeaderPointer shard,
                                         const pb::Request& request, TimePoint deadline) {
  const pb::ViewStep& step = request.shard().view();
  Change change = shard->CreateChange();
  change.header.set_is_relocation(true);
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                           step.action() == pb::ViewStep::OPEN
                               ? PlanOpening(session, *shard, request, change)
                               : Result(PlanLaterStep(session, *shard, step, change)));
  if (reply.code() != pb::Reply::OK) {
    co_return reply;
  }
  const bool is_changed = !change.removed.empty() || !change.added.empty();
  const uint64_t position =
      is_changed ? session.Append({.changes = {std::move(change)}}) : shard->appended_position();
  if (!is_changed) {  // S15
    DEED_CO_RETURN_IF_ERROR(co_await session.head().ProveOpen(deadline));
  }
  DEED_CO_RETURN_IF_ERROR(co_await session.writer().WaitUntilEffective(position, deadline));
  co_return reply;
}

}  // namespace deed
