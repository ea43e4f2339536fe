#include "fsck/fsck_cut.h"

#include <vector>

#include "attempt/listing.h"
#include "attempt/register.h"
#include "format/keys.h"
#include "gc/index_root.h"
#include "log/log_evidence.h"
#include "log/members.h"

namespace deed {
namespace {

constexpr size_t kConcurrentLogReadCount = 16;

}  // namespace

Task<Result<std::set<LogId>>> ReadRegisteredLogs(FsckContext& context) {
  std::set<LogId> logs;
  for (const auto& [id, log] : context.survey.logs) {
    if (log.is_membership_lost ||
        (log.is_registered && !context.survey.damaged_shard_indexes.empty())) {
      logs.insert(id);
    }
  }
  if (!context.survey.damaged_shard_indexes.empty()) {
    co_return logs;
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<pb::Member> members,
      co_await ReadMembers(context.pool, context.member_shard_count, context.GetDeadline()));
  for (const pb::Member& member : members) {
    logs.insert({member.log_id()});
  }
  co_return logs;
}

Task<Result<std::set<std::string>>> ListShardNames(FsckContext& context) {
  std::set<std::string> names;
  for (const std::string_view prefix : {std::string_view(), kBindingMarkerPrefix}) {
    const auto add_name = [&](const ListedObject& listed) {
      if (const std::optional<std::string> name =
              ParseBindingKey(listed.key.substr(prefix.size()))) {
        names.insert(*name);
      }
    };
    DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(
        context.pool, {.prefix = std::string(prefix) + GetBindingKeyPrefix("")}, add_name,
        context.timeout));
  }
  co_return names;
}

Task<Result<SegmentPointer>> ReadFoldedSegment(FsckContext& context, LogId log, uint64_t sequence) {
  const std::string key = ObjectId::ForSegment(log, sequence).ToKey();
  const Result<SlotObject> slot =
      co_await ReadSlot(context.pool, log, sequence, context.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(RequireExistence(slot.status(), key));
  if (slot->segment == nullptr) {
    co_return MakeError(StatusCode::kCorrupt, "{} is a seal below the floor of its log", key);
  }
  co_return slot->segment;
}

Task<Result<Cut>> ReadCurrentCut(FsckContext& context, Cut committed) {
  DEED_CO_ASSIGN_OR_RETURN(const std::set<LogId> registered, co_await ReadRegisteredLogs(context));
  const std::vector<LogId> logs(registered.begin(), registered.end());
  const auto advance = [&](size_t index) -> Task<Status> {
    const LogId log = logs[index];
    const Result<Revision<pb::Head>> head =
        co_await FindRegister<pb::Head>(context.pool, GetHeadKey(log), context.GetDeadline());
    if (!head.ok()) {
      // The trace reports a damaged head.
      co_return head.code() == StatusCode::kCorrupt ? Status() : head.status();
    }
    if (head->value.state() == pb::Head::RETIRED) {
      // The collector releases its references to a sealed log. Of any other, nothing is counted.
      if (!committed[log].has_sealed()) {
        committed.erase(log);
      }
    } else if (head->exists()) {
      pb::LogCut& entry = committed[log];
      entry.set_log_id(log.value);
      // The head of a sealed log advances only if a repair has undone its rollback.
      if (head->value.checkpoint_number() > entry.checkpoint_number()) {
        entry.clear_sealed();
        entry.set_checkpoint_number(head->value.checkpoint_number());
        entry.set_position(head->value.floor());
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await context.RunPhase("reading heads", logs.size(), kConcurrentLogReadCount, advance));
  co_return committed;
}

}  // namespace deed
