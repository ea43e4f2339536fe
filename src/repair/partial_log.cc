#include "repair/partial_log.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "attempt/listing.h"
#include "attempt/replacement.h"
#include "attempt/resolver.h"
#include "log/log_evidence.h"
#include "log/log_options.h"
#include "log/log_tail.h"
#include "log/segment_copy.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxReadsInFlight = 16;
// Earlier slots are read only if they are listed, since the collector may have emptied millions.
constexpr uint64_t kMaxUnlistedSlotCount = 1024;
constexpr uint64_t kVisitedSlotsPerStep = 64;

}  // namespace

PartialLog::PartialLog(FsckContext& context, LogId id, SurveyedLog surveyed)
    : context_(context), id_(id), surveyed_(std::move(surveyed)) {}

void PartialLog::ClearCaches() {
  slots_.clear();
  segments_.clear();
  durable_positions_.clear();
  checkpoints_.clear();
  first_loaded_position_ = UINT64_MAX;
}

Task<Status> PartialLog::Scan() {
  ClearCaches();
  fork_position_ = UINT64_MAX;
  if (head().checkpoint_number() > 0) {
    surveyed_.checkpoint_numbers.insert(head().checkpoint_number());
  }
  DEED_CO_RETURN_IF_ERROR(co_await FindEnd());
  DEED_CO_RETURN_IF_ERROR(co_await FindTerms());
  ClearCaches();
  co_return Status();
}

Task<Status> PartialLog::Refresh() {
  const Result<Revision<pb::Head>> stored =
      co_await FindHead(context_.pool, id_, context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IsDamage(stored.code()) ? Status() : stored.status());
  // In a dry run, only the survey has a rebuilt head.
  if (stored.ok() && stored->exists() && stored->value.state() >= head().state() &&
      stored->value.checkpoint_number() >= head().checkpoint_number()) {
    surveyed_.head = stored->value;
  }
  co_return co_await Scan();
}

// The log ends at the first empty slot or seal that no later object shows to have held a segment.
Task<Status> PartialLog::FindEnd() {
  uint64_t& end = surveyed_.min_end_position;
  end = std::max(end, head().floor());
  while (!surveyed_.IsRetired()) {
    const uint64_t first_slot = end;
    DEED_CO_RETURN_IF_ERROR(co_await ReadRange(first_slot, first_slot + kMaxReadsInFlight));
    for (uint64_t slot = first_slot; slot < first_slot + kMaxReadsInFlight; ++slot) {
      const SlotState state = slots_.at(slot);
      if (slot == end && (state == SlotState::kSegment || state == SlotState::kDamaged)) {
        ++end;
      } else if (state == SlotState::kSegment || state == SlotState::kSeal) {
        end = std::max(end, durable_positions_[slot]);
      }
    }
    if (end == first_slot) {
      break;
    }
  }
  unsealed_slots_.clear();
  damaged_seals_.clear();
  sealed_.set_seal_position(end);
  sealed_.clear_extra_seals();
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> known_distance,
                           co_await FindRepeatDistance(end));
  const uint32_t distance = known_distance.value_or(kMaxRepeatDistance);
  for (uint64_t slot = end; slot <= end + distance && !surveyed_.IsRetired(); ++slot) {
    if (slots_.at(slot) == SlotState::kEmpty) {
      unsealed_slots_.push_back(slot);
    } else if (slot > end && slots_.at(slot) != SlotState::kSegment) {
      sealed_.add_extra_seals(slot);
      if (slots_.at(slot) == SlotState::kDamaged) {
        damaged_seals_.push_back(slot);
      }
    }
  }
  lacks_required_seal_ =
      !is_sealed() && unsealed_slots_.front() <= end + known_distance.value_or(0);
  // A running writer may have filled these slots since they were read.
  std::erase_if(slots_, [](const auto& slot) { return slot.second == SlotState::kEmpty; });
  co_return Status();
}

// Returns nullopt if neither the previous segment nor a checkpoint at `slot` tells.
Task<Result<std::optional<uint32_t>>> PartialLog::FindRepeatDistance(uint64_t slot) {
  if (slot == 0 || surveyed_.IsRetired()) {
    co_return std::optional<uint32_t>(0);
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReadRange(slot - 1, slot));
  if (segments_.contains(slot - 1)) {
    co_return std::optional(
        std::min(segments_[slot - 1]->next_repeat_distance(), kMaxRepeatDistance));
  }
  for (const uint64_t number : std::views::reverse(checkpoint_numbers())) {
    if (number < head().checkpoint_number()) {
      break;
    }
    DEED_CO_ASSIGN_OR_RETURN(const CheckpointPointer checkpoint, co_await FindCheckpoint(number));
    if (checkpoint != nullptr && checkpoint->position() == slot) {
      co_return std::optional(std::min(checkpoint->link().repeat_distance(), kMaxRepeatDistance));
    }
  }
  co_return std::optional<uint32_t>();
}

Task<Status> PartialLog::FindTerms() {
  // This finds a fork, beyond which no checkpoint counts.
  DEED_CO_RETURN_IF_ERROR((co_await ReadSegments(head().floor())).status());
  checkpoints_.clear();
  uint64_t position = 0;
  for (const uint64_t number : std::views::reverse(checkpoint_numbers())) {
    DEED_CO_ASSIGN_OR_RETURN(const CheckpointPointer checkpoint, co_await FindCheckpoint(number));
    if (checkpoint != nullptr) {
      InsertTerms(checkpoint->terms(), terms_);
      position = checkpoint->position();
      break;
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(const SegmentMap segments, co_await ReadSegments(position));
  for (const auto& [slot, segment] : segments) {
    InsertTerms(segment->changes(), terms_);
  }
  co_return Status();
}

Task<Status> PartialLog::Seal() {
  for (const uint64_t slot :
       is_sealed() ? std::exchange(damaged_seals_, {}) : std::vector<uint64_t>()) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RestoreObject(context_.pool, ObjectId::ForSegment(id_, slot).ToKey(),
                               EncodeSeal(slot, end_position()), context_.GetDeadline()));
  }
  if (is_sealed()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(surveyed_.head,
                           co_await FenceHead(context_.pool, id_, context_.GetDeadline()));
  surveyed_.min_end_position += std::exchange(is_end_lost_, false) ? 1 : 0;
  while (true) {
    DEED_CO_RETURN_IF_ERROR(co_await Scan());
    if (is_sealed()) {
      co_return co_await Seal();
    }
    for (const uint64_t slot : unsealed_slots_) {
      DEED_CO_RETURN_IF_ERROR(
          co_await EnsureObject(context_.pool, ObjectId::ForSegment(id_, slot).ToKey(),
                                EncodeSeal(slot, end_position()), context_.GetDeadline()));
    }
  }
}

Task<Result<PartialLog::CheckpointPointer>> PartialLog::FindCheckpoint(uint64_t number) {
  if (!checkpoints_.contains(number)) {
    Result<pb::Checkpoint> checkpoint =
        co_await ReadCheckpoint(context_.pool, id_, number, context_.GetDeadline());
    DEED_CO_RETURN_IF_ERROR(IsDamage(checkpoint.code()) ? Status() : checkpoint.status());
    checkpoints_[number] =
        checkpoint.ok() && checkpoint->position() <= std::min(end_position(), fork_position_)
            ? std::make_shared<pb::Checkpoint>(*std::move(checkpoint))
            : nullptr;
  }
  co_return checkpoints_.at(number);
}

Task<Result<PartialLog::SegmentMap>> PartialLog::ReadSegments(uint64_t position) {
  DEED_CHECK(position <= end_position());
  if (position < first_loaded_position_) {
    const uint64_t first_unlisted_slot =
        end_position() - std::min(end_position() - position, kMaxUnlistedSlotCount);
    DEED_CO_RETURN_IF_ERROR(co_await ReadRange(first_unlisted_slot, end_position()));
    std::vector<uint64_t> listed_slots;
    const auto add_slot = [&](const ListedObject& listed) {
      const std::optional<ObjectId> id = ObjectId::ParseKey(listed.key);
      if (id && id->kind() == ObjectId::Kind::kSegment && id->GetNumber() >= position) {
        listed_slots.push_back(id->GetNumber());
      }
    };
    if (position < first_unlisted_slot) {
      DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(
          context_.pool, {.prefix = "logs/" + id_.ToString()}, add_slot, context_.timeout));
    }
    DEED_CO_RETURN_IF_ERROR(co_await ReadSlots(std::move(listed_slots)));
    first_loaded_position_ = position;
  }
  const uint64_t end = std::max(position, std::min(end_position(), fork_position_));
  co_return SegmentMap(segments_.lower_bound(position), segments_.lower_bound(end));
}

Task<Status> PartialLog::VisitRecentSegments(std::function<void(const pb::Segment&)> visit) {
  const uint64_t folded_position = surveyed_.cut           ? surveyed_.cut->position()
                                   : surveyed_.IsRetired() ? end_position()
                                                           : 0;
  const uint64_t min_slot = folded_position - std::min(folded_position, kMaxUnlistedSlotCount);
  for (uint64_t end = std::min(end_position(), fork_position_); end > min_slot;) {
    const uint64_t first_slot = end - std::min(end - min_slot, kVisitedSlotsPerStep);
    ClearCaches();
    DEED_CO_RETURN_IF_ERROR(co_await ReadRange(first_slot, end));
    for (const auto& [slot, segment] : segments_) {
      visit(*segment);
    }
    end = segments_.empty() && end <= head().floor() ? min_slot : first_slot;
  }
  ClearCaches();
  co_return Status();
}

Task<Status> PartialLog::ReadRange(uint64_t first_slot, uint64_t end_slot) {
  std::vector<uint64_t> slots(end_slot - first_slot);
  std::iota(slots.begin(), slots.end(), first_slot);
  return ReadSlots(std::move(slots));
}

Task<Status> PartialLog::ReadSlots(std::vector<uint64_t> slots) {
  std::erase_if(slots, [this](uint64_t slot) { return slots_.contains(slot); });
  const auto read = [&](size_t index) -> Task<Status> {
    const uint64_t slot = slots[index];
    const Result<SlotObject> object =
        co_await ReadSlot(context_.pool, id_, slot, context_.GetDeadline());
    if (IsDamage(object.code())) {
      slots_[slot] =
          object.code() == StatusCode::kCorrupt ? SlotState::kDamaged : SlotState::kEmpty;
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(object.status());
    slots_[slot] = object->segment == nullptr ? SlotState::kSeal : SlotState::kSegment;
    durable_positions_[slot] = object->durable_position;
    if (object->segment != nullptr) {
      segments_[slot] = object->segment;
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(context_.pool.runtime, slots.size(), kMaxReadsInFlight, read));
  DEED_CO_RETURN_IF_ERROR(co_await ReadCopies());
  FindFork();
  co_return Status();
}

// No object shows which run of a restored process has acknowledged its version of a slot (S29).
void PartialLog::FindFork() {
  const auto differs = [this](uint64_t slot, const std::string& attempt_id) {
    const auto other = segments_.find(slot);
    return other != segments_.end() && !attempt_id.empty() &&
           other->second->slot().attempt_id() != attempt_id;
  };
  const auto add_fork = [this](uint64_t slot) {
    fork_position_ = std::min(fork_position_, slot >= head().floor() ? slot : UINT64_MAX);
  };
  for (const auto& [slot, segment] : segments_) {
    if (slot > 0 && differs(slot - 1, segment->previous_attempt_id())) {  // S6
      add_fork(slot);
    }
    for (const pb::Segment::Copy& copy : segment->copies()) {
      if (differs(copy.sequence(), copy.attempt_id())) {
        add_fork(copy.sequence());
      }
    }
  }
}

// Fills the empty and the sealed slots that a loaded segment repeats (S29).
Task<Status> PartialLog::ReadCopies() {
  for (const auto& [carrier_slot, carrier] : SegmentMap(segments_)) {
    for (const pb::Segment::Copy& entry : carrier->copies()) {
      const auto slot = slots_.find(entry.sequence());
      if (slot == slots_.end() ||
          (slot->second != SlotState::kEmpty && slot->second != SlotState::kSeal)) {
        continue;
      }
      const Result<SegmentPointer> copy =
          co_await ReadCopiedSegment(context_.pool, *carrier, entry, context_.GetDeadline());
      DEED_CO_RETURN_IF_ERROR(IsDamage(copy.code()) ? Status() : copy.status());
      if (copy.ok()) {
        slot->second = SlotState::kSegment;
        segments_[slot->first] = *copy;
        copied_slots_.insert(slot->first);
      }
    }
  }
  co_return Status();
}

pb::LogCut::Sealed PartialLog::DescribeEnd() const {
  pb::LogCut::Sealed sealed = sealed_;
  for (const uint64_t slot : copied_slots_) {
    if (slot >= head().floor() && slot < end_position()) {
      sealed.add_copied_slots(slot);
    }
  }
  return sealed;
}

}  // namespace deed
