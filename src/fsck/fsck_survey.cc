#include "fsck/fsck_survey.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "attempt/replacement.h"
#include "format/keys.h"
#include "fsck/fsck_context.h"
#include "fsck/fsck_listing.h"
#include "gc/index_root.h"
#include "gc/round_evidence.h"
#include "log/log_evidence.h"
#include "log/log_options.h"
#include "log/members.h"
#include "log/segment.h"
#include "pool/pool_setup.h"
#include "runtime/combinators.h"
#include "zonal/mirrored_position.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 64;

// Evidence is always read before the object that it contradicts, so a concurrent change of an
// intact pool is never taken for damage.
class Surveyor {
 public:
  explicit Surveyor(FsckContext& context) : context_(context) {}

  Task<Status> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await CheckZonalConfig());
    DEED_CO_RETURN_IF_ERROR(co_await ListEvidence());
    DEED_CO_RETURN_IF_ERROR(co_await ReadCut());
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, context_.member_shard_count, kMaxRequestsInFlight,
                               [this](size_t index) { return ReadShard(index); }));
    auto next_log = survey_.logs.begin();
    const auto check_log = [&](size_t /*index*/) {
      auto& [id, log] = *next_log++;
      return CheckLog(id, log);
    };
    DEED_CO_RETURN_IF_ERROR(co_await context_.RunPhase("surveying logs", survey_.logs.size(),
                                                       kMaxRequestsInFlight, check_log));
    DEED_CO_RETURN_IF_ERROR(co_await CheckState());
    const Status secret = (co_await ReadSecret(pool_, context_.GetDeadline())).status();
    co_return secret.code() == StatusCode::kPermissionDenied
        ? Status()
        : AddDamage(secret, kPeerSecretKey, survey_.is_secret_damaged);
  }

 private:
  Status AddDamage(const Status& status, std::string key, bool& is_damaged) {
    is_damaged = IsDamage(status.code());
    const Status named_status = RequireExistence(status, key);
    return context_.AddDamage(named_status, {.kind = FsckProblemKind::kDamagedControlObject,
                                             .object_key = std::move(key)});
  }

  Task<Status> CheckZonalConfig() {
    DEED_CO_ASSIGN_OR_RETURN(survey_.zonal_damages,
                             co_await FindZonalDamage(pool_, context_.GetDeadline()));
    for (const ZonalDamage& damage : survey_.zonal_damages) {
      bool is_damaged = false;
      DEED_CO_RETURN_IF_ERROR(AddDamage(damage.error, damage.key, is_damaged));
    }
    co_return Status();
  }

  Task<Status> ListEvidence() {
    const auto add_object = [this](const ListedObject& listed) {
      const std::optional<ObjectId> id = ObjectId::ParseKey(listed.key);
      if (!id) {
        return;
      }
      SurveyedLog& log = survey_.logs[id->GetLog()];
      if (id->kind() == ObjectId::Kind::kCheckpoint) {
        log.checkpoint_numbers.insert(id->GetNumber());
        return;
      }
      log.last_slot = std::max(log.last_slot.value_or(0), id->GetNumber());
      log.listed_slot_count += listed.size > kMaxSealBytes ? 1 : 0;
      if (listed.size == kTrailerBytes) {
        log.seal_position = std::max(log.seal_position.value_or(0), id->GetNumber());
      }
    };
    const auto add_page = [&](std::vector<ListedObject> page) -> Task<Status> {
      std::ranges::for_each(page, add_object);
      co_return Status();
    };
    pb::ListingRange range;
    range.set_prefix("logs/");
    DEED_CO_RETURN_IF_ERROR(co_await ListInParallel(context_, range, add_page));
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<LogId> logs,
                             co_await ListRegistrations(pool_, context_.timeout));
    for (const LogId log : logs) {
      survey_.logs.try_emplace(log);
    }
    DEED_CO_ASSIGN_OR_RETURN(survey_.newest_round,
                             co_await FindNewestStoredRound(pool_, 0, context_.timeout));
    co_return Status();
  }

  Task<Status> ReadCut() {
    const Result<CommittedIndex> index = co_await ReadCommittedIndex(pool_, context_.GetDeadline());
    if (!index.ok()) {
      co_return IsDamage(index.code()) ? Status() : index.status();
    }
    survey_.is_cut_known = true;
    for (const uint64_t log_id : index->root->retired_log_ids()) {
      survey_.retired_logs.insert({log_id});
    }
    for (const pb::LogCut& cut : index->root->cut()) {
      survey_.logs[{cut.log_id()}].cut = cut;
    }
    co_return Status();
  }

  Task<Status> ReadShard(uint32_t index) {
    const std::string key = GetMemberShardKey(index);
    const auto shard = co_await ReadRegister<pb::MemberShard>(pool_, key, context_.GetDeadline());
    if (!shard.ok()) {
      bool is_damaged = false;
      survey_.damaged_shard_indexes.insert(index);
      co_return AddDamage(shard.status(), key, is_damaged);
    }
    for (const pb::Member& member : shard->value.members()) {
      SurveyedLog& log = survey_.logs[{member.log_id()}];
      log.member = member;
      log.is_registered = true;
    }
    co_return Status();
  }

  Task<Status> CheckLog(LogId id, SurveyedLog& log) {
    log.member.set_log_id(id.value);
    const Result<pb::Registration> registration =
        co_await ReadRegistration(pool_, id, context_.GetDeadline());
    log.has_registration = registration.code() != StatusCode::kMissingObject;
    if (registration.ok()) {
      log.member = registration->member();
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReadLastSlots(id, log));
    DEED_CO_RETURN_IF_ERROR(
        AddDamage(co_await CheckHead(id, log), GetHeadKey(id), log.is_head_damaged));
    DEED_CO_RETURN_IF_ERROR(co_await CheckSeals(id, log));
    if (log.IsRetired()) {
      co_return Status();
    }
    log.min_end_position = std::max(log.min_end_position, log.head.durable_position());  // S97
    if (!log.is_registered) {
      ReportUnregisteredLog(id, log, registration.ok());
    }
    // The buckets of a log that is no longer registered may be deleted (S76).
    if (ZonalStore* const zonal = GetZonalStore(pool_);
        zonal != nullptr && GetZonalSetNumber(id) != 0 && log.is_registered) {
      DEED_CO_ASSIGN_OR_RETURN(const uint64_t position, co_await ReadPositionInAllMirrors(
                                                            *zonal, id, context_.GetDeadline()));
      log.min_end_position = std::max(log.min_end_position, position);
    }
    // A log from before format version 3 has no process id and no registration.
    const bool is_registration_due = log.member.process_id() != 0 &&
                                     (log.min_end_position > 0 || !log.checkpoint_numbers.empty());
    co_return registration.code() == StatusCode::kMissingObject && !is_registration_due
        ? Status()
        : AddDamage(registration.status(), GetRegistrationKey(id), log.is_registration_damaged);
  }

  Task<Status> ReadLastSlots(LogId id, SurveyedLog& log) {
    const std::set slots = {std::exchange(log.seal_position, std::nullopt), log.last_slot};
    for (const std::optional<uint64_t>& slot : slots) {
      if (!slot) {
        continue;
      }
      const Result<SlotObject> object = co_await ReadSlot(pool_, id, *slot, context_.GetDeadline());
      if (!object.ok()) {
        DEED_CO_RETURN_IF_ERROR(IsDamage(object.code()) ? Status() : object.status());
        continue;
      }
      if (object->segment == nullptr) {
        log.seal_position = std::max(log.seal_position.value_or(0), object->durable_position);
      }
      log.min_end_position = std::max(log.min_end_position, object->durable_position);
    }
    co_return Status();
  }

  Task<Status> CheckHead(LogId id, SurveyedLog& log) {
    DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head,
                             co_await FindHead(pool_, id, context_.GetDeadline()));
    if (!head.exists() && (log.HasListedContents() || log.cut)) {
      co_return MakeMissingRegisterError(GetHeadKey(id));
    }
    log.head = head.value;
    survey_.newest_round = std::max(survey_.newest_round, log.head.min_epoch());
    if (log.seal_position && log.head.state() == pb::Head::OPEN) {
      co_return MakeUnfencedHeadError(id, *log.seal_position);
    }
    const uint64_t last_number =
        log.checkpoint_numbers.empty() ? 0 : *log.checkpoint_numbers.rbegin();
    if (last_number > log.head.checkpoint_number() + kMaxUnnamedCheckpointCount) {
      co_return MakeError(StatusCode::kCorrupt,
                          "{} is outdated: it names checkpoint {}, but checkpoint {} exists",
                          GetHeadKey(id), log.head.checkpoint_number(), last_number);
    }
    co_return log.cut ? CheckHeadFollowsCut(log.head, *log.cut) : Status();
  }

  Task<Status> CheckSeals(LogId id, SurveyedLog& log) {
    if (!log.IsRetired() && !(log.cut && log.cut->has_sealed())) {
      co_return Status();
    }
    const pb::LogCut::Sealed sealed = log.cut.value_or(pb::LogCut()).sealed();
    const uint64_t position = log.IsRetired() ? log.head.floor() : sealed.seal_position();
    const auto& extra_seals = log.IsRetired() ? log.head.extra_seals() : sealed.extra_seals();
    std::vector<uint64_t> slots(extra_seals.begin(), extra_seals.end());
    log.min_end_position = position;
    if (std::exchange(log.seal_position, position) != position || !slots.empty()) {
      slots.push_back(position);
    }
    for (const uint64_t slot : slots) {
      const Status status = (co_await ReadSlot(pool_, id, slot, context_.GetDeadline())).status();
      bool is_damaged = false;
      DEED_CO_RETURN_IF_ERROR(
          AddDamage(status, ObjectId::ForSegment(id, slot).ToKey(), is_damaged));
      if (is_damaged) {
        log.damaged_seals.push_back(slot);
      }
    }
    co_return Status();
  }

  void ReportUnregisteredLog(LogId id, SurveyedLog& log, bool has_registration) {
    log.is_membership_lost = true;
    const uint32_t shard_index =
        GetMemberShardIndex(log.member.server_id(), context_.member_shard_count);
    if (log.is_head_damaged || survey_.damaged_shard_indexes.contains(shard_index)) {
      return;
    }
    const std::string shard_key = has_registration ? GetMemberShardKey(shard_index) : "members/";
    context_.AddProblem(
        {.kind = FsckProblemKind::kUnregisteredLog,
         .message = fmt::format("{} does not list log {}, but {} is not retired; one is outdated",
                                shard_key, id.ToString(), GetHeadKey(id)),
         .object_key = has_registration ? shard_key : GetHeadKey(id)});
  }

  Task<Status> CheckState() {
    const auto state = co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey,
                                                                 context_.GetDeadline());
    const bool is_outdated =
        state.ok() && survey_.newest_round > state->value.committed_round() + 1;
    co_return AddDamage(
        is_outdated ? MakeOutdatedStateError(state->value.committed_round(), survey_.newest_round)
                    : state.status(),
        kCollectorStateKey, survey_.is_state_damaged);
  }

  FsckContext& context_;
  PoolAccess& pool_ = context_.pool;
  PoolSurvey& survey_ = context_.survey;
};

}  // namespace

bool PoolSurvey::PreventsRebuild() const {
  return is_state_damaged || !damaged_shard_indexes.empty() ||
         std::ranges::any_of(std::views::values(logs), [](const SurveyedLog& log) {
           return log.is_head_damaged || log.is_membership_lost;
         });
}

Task<Status> SurveyPool(FsckContext& context) {
  context.survey = {};
  Surveyor surveyor(context);
  co_return co_await surveyor.Run();
}

}  // namespace deed
