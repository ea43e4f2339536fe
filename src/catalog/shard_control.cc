#include "catalog/shard_control.h"

#include <algorithm>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/queries.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"

namespace deed {
namespace {

using Lock = LockTable::Lock;

void AddIntent(const Lock& lock, pb::Reply& reply) {
  pb::Intent& intent = *reply.mutable_shard()->add_intents();
  intent.set_try_id(lock.intent.try_id());
  intent.set_home_shard(lock.intent.home_shard());
}

pb::Reply MakeInDoubtReply(const Lock& lock) {
  pb::Reply reply = MakeReply(pb::Reply::IN_DOUBT);
  AddIntent(lock, reply);
  return reply;
}

}  // namespace

ShardControl::ShardControl(std::string_view shard_name, const NamespaceState& state)
    : namespace_name_(GetNamespaceOfShard(shard_name)), number_(GetShardNumber(shard_name)) {
  // The control parts sort first.
  for (auto entry = state.parts().begin();
       entry != state.parts().end() && IsControlName(entry->second->name()); ++entry) {
    AddControlPart(*entry->second);
  }
}

bool ShardControl::Apply(const Change& change) {
  if (!change.header.is_relocation()) {
    return false;
  }
  bool is_changed = false;
  for (const PartPointer& part : change.removed) {
    if (part->name().starts_with(kIntentPrefix)) {
      if (const Lock* lock = locks_.Find(ParseTryId(part->name()))) {
        key_reservations_.Erase(lock->intent);
      }
      locks_.Erase(ParseTryId(part->name()));
      is_changed = true;
    } else if (part->name().starts_with(kDecisionPrefix)) {
      decisions_.erase(ParseTryId(part->name()));
    }
  }
  for (const PartPointer& part : change.added) {
    if (IsControlName(part->name())) {
      AddControlPart(*part);
      is_changed = true;
    }
  }
  return is_changed;
}

void ShardControl::AddControlPart(const SerializedPart& part) {
  if (part.name() == kMapPartName) {
    ParseControlPart(part, map_);
  } else if (part.name() == kPropertiesPartName) {
    const auto properties = std::make_shared<pb::Properties>();
    ParseControlPart(part, *properties);
    properties_ = properties;
  } else if (part.name().starts_with(kDecisionPrefix)) {
    ParseControlPart(part, decisions_[ParseTryId(part.name())]);
  } else if (part.name().starts_with(kIntentPrefix)) {
    Lock lock{.state = LockTable::State::kPrepared};
    ParseControlPart(part, lock.intent);
    if (const Lock* granted = locks_.Find(lock.intent.try_id())) {
      lock.mode = granted->mode;
      lock.token = granted->token;
      lock.inquiry_time = granted->inquiry_time;
      locks_.Erase(lock.intent.try_id());
    }
    if (lock.intent.has_map()) {
      lock.mode = pb::ShardRequest::RESHARD;
    } else if (lock.intent.has_transfer()) {
      lock.mode = pb::ShardRequest::TRANSFER;
    }
    if (const uint64_t count = lock.intent.version_count(); count > 0) {
      reserved_index_ = std::max(
          reserved_index_, AdvanceIndex(number_, lock.intent.first_version().index() - 1, count));
    }
    key_reservations_.Add(lock.intent);
    locks_.Add(std::move(lock));
  }
}

bool ShardControl::IsSoleShard() const {
  return number_ == 0 && GetShardNumbers(map_, GetCurrentGeneration(map_)).size() == 1;
}

bool ShardControl::OwnsName(std::string_view name) const {
  return GetShardOfName(map_, GetCurrentGeneration(map_), name) == number_;
}

bool ShardControl::IsInGeneration(uint32_t generation) const {
  return std::ranges::count(GetShardNumbers(map_, generation), number_) > 0;
}

bool ShardControl::IsFirstShard() const {
  return number_ == GetShardNumbers(map_, GetCurrentGeneration(map_)).front();
}

bool ShardControl::OwnsScope(const pb::Scope& scope) const {
  const bool is_only_shard =
      number_ == 0 && GetShardNumbers(map_, GetCurrentGeneration(map_)).size() == 1;
  return (scope.prefixes().empty() || is_only_shard) &&
         std::ranges::all_of(scope.names(), [this](const auto& name) { return OwnsName(name); });
}

bool ShardControl::IsHomeOf(const pb::Request& request) const {
  if (!request.execute().mutations().empty()) {
    return GetHomeShard(map_, namespace_name_, request.execute()) == number_;
  }
  // The caller asks all shards of `request.generation()`, which therefore must be the right one.
  const uint32_t generation = GetGenerationOfId(
      map_, request.has_execute() ? request.execute().operation_id() : request.find_operation_id());
  return generation == request.generation() && IsInGeneration(generation);
}

bool ShardControl::IsResharding() const {
  return locks_.FindPrefixLock([](const Lock& lock) {
    return lock.mode == pb::ShardRequest::RESHARD && lock.state != LockTable::State::kQueued;
  }) != nullptr;
}

bool ShardControl::AreRunsLocked() const {
  return locks_.FindPrefixLock([](const Lock& lock) {
    return PassesRuns(lock.mode) && lock.state != LockTable::State::kQueued;
  }) != nullptr;
}

std::optional<pb::Reply> ShardControl::InterceptRead(const pb::Request& request,
                                                     const NamespaceState& state) const {
  const auto is_in_doubt = [&](const Lock& lock) {
    return lock.state == LockTable::State::kPrepared &&
           std::ranges::count(request.undecided_try_ids(), lock.intent.try_id()) == 0;
  };
  const uint32_t generation = GetCurrentGeneration(map_);
  if (request.has_cut()) {
    pb::Reply reply =
        request.generation() == generation ? MakeReply(pb::Reply::OK) : MakeWrongShardReply();
    *reply.mutable_shard()->mutable_position() = state.lineage().GetPosition(state.last_index());
    reply.mutable_shard()->set_position_time_ms(state.timeline().GetLastTimeMs());
    reply.mutable_shard()->set_max_commit_time_ms(state.timeline().message().max_commit_time_ms());
    ListIntents(reply);
    if (const PartPointer part = state.FindPart(kCutPartName);
        part != nullptr && request.cut().reads_published_cut()) {
      ParseControlPart(*part, *reply.mutable_shard()->mutable_published_cut());
    }
    return reply;
  }
  if (IsPlain() || request.has_lookup() || request.has_history() || request.has_view_query() ||
      request.list().has_position() || request.resolve().is_from_history() ||
      (IsInternalName(request.resolve().name()) &&
       request.resolve().name() != kPropertiesPartName)) {
    return std::nullopt;
  }
  const Lock* lock = nullptr;  // S42
  bool is_right_shard = false;
  if (request.has_resolve()) {
    lock = locks_.FindWriter(request.resolve().name(), is_in_doubt);
    is_right_shard = OwnsName(request.resolve().name());
  } else if (request.has_list()) {
    pb::Scope scope;
    scope.add_prefixes(request.list().prefix());
    lock = locks_.FindWriter(scope, is_in_doubt);
    is_right_shard = OwnsScope(scope);
  } else if (request.has_find_live_parts()) {
    pb::Scope scope;
    scope.add_prefixes("");
    lock = locks_.FindOverlap(scope, [&](const Lock& other) {
      return (other.intent.has_map() ||
              other.intent.operation_id() == request.find_live_parts().operation_id()) &&
             is_in_doubt(other);
    });
    is_right_shard = request.generation() == generation;
  } else {
    lock = locks_.FindPrefixLock(
        [&](const Lock& other) { return other.intent.has_map() && is_in_doubt(other); });
    is_right_shard = IsHomeOf(request);
  }
  if (lock != nullptr) {
    return MakeInDoubtReply(*lock);
  }
  return is_right_shard ? std::nullopt : std::optional(MakeWrongShardReply());
}

pb::Reply ShardControl::MakeWrongShardReply() const {
  pb::Reply reply = MakeReply(pb::Reply::WRONG_SHARD);
  *reply.mutable_shard()->mutable_map() = map_;
  return reply;
}

std::optional<uint64_t> ShardControl::FindDecidedTry(const pb::Receipt& receipt) const {
  for (const auto& [try_id, decision] : decisions_) {
    if (!decision.operation_id().empty() && decision.operation_id() == receipt.operation_id()) {
      return try_id;
    }
  }
  return std::nullopt;
}

void ShardControl::RecordDecisions(const pb::Request& request) {
  if (request.has_list() && request.list().has_position()) {
    return;  // Its try ids come from a caller's token, which proves nothing.
  }
  for (const uint64_t try_id : request.committed_try_ids()) {
    if (Lock* lock = locks_.Find(try_id)) {
      lock->is_decided = true;
    }
  }
}

void ShardControl::ListIntents(pb::Reply& reply) const {
  for (const auto& [try_id, lock] : locks_.locks()) {
    if (lock.state == LockTable::State::kPrepared) {
      AddIntent(lock, reply);
    }
  }
}

}  // namespace deed
