#include "log/members.h"

#include <algorithm>

#include "attempt/register.h"
#include "format/keys.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

std::string GetShardKey(const pb::Member& member, uint32_t shard_count) {
  return GetMemberShardKey(GetMemberShardIndex(member.server_id(), shard_count));
}

auto FindMember(pb::MemberShard& shard, const pb::Member& member) {
  return std::find_if(shard.mutable_members()->begin(), shard.mutable_members()->end(),
                      [&](const pb::Member& other) { return other.log_id() == member.log_id(); });
}

}  // namespace

uint32_t GetMemberShardIndex(std::string_view server_id, uint32_t shard_count) {
  return ComputeCrc32c(server_id) % shard_count;
}

Task<Result<std::vector<pb::Member>>> RegisterLog(PoolAccess& pool, uint32_t shard_count,
                                                  pb::Member member, TimePoint deadline) {
  const auto add = [&](pb::MemberShard& shard) {
    const bool is_missing = FindMember(shard, member) == shard.mutable_members()->end();
    *shard.add_members() = member;
    return is_missing;
  };
  DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::MemberShard> shard,
                           co_await UpdateRegister<pb::MemberShard>(
                               pool, GetShardKey(member, shard_count), add, deadline));
  std::vector<pb::Member> earlier_logs;
  for (const pb::Member& other : shard.value.members()) {
    if (other.log_id() == member.log_id()) {
      break;
    }
    if (other.server_id() == member.server_id()) {
      earlier_logs.push_back(other);
    }
  }
  co_return earlier_logs;
}

Task<Status> UnregisterLog(PoolAccess& pool, uint32_t shard_count, pb::Member member,
                           TimePoint deadline) {
  const auto remove = [&](pb::MemberShard& shard) {
    const auto position = FindMember(shard, member);
    if (position == shard.mutable_members()->end()) {
      return false;
    }
    shard.mutable_members()->erase(position);
    return true;
  };
  co_return (co_await UpdateRegister<pb::MemberShard>(pool, GetShardKey(member, shard_count),
                                                      remove, deadline))
      .status();
}

Task<Result<std::vector<pb::Member>>> ReadMembers(PoolAccess& pool, uint32_t shard_count,
                                                  TimePoint deadline) {
  std::vector<pb::Member> members;
  const auto read_shard = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(
        const Revision<pb::MemberShard> shard,
        co_await ReadRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline));
    members.insert(members.end(), shard.value.members().begin(), shard.value.members().end());
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(pool.runtime, shard_count, 32, read_shard));
  std::ranges::sort(members, {}, &pb::Member::log_id);
  co_return members;
}

}  // namespace deed
