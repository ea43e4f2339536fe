#include "format/zonal_keys.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace deed {
namespace {

constexpr uint64_t kTagMask = 0xffff00;
constexpr uint64_t kTag = 0xa23b00;
constexpr std::string_view kTagDigits = "a23b";
constexpr size_t kTagOffset = std::string_view("logs/0123456789").size();
constexpr size_t kSlotKeyBytes = std::string_view("logs/0123456789abcdef/0123456789ab").size();

}  // namespace

std::string GetZonalSetKey(uint32_t set_number) { return fmt::format("zonal/sets/{}", set_number); }

LogId CreateLogId(uint64_t random, uint32_t set_number) {
  DEED_CHECK(set_number <= kMaxZonalSetNumber);
  if (set_number == 0 && GetZonalSetNumber({random}) == 0) {
    return {random};
  }
  return {(random & ~(kTagMask | kMaxZonalSetNumber)) | kTag | set_number};
}

uint32_t GetZonalSetNumber(LogId log) {
  return (log.value & kTagMask) == kTag ? log.value & kMaxZonalSetNumber : 0;
}

std::optional<LogId> FindZonalLog(std::string_view key) {
  if (key.size() != kSlotKeyBytes || !key.substr(kTagOffset).starts_with(kTagDigits)) {
    return std::nullopt;
  }
  const std::optional<ObjectId> id = ObjectId::ParseKey(key);
  return id && id->kind() == ObjectId::Kind::kSegment && GetZonalSetNumber(id->GetLog()) != 0
             ? std::optional(id->GetLog())
             : std::nullopt;
}

}  // namespace deed
