#include "repair/partial_log.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "attempt/listing.h"
#include "attempt/replacement.h"
#include "attempt/resolver.h"
#include "log/log_tail.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxReadsInFlight = 16;
// Earlier slots are read only if they are listed, since the collector may have emptied millions.
constexpr uint64_t kMaxUnlistedSlotCount = 1024;

}  // namespace

PartialLog::PartialLog(FsckContext& context, LogId id, SurveyedLog surveyed)
    : context_(context), id_(id), surveyed_(std::move(surveyed)) {}

Task<Status> PartialLog::Scan() {
  const auto clear_caches = [this] {
    slots_.clear();
    segments_.clear();
    checkpoints_.clear();
    first_loaded_position_ = UINT64_MAX;
  };
  clear_caches();
  if (head().checkpoint_number() > 0) {
    surveyed_.checkpoint_numbers.insert(head().checkpoint_number());
  }
  DEED_CO_RETURN_IF_ERROR(co_await FindEnd());
  DEED_CO_RETURN_IF_ERROR(co_await FindTerms());
  clear_caches();
  co_return Status();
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
        end = std::max(end, state == SlotState::kSeal ? slot : segments_[slot]->proven_position());
      }
    }
    if (end == first_slot) {
      break;
    }
  }
  is_sealed_ = surveyed_.IsRetired() || slots_.at(end) == SlotState::kSeal;
  // A running writer may have filled these slots since they were read.
  std::erase_if(slots_, [](const auto& slot) { return slot.second == SlotState::kEmpty; });
  co_return Status();
}

Task<Status> PartialLog::FindTerms() {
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
  if (is_sealed_) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(surveyed_.head,
                           co_await FenceHead(context_.pool, id_, context_.GetDeadline()));
  while (true) {
    DEED_CO_RETURN_IF_ERROR(co_await Scan());
    if (is_sealed_) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await EnsureObject(context_.pool,
                                                  ObjectId::ForSegment(id_, end_position()).ToKey(),
                                                  {ObjectKind::kSeal}, context_.GetDeadline()));
  }
}

Task<Result<PartialLog::CheckpointPointer>> PartialLog::FindCheckpoint(uint64_t number) {
  if (!checkpoints_.contains(number)) {
    Result<pb::Checkpoint> checkpoint =
        co_await ReadCheckpoint(context_.pool, id_, number, context_.GetDeadline());
    DEED_CO_RETURN_IF_ERROR(IsDamage(checkpoint.code()) ? Status() : checkpoint.status());
    checkpoints_[number] = checkpoint.ok() && checkpoint->position() <= end_position()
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
  co_return SegmentMap(segments_.lower_bound(position), segments_.lower_bound(end_position()));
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
    const Result<SegmentPointer> segment =
        co_await ReadSlot(context_.pool, id_, slot, context_.GetDeadline());
    if (IsDamage(segment.code())) {
      slots_[slot] =
          segment.code() == StatusCode::kCorrupt ? SlotState::kDamaged : SlotState::kEmpty;
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(segment.status());
    slots_[slot] = *segment == nullptr ? SlotState::kSeal : SlotState::kSegment;
    if (*segment != nullptr) {
      segments_[slot] = *segment;
    }
    co_return Status();
  };
  co_return co_await RunInParallel(context_.pool.runtime, slots.size(), kMaxReadsInFlight, read);
}

}  // namespace deed
