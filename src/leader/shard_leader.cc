#include "leader/shard_leader.h"

#include <utility>

#include "base/errors.h"
#include "catalog/queries.h"

namespace deed {

ShardLeader::ShardLeader(ShardReplica replica, uint64_t term, RetentionClock& retention,
                         TimePoint now)
    : replica_(std::move(replica)), retention_(retention), adoption_time_(now) {
  replica_.Promote(term);
}

Change ShardLeader::CreateChange() const {
  Change change;
  change.header.set_namespace_name(namespace_name());
  change.header.set_term(term());
  return change;
}

void ShardLeader::Apply(const Change& change, const pb::Slot& slot, uint64_t effective_position) {
  recent_removals_.Add(change, slot.sequence());
  replica_.ApplyAppended(change, slot);
  unproven_edits_.Add(change, appended_position(), effective_position);
}

ShardLeader::Answer ShardLeader::AnswerUnproven(const pb::Request& request) const {
  const pb::Request::Resolve& resolve = request.resolve();
  Answer answer{.position = appended_position()};
  if (request.has_resolve()) {
    answer.part = FindCurrentPart(state(), resolve);
    answer.position = unproven_edits_.GetLastPosition(resolve.name());
  }
  answer.reply =
      answer.part != nullptr
          ? MakeReply(pb::Reply::OK)
          : AnswerQuery(state(), request, retention_.GetMinRemovalTimeMs(adoption_time_));
  if (answer.reply.has_removal_slot()) {
    answer.part = recent_removals_.Find(resolve.name(), resolve.version(),
                                        answer.reply.removal_slot().sequence());
  }
  return answer;
}

void ShardLeader::ExpireRemovals() {
  replica_.DropRemovalsBefore(retention_.GetMinRemovalTimeMs(adoption_time_));
}

void ShardLeader::Unlock() {
  DEED_CHECK(lock_count_ > 0 && !is_released());
  --lock_count_;
}

}  // namespace deed
