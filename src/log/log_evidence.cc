#include "log/log_evidence.h"

#include "attempt/listing.h"
#include "attempt/resolver.h"
#include "format/keys.h"

namespace deed {
namespace {

constexpr std::string_view kLostSegmentDescription = ": a proven segment is missing from the store";
constexpr std::string_view kForkDescription =
    " has two versions, from a process whose memory was restored; unless that process still runs, "
    "run `deed repair`";

}  // namespace

ObjectBody EncodeRegistration(const pb::Member& member, const pb::Pool& settings) {
  pb::Registration registration;
  *registration.mutable_member() = member;
  *registration.mutable_pool() = settings;
  return {ObjectKind::kRegistration, registration.SerializeAsString()};
}

Task<Status> CreateRegistration(PoolAccess& pool, const pb::Member& member,
                                const pb::Pool& settings, TimePoint deadline) {
  return EnsureObject(pool, GetRegistrationKey({member.log_id()}),
                      EncodeRegistration(member, settings), deadline);
}

Task<Result<pb::Registration>> ReadRegistration(PoolAccess& pool, LogId log, TimePoint deadline) {
  return ReadMessage<pb::Registration>(pool, GetRegistrationKey(log), ObjectKind::kRegistration,
                                       deadline);
}

Task<Result<std::vector<LogId>>> ListRegistrations(PoolAccess& pool, Duration page_timeout) {
  std::vector<LogId> logs;
  const auto add_log = [&](const ListedObject& object) {
    if (const std::optional<LogId> log = ParseRegistrationKey(object.key)) {
      logs.push_back(*log);
    }
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ListAllObjects(pool, {.prefix = kRegistrationDirectory}, add_log, page_timeout));
  co_return logs;
}

Task<Result<Revision<pb::Head>>> FindHead(PoolAccess& pool, LogId log, TimePoint deadline) {
  Result<Revision<pb::Head>> head =
      co_await FindRegister<pb::Head>(pool, GetHeadKey(log), deadline);
  if (!head.ok() || head->exists()) {
    co_return head;
  }
  const Status registration = (co_await ReadRegistration(pool, log, deadline)).status();
  if (registration.code() == StatusCode::kMissingObject) {
    co_return head;
  }
  DEED_CO_RETURN_IF_ERROR(registration);
  // Both may have been created since the first read.
  co_return co_await ReadRegister<pb::Head>(pool, GetHeadKey(log), deadline);
}

Status CheckHeadFollowsCut(const pb::Head& head, const pb::LogCut& cut) {
  const LogId log{cut.log_id()};
  if (cut.has_sealed() && head.state() == pb::Head::OPEN) {
    return MakeUnfencedHeadError(log, cut.sealed().seal_position());
  }
  if (head.checkpoint_number() < cut.checkpoint_number()) {
    return MakeError(StatusCode::kCorrupt,
                     "{} is outdated: it names checkpoint {}, but the collector has folded {}",
                     GetHeadKey(log), head.checkpoint_number(), cut.checkpoint_number());
  }
  return {};
}

Status MakeUnfencedHeadError(LogId log, uint64_t seal_position) {
  return MakeError(StatusCode::kCorrupt, "{} is outdated: it is open, but slot {} holds a seal",
                   GetHeadKey(log), seal_position);
}

Status MakeForkError(LogId log, uint64_t sequence) {
  return MakeError(StatusCode::kUnavailable, "{}{}", ObjectId::ForSegment(log, sequence).ToKey(),
                   kForkDescription);
}

bool IsForkError(const Status& status) { return status.message().ends_with(kForkDescription); }

Status MakeLostSegmentError(LogId log, uint64_t sequence) {
  return MakeError(StatusCode::kCorrupt, "{}{}", ObjectId::ForSegment(log, sequence).ToKey(),
                   kLostSegmentDescription);
}

bool IsLostSegmentError(const Status& status) {
  return status.message().contains(kLostSegmentDescription);
}

}  // namespace deed
