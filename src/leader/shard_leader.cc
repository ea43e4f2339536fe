#include "leader/shard_leader.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "catalog/lookup.h"
#include "catalog/queries.h"
#include "pool/pool_periods.h"

namespace deed {
namespace {

// Call it before `control` releases the locks of these intents.
void RecordResolvedIntents(const Change& change, ShardControl& control, WriteHistory& history) {
  if (!history.is_started()) {
    return;
  }
  for (const PartPointer& part : change.removed) {
    if (!part->name().starts_with(kIntentPrefix)) {
      continue;
    }
    if (const LockTable::Lock* lock = control.locks().Find(ParseTryId(part->name()))) {
      history.RecordWrite(lock->intent.scope());
    }
  }
}

}  // namespace

ShardLeader::ShardLeader(ShardReplica replica, uint64_t term, RetentionClock& retention,
                         TimePoint now)
    : replica_(std::move(replica)), retention_(retention), adoption_time_(now) {
  replica_.Promote(term);
  if (state().lineage().HasOldLogs()) {  // A command ends before its periodic call.
    ExpireRemovals();
  }
}

Change ShardLeader::CreateChange() const {
  Change change;
  change.header.set_namespace_name(namespace_name());
  change.header.set_term(term());
  return change;
}

void ShardLeader::Apply(const Change& change, const pb::Slot& slot, uint64_t effective_position) {
  recent_removals_.Add(change, slot.sequence());
  const uint64_t prior_index = state().last_index();
  replica_.ApplyAppended(change, slot);
  unproven_edits_.AddPriorIndex(prior_index, appended_position(), effective_position);
  ++change_count_;
  unproven_edits_.Add(change, appended_position(), effective_position);
  RecordResolvedIntents(change, control_, gate_.write_history());
  if (control_.Apply(change)) {
    gate_.NotifyChange();
  }
  if (const std::shared_ptr<ChangeTap> tap = tap_.lock()) {
    tap->AddChange(change, slot);
  }
}

std::shared_ptr<ChangeTap> ShardLeader::OpenTap(size_t max_part_count) {
  auto tap = std::make_shared<ChangeTap>(state().lineage().GetPosition(state().last_index()),
                                         max_part_count);
  tap_ = tap;
  return tap;
}

ShardLeader::Answer ShardLeader::AnswerUnproven(const pb::Request& request,
                                                BlockSet& blocks) const {
  const pb::Request::Resolve& resolve = request.resolve();
  Answer answer{.position = appended_position()};
  if (std::optional<pb::Reply> reply = control_.InterceptRead(request, state())) {
    answer.reply = *std::move(reply);
    // The caller acts on these only after another read.
    answer.needs_proof =
        answer.reply.code() == pb::Reply::OK && request.cut().round() == pb::CutRequest::VERIFY;
    return answer;
  }
  if (request.has_lookup()) {  // S64
    answer.reply = AnswerLookup(state(), control_, request.lookup(), blocks);
    answer.position = 0;
    for (const pb::LookupRequest::Entry& entry : request.lookup().entries()) {
      answer.position = std::max(answer.position, GetUnprovenPosition(entry.name()));
    }
    return answer;
  }
  if (request.has_list()) {
    answer.reply = AnswerListing(request.list(), blocks);
    return answer;
  }
  if (request.has_resolve()) {
    answer.part = FindCurrentPart(state(), resolve, blocks);
    answer.position = unproven_edits_.GetLastPosition(resolve.name());
  }
  if (answer.part == nullptr && resolve.has_version()) {
    answer.part = FindReferencedPart(state(), resolve, blocks);
    answer.position = answer.part == nullptr ? answer.position : appended_position();
  }
  answer.part = PrepareForCopy(state(), resolve, std::move(answer.part));
  answer.reply =
      answer.part != nullptr
          ? MakeReply(pb::Reply::OK)
          : AnswerQuery(state(), request, retention_.GetMinRemovalTimeMs(adoption_time_), blocks);
  if (answer.reply.has_removal_slot()) {
    answer.part = recent_removals_.Find(resolve.name(), resolve.version(),
                                        answer.reply.removal_slot().sequence());
  }
  return answer;
}

pb::Reply ShardLeader::AnswerListing(const pb::Request::List& list, BlockSet& blocks) const {
  pb::Reply reply = AnswerList(
      state(), list, {GetMinHistoryTimeMs(), recent_removals_.max_uncached_position()}, blocks);
  if (reply.has_listing() && !reply.listing().is_from_view()) {
    RemovedEntries entries(list);
    recent_removals_.CollectPartsAt(reply.listing().position().index(), entries);
    entries.CopyTo(*reply.mutable_listing());
  }
  return reply;
}

// A segment that the reply names may still be unproven.
bool ShardLeader::IsProvenPage(const pb::Request& request, const pb::Reply& reply) const {
  return request.list().has_position() && request.list().position().index() <= proven_index_ &&
         reply.has_listing() && reply.listing().removal_segments().empty();
}

// The unproven records of a deposed or restored leader may have the indexes of other commits.
bool ShardLeader::AcceptMinPosition(const pb::Request& request, uint64_t effective_position,
                                    pb::Reply& reply) const {
  if (!request.lookup().has_min_position()) {
    return false;
  }
  const pb::ShardPosition& bound = request.lookup().min_position();
  const Lineage& lineage = state().lineage();
  const uint64_t effective_index =
      unproven_edits_.FindProvenIndex(effective_position).value_or(state().last_index());
  // A history with a later position of the same log contains the earlier ones too.
  const uint64_t known_index = std::max(bound.index(), lineage.min_index());
  if (bound.index() > 0 && (known_index > effective_index ||
                            lineage.GetPosition(known_index).log_id() != bound.log_id())) {
    return false;
  }
  if (control_.IsSoleShard() &&
      effective_index >= std::max(lineage.min_index(), state().timeline().message().move_index())) {
    *reply.mutable_shard()->mutable_position() = lineage.GetPosition(effective_index);
  }
  return true;
}

void ShardLeader::RecordProof(const pb::Reply& reply) {
  proven_index_ = std::max(
      {proven_index_, reply.listing().position().index(), reply.shard().position().index()});
  DEED_CHECK(proven_index_ <= state().last_index());
}

uint64_t ShardLeader::GetMinHistoryTimeMs() const {
  const uint64_t time_ms = retention_.GetMinRemovalTimeMs(adoption_time_);
  return time_ms - std::min(time_ms, kListingGraceMs);
}

void ShardLeader::ExpireRemovals() {
  const uint64_t min_time_ms = GetMinHistoryTimeMs();
  replica_.DropRemovalsBefore(min_time_ms);
  recent_removals_.DropBefore(min_time_ms);
}

}  // namespace deed
