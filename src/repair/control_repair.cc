#include "repair/control_repair.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <vector>

#include "attempt/replacement.h"
#include "format/keys.h"
#include "gc/control.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "log/log_options.h"
#include "log/members.h"
#include "pool/pool_setup.h"
#include "repair/partial_log.h"

namespace deed {
namespace {

constexpr const char* kStopReason = "`deed repair` has not finished";

// A checkpoint that its writer never named may hold unproven records. Their outcomes are
// unresolved, so they may take effect, unless a seal has ended the log before them. The cut of a
// sealed log has its last named checkpoint, unless the collector has read an outdated head.
Task<Result<pb::Head>> RebuildHead(RepairContext& context, LogId id, const SurveyedLog& log) {
  const pb::LogCut cut = log.cut.value_or(pb::LogCut());
  pb::Head head;
  head.set_state(pb::Head::FENCED);
  head.set_has_writer(true);
  if (GetZonalSetNumber(id) == 0) {
    head.mutable_witness();  // The lost head may have named one (S202, S203).
  }
  head.set_checkpoint_number(cut.checkpoint_number());
  head.set_floor(cut.position());
  const bool is_cut_final =
      cut.has_sealed() &&
      log.checkpoint_numbers.upper_bound(cut.checkpoint_number() + kMaxUnnamedCheckpointCount) ==
          log.checkpoint_numbers.end();
  for (const uint64_t number : std::views::reverse(log.checkpoint_numbers)) {
    if (is_cut_final || number <= cut.checkpoint_number()) {
      break;
    }
    const Result<pb::Checkpoint> checkpoint =
        co_await ReadCheckpoint(context.pool, id, number, context.GetDeadline());
    if (IsDamage(checkpoint.code())) {
      // Naming an older one would hide the damage. The namespaces of the log are salvaged instead.
      head.set_checkpoint_number(number);
      break;
    }
    DEED_CO_RETURN_IF_ERROR(checkpoint.status());
    if (!log.seal_position || checkpoint->position() <= *log.seal_position) {
      head.set_checkpoint_number(number);
      head.set_floor(checkpoint->position());
      break;
    }
  }
  co_return head;
}

// The head may have been restored since the survey, so neither its state nor its checkpoint goes
// back.
Task<Status> StoreHead(RepairContext& context, LogId id, pb::Head rebuilt) {
  const auto replace = [&](pb::Head& head) {
    const bool is_outdated = head.checkpoint_number() < rebuilt.checkpoint_number();
    const bool has_earlier_state = head.state() < rebuilt.state();
    if (is_outdated || !head.has_writer() || rebuilt.state() == pb::Head::RETIRED) {
      head = rebuilt;
    } else if (has_earlier_state) {
      head.set_state(rebuilt.state());
    }
    return is_outdated || has_earlier_state;
  };
  co_return co_await RepairRegister<pb::Head>(context.pool, GetHeadKey(id), replace,
                                              context.GetDeadline());
}

Task<Status> RepairHead(RepairContext& context, LogId id, SurveyedLog& log) {
  // The collector has retired an outdated head. Only its checkpoint number is wrong, and the
  // records of the log may be collected, so it must not become fenced again.
  if (log.IsRetired() && !log.is_registered &&
      log.checkpoint_numbers.upper_bound(log.head.checkpoint_number()) !=
          log.checkpoint_numbers.end()) {
    log.head.set_checkpoint_number(*log.checkpoint_numbers.rbegin());
    co_return co_await context.RunAction(GetHeadKey(id), "rebuild the head as retired",
                                         StoreHead(context, id, log.head));
  }
  DEED_CO_ASSIGN_OR_RETURN(log.head, co_await RebuildHead(context, id, log));
  co_return co_await context.RunAction(
      GetHeadKey(id),
      fmt::format("rebuild the head as fenced at checkpoint {}", log.head.checkpoint_number()),
      StoreHead(context, id, log.head));
}

// Only a retirement removes a sealed log from its member shard and from the cut, and deletes its
// registration. Until that deletion, the index lists it. The collected slots of any other log would
// be lost.
bool WasRetired(const PoolSurvey& survey, LogId id, const SurveyedLog& log) {
  return log.is_membership_lost && survey.damaged_shard_indexes.empty() && survey.is_cut_known &&
         !survey.is_state_damaged && !log.cut &&
         (!log.has_registration || survey.retired_logs.contains(id)) && log.seal_position &&
         log.listed_slot_count < *log.seal_position;
}

Task<Status> RestoreRetiredHead(RepairContext& context, LogId id, SurveyedLog& log) {
  PartialLog contents(context.fsck, id, log);
  DEED_CO_RETURN_IF_ERROR(co_await contents.Scan());
  const pb::LogCut::Sealed end = contents.DescribeEnd();
  log.head.Clear();
  log.head.set_state(pb::Head::RETIRED);
  log.head.set_has_writer(true);
  log.head.set_floor(end.seal_position());
  if (GetZonalSetNumber(id) == 0) {
    log.head.set_tail_position(0);  // The last floor is unknown (S203).
  }
  *log.head.mutable_extra_seals() = end.extra_seals();
  if (!log.checkpoint_numbers.empty()) {
    log.head.set_checkpoint_number(*log.checkpoint_numbers.rbegin());
  }
  log.is_membership_lost = false;
  co_return co_await context.RunAction(GetHeadKey(id), "rebuild the head as retired",
                                       StoreHead(context, id, log.head));
}

Task<Status> RepairMemberShard(RepairContext& context, uint32_t index,
                               const std::vector<pb::Member>& members) {
  const auto add_members = [&](pb::MemberShard& shard) {
    std::set<uint64_t> log_ids;
    for (const pb::Member& member : shard.members()) {
      log_ids.insert(member.log_id());
    }
    const int old_count = shard.members_size();
    for (const pb::Member& member : members) {
      if (!log_ids.contains(member.log_id())) {
        *shard.add_members() = member;
      }
    }
    return shard.members_size() > old_count;
  };
  const std::string key = GetMemberShardKey(index);
  co_return co_await context.RunAction(
      key, fmt::format("rebuild the member shard, and register {} logs again", members.size()),
      RepairRegister<pb::MemberShard>(context.pool, key, add_members, context.GetDeadline()));
}

}  // namespace

// Two repairs must not leave the nodes with two secrets.
Task<Status> ReplaceSecret(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<VersionToken> token,
                           co_await ReadVersionToken(pool, kPeerSecretKey, deadline));
  if (const Status status = (co_await ReadSecret(pool, deadline)).status();
      !IsDamage(status.code())) {
    co_return status;
  }
  co_return co_await ReplaceObject(
      pool, kPeerSecretKey, token,
      {ObjectKind::kPeerSecret, GenerateSecret(pool.runtime).SerializeAsString()}, deadline);
}

Task<Result<std::optional<pb::Pool>>> FindSettingsCopy(PoolAccess& pool, Duration timeout) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<LogId> logs,
                           co_await ListRegistrations(pool, timeout));
  std::optional<pb::Pool> settings;
  for (const LogId log : logs) {
    const Result<pb::Registration> registration =
        co_await ReadRegistration(pool, log, pool.runtime.GetTime() + timeout);
    if (!IsDamage(registration.code())) {
      DEED_CO_RETURN_IF_ERROR(registration.status());
      settings = registration->pool();
    }
    // The copy of a log from before the upgrade would make the next node repeat the upgrade.
    if (settings && !IsEarlierFormat(settings->format_version(), pool.guard->process_version())) {
      break;
    }
  }
  co_return settings;
}

Task<Status> KeepCollectorStopped(RepairContext& context) {
  return StopCollector(context.pool, kStopReason, context.GetDeadline());
}

Task<Status> StopCollectorForRepair(RepairContext& context) {
  if (!context.fsck.survey.is_state_damaged) {
    co_return context.options.is_dry_run ? Status() : co_await KeepCollectorStopped(context);
  }
  // The round after the newest stored one may have been announced.
  const Epoch round = context.fsck.survey.newest_round + 1;
  const auto replace = [&](pb::CollectorState& state) {
    const bool is_outdated = state.committed_round() < round;
    state.set_announced_round(round);
    state.set_committed_round(round);
    state.set_deleted_round(round);
    state.clear_index();
    state.clear_previous_index();
    // Running actors then measure the pool clock from this write.
    state.clear_writer_actor_id();
    state.set_write_count(context.pool.runtime.GetWallTimeMs());
    // S187: the lost state may have had a later erasure than the one that a disk cache knows.
    state.set_finished_erasure_id(context.pool.CreateUniqueId());
    state.set_stop_reason(kStopReason);
    // The list of damaged blobs is lost, so uploads trust none until fsck has verified all data.
    state.mutable_blob_damage()->set_min_trusting_pin(std::numeric_limits<Epoch>::max());
    return is_outdated;
  };
  co_return co_await context.RunAction(
      kCollectorStateKey, fmt::format("rebuild the collector's state at round {}", round),
      RepairRegister<pb::CollectorState>(context.pool, kCollectorStateKey, replace,
                                         context.GetDeadline()));
}

Task<Status> RepairWriteOnceObjects(RepairContext& context) {
  const auto restore = [&](const std::string& key, std::string description, ObjectBody body) {
    return context.RunAction(
        key, std::move(description),
        RestoreObject(context.pool, key, std::move(body), context.GetDeadline()));
  };
  if (context.fsck.survey.is_secret_damaged) {
    DEED_CO_RETURN_IF_ERROR(co_await context.RunAction(
        kPeerSecretKey, "create a new secret, which running nodes adopt by themselves",
        ReplaceSecret(context.pool, context.GetDeadline())));
  }
  for (const ZonalDamage& damage : context.fsck.survey.zonal_damages) {
    DEED_CO_RETURN_IF_ERROR(
        co_await context.RunAction(damage.key, "restore the description of the zonal buckets",
                                   RepairZonalDamage(context.pool, damage, context.GetDeadline())));
  }
  for (const auto& [id, log] : context.fsck.survey.logs) {
    for (const uint64_t slot : log.damaged_seals) {
      DEED_CO_RETURN_IF_ERROR(co_await restore(ObjectId::ForSegment(id, slot).ToKey(),
                                               "restore the seal",
                                               EncodeSeal(slot, log.min_end_position)));
    }
    if (log.is_registration_damaged) {
      DEED_CO_RETURN_IF_ERROR(co_await restore(GetRegistrationKey(id), "restore the registration",
                                               EncodeRegistration(log.member, context.settings)));
    }
  }
  co_return Status();
}

Task<Status> RepairLogRegisters(RepairContext& context) {
  std::map<uint32_t, std::vector<pb::Member>> lost_members;
  for (const uint32_t index : context.fsck.survey.damaged_shard_indexes) {
    lost_members.try_emplace(index);
  }
  for (auto& [id, log] : context.fsck.survey.logs) {
    if (WasRetired(context.fsck.survey, id, log)) {
      DEED_CO_RETURN_IF_ERROR(co_await RestoreRetiredHead(context, id, log));
    } else if (log.is_head_damaged) {
      DEED_CO_RETURN_IF_ERROR(co_await RepairHead(context, id, log));
    }
    // If the log was retired, and only its head was outdated, it is retired again.
    if (log.is_membership_lost) {
      lost_members[GetMemberShardIndex(log.member.server_id(), context.fsck.member_shard_count)]
          .push_back(log.member);
    }
  }
  for (const auto& [index, members] : lost_members) {
    DEED_CO_RETURN_IF_ERROR(co_await RepairMemberShard(context, index, members));
  }
  co_return Status();
}

}  // namespace deed
