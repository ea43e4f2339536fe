#include "pool/old_logs.h"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <variant>
#include <vector>

#include "attempt/listing.h"
#include "attempt/replacement.h"
#include "format/keys.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "log/log_options.h"
#include "log/log_tail.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxReadsInFlight = 64;
constexpr size_t kMaxSealsInFlight = 32;

class OldLogSealer {
 public:
  OldLogSealer(PoolAccess& pool, const pb::Pool& settings, bool has_all_registers,
               Duration step_timeout)
      : pool_(pool),
        settings_(settings),
        has_all_registers_(has_all_registers),
        step_timeout_(step_timeout) {}

  Task<Result<MarkerMap>> Run() {
    DEED_CO_ASSIGN_OR_RETURN(
        members_, co_await ReadIntactMembers(pool_, settings_.member_shard_count(), GetDeadline()));
    DEED_CO_ASSIGN_OR_RETURN(std::set<LogId> log_set, co_await ListLogs());
    for (const auto& [log, member] : members_) {
      log_set.insert(log);
    }
    // S72: no process of this format opens a log before the pool is upgraded.
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Pool stored,
        co_await ReadMessage<pb::Pool>(pool_, kPoolKey, ObjectKind::kPool, GetDeadline()));
    if (!IsEarlierFormat(stored.format_version(), settings_.format_version())) {
      co_return MarkerMap();
    }
    const std::vector<LogId> logs(log_set.begin(), log_set.end());
    std::vector<LogId> unretired_logs;
    const auto fence = [&](size_t index) { return FenceLog(logs[index], unretired_logs); };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, logs.size(), kMaxReadsInFlight, fence));
    const auto seal = [&](size_t index) { return SealLog(unretired_logs[index]); };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool_.runtime, unretired_logs.size(), kMaxSealsInFlight, seal));
    co_return std::move(markers_);
  }

 private:
  TimePoint GetDeadline() const { return pool_.runtime.GetTime() + step_timeout_; }

  // Returns the logs that a lost or outdated member shard may omit.
  Task<Result<std::set<LogId>>> ListLogs() {
    std::set<LogId> logs;
    const auto add_log = [&](const ListedObject& object) {
      if (const std::optional<LogId> log =
              has_all_registers_ ? ParseRegistrationKey(object.key) : ParseHeadKey(object.key)) {
        logs.insert(*log);
      }
    };
    // Only a pool without registrations needs the listing that includes all segments.
    DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(
        pool_, {.prefix = has_all_registers_ ? kRegistrationDirectory : "logs/"}, add_log,
        step_timeout_));
    co_return logs;
  }

  Task<Status> FenceLog(LogId log, std::vector<LogId>& unretired_logs) {
    const Result<pb::Head> head = co_await FenceHead(pool_, log, GetDeadline());
    DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool_, head.status()));
    if (head.ok() && head->state() == pb::Head::RETIRED) {
      co_return Status();
    }
    unretired_logs.push_back(log);
    if (head.ok() && !members_.contains(log)) {
      unregistered_logs_.insert(log);
    }
    // An earlier process could load or retire a log whose head it has fenced itself.
    co_return IgnoreDamage(pool_,
                           co_await RaiseRegisterVersion(pool_, GetHeadKey(log), GetDeadline()));
  }

  // Requires that no member shard lists `log`. `view` is its sealed view, or null if it is damaged.
  Task<Status> RecordUnregisteredLog(LogId log, const LogView* view) {
    pb::Member member;
    member.set_log_id(log.value);
    if (view != nullptr && view->head.checkpoint_number() == 0 && view->end_position == 0) {
      // A failed start leaves such a log, which has no references. The collector retires it.
      co_return (co_await RegisterLog(pool_, settings_.member_shard_count(), member, GetDeadline()))
          .status();
    }
    // S30: with this evidence, no round commits without the references of the log.
    co_return co_await CreateRegistration(pool_, member, settings_, GetDeadline());
  }

  Task<Status> SealLog(LogId log) {
    LogTail tail(pool_, log);
    const Result<std::shared_ptr<const LogView>> view = co_await tail.Seal(GetDeadline());
    if (IsForkError(view.status())) {
      co_return Status();  // No later slot takes effect (S29), and the repair seals the log.
    }
    DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool_, view.status()));
    if (!has_all_registers_ && unregistered_logs_.contains(log)) {
      const Status status = co_await RecordUnregisteredLog(log, view.ok() ? view->get() : nullptr);
      DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool_, status));
    }
    if (view.ok()) {
      AddCheckpointTerms(*(*view)->checkpoint);
      for (const SegmentPointer& segment : (*view)->segments) {
        AddSegmentTerms(*segment);
      }
      co_return Status();
    }
    for (bool is_sealed = false; !is_sealed;) {
      DEED_CO_ASSIGN_OR_RETURN(is_sealed, co_await SealAfterListedSlots(log));
    }
    co_return Status();
  }

  // Returns the floor that the intact ones of the head and of that checkpoint show.
  Task<Result<uint64_t>> FindFloor(LogId log, uint64_t checkpoint_number) {
    uint64_t floor = 0;
    if (checkpoint_number > 0) {
      const Result<pb::Checkpoint> checkpoint =
          co_await ReadCheckpoint(pool_, log, checkpoint_number, GetDeadline());
      DEED_CO_RETURN_IF_ERROR(IsDamage(checkpoint.code()) ? pool_.guard->status()
                                                          : checkpoint.status());
      if (checkpoint.ok()) {
        AddCheckpointTerms(*checkpoint);
        floor = checkpoint->position();
      }
    }
    if (const auto head = co_await ReadRegister<pb::Head>(pool_, GetHeadKey(log), GetDeadline());
        head.ok()) {
      floor = std::max(floor, head->value.floor());
    } else {
      DEED_CO_RETURN_IF_ERROR(IgnoreDamage(pool_, head.status()));
    }
    co_return floor;
  }

  // The writer of a damaged log needs none of its objects to continue. The seal follows them all,
  // so it hides none from a repair. Returns false if another object has taken its slot.
  Task<Result<bool>> SealAfterListedSlots(LogId log) {
    std::set<uint64_t> slots;
    uint64_t checkpoint_number = 0;
    std::optional<uint64_t> seal_position;
    const auto add_object = [&](const ListedObject& object) {
      const std::optional<ObjectId> id = ObjectId::ParseKey(object.key);
      if (id && id->kind() == ObjectId::Kind::kCheckpoint) {
        checkpoint_number = std::max(checkpoint_number, id->GetNumber());
      } else if (id && object.size == kTrailerBytes) {
        seal_position = std::max(seal_position.value_or(0), id->GetNumber());
      } else if (id) {
        slots.insert(id->GetNumber());
      }
    };
    DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(
        pool_, {.prefix = fmt::format("logs/{}/", log.ToString())}, add_object, step_timeout_));
    DEED_CO_ASSIGN_OR_RETURN(const uint64_t floor, co_await FindFloor(log, checkpoint_number));
    if (seal_position && *seal_position >= floor) {
      co_return true;
    }
    const uint64_t slot = std::max(slots.empty() ? 0 : *slots.rbegin() + 1, floor);
    // A gap may be a segment that was in flight, so the seal must not state that it was durable.
    uint64_t durable_position = has_all_registers_ ? floor : slot;
    while (slots.contains(durable_position)) {
      ++durable_position;
    }
    co_return co_await CreateSeals(log, slot, durable_position);
  }

  // Also fills the slots that may repeat `slot` (S7). Returns false if another object has taken it.
  Task<Result<bool>> CreateSeals(LogId log, uint64_t slot, uint64_t durable_position) {
    const uint64_t last_slot = slot + (has_all_registers_ ? kMaxRepeatDistance : 0);
    for (uint64_t sequence = slot; sequence <= last_slot; ++sequence) {
      const AttemptOutcome outcome =
          co_await CreateObject(pool_, ObjectId::ForSegment(log, sequence).ToKey(),
                                EncodeSeal(sequence, durable_position), GetDeadline());
      if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
        co_return unresolved->cause;
      }
      if (sequence == slot && !std::holds_alternative<Committed>(outcome)) {
        co_return false;
      }
    }
    co_return true;
  }

  void AddCheckpointTerms(const pb::Checkpoint& checkpoint) {
    for (const pb::Checkpoint::TermState& term : checkpoint.terms()) {
      AddTerm(term.namespace_name(), term.term(), checkpoint.log_id());
    }
  }

  void AddSegmentTerms(const pb::Segment& segment) {
    for (const pb::Change& change : segment.changes()) {
      AddTerm(change.namespace_name(), change.term(), segment.slot().log_id());
    }
  }

  // S78: a load then notices a binding that lacks the term.
  void AddTerm(const std::string& namespace_name, uint64_t term, uint64_t log_id) {
    pb::BindingMarker& marker = markers_[namespace_name];
    if (term > marker.served_term()) {
      marker.set_served_term(term);
      marker.set_served_log_id(log_id);
    }
  }

  PoolAccess& pool_;
  const pb::Pool& settings_;
  const bool has_all_registers_;
  const Duration step_timeout_;
  MemberMap members_;
  std::set<LogId> unregistered_logs_;  // They have an intact head and no member.
  MarkerMap markers_;
};

}  // namespace

Task<Result<MemberMap>> ReadIntactMembers(PoolAccess& pool, uint32_t member_shard_count,
                                          TimePoint deadline) {
  MemberMap members;
  const auto read = [&](size_t index) -> Task<Status> {
    const auto shard =
        co_await ReadRegister<pb::MemberShard>(pool, GetMemberShardKey(index), deadline);
    if (!shard.ok()) {
      co_return IgnoreDamage(pool, shard.status());
    }
    for (const pb::Member& member : shard->value.members()) {
      members[{member.log_id()}] = member;
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, member_shard_count, kMaxReadsInFlight, read));
  co_return members;
}

Task<Result<MarkerMap>> SealOldLogs(PoolAccess& pool, pb::Pool settings, bool has_all_registers,
                                    Duration step_timeout) {
  OldLogSealer sealer(pool, settings, has_all_registers, step_timeout);
  co_return co_await sealer.Run();
}

}  // namespace deed
