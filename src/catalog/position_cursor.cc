#include "catalog/position_cursor.h"

#include <string>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/view_parts.h"

namespace deed {

PositionCursor::PositionCursor(const PartTable& table, uint64_t index, bool includes_retained)
    : table_(table),
      index_(index),
      includes_retained_(includes_retained),
      has_later_drop_(table.has_drops() && table.drop_list().drops().rbegin()->position() > index),
      cursor_(table, /*includes_dropped=*/has_later_drop_),
      retained_(table.map().end()) {}

void PositionCursor::SeekTo(std::string_view name) {
  cursor_.SeekTo(name);
  unremoved_ = cursor_.Next();
  SeekRetained(name);
}

void PositionCursor::SeekAfter(std::string_view name) {
  // No visible name contains NUL.
  SeekTo(std::string(name.substr(0, name.find('\0'))) + '\1');
}

void PositionCursor::SeekRetained(std::string_view name) {
  if (includes_retained_) {
    retained_ = table_.map().lower_bound(std::string(kRetainedPrefix).append(name));
  }
}

bool PositionCursor::HasRetained() const {
  return retained_ != table_.map().end() && IsRetainedName(retained_->first);
}

PositionCursor::Entry PositionCursor::TakeUnremoved() {
  const SerializedPart& part = **std::exchange(unremoved_, cursor_.Next());
  Entry entry{part.GetFields()};
  const uint64_t drop_position = has_later_drop_ ? table_.FindDropPosition(part) : 0;
  entry.is_at_position =
      entry.part.GetBoundIndex() <= index_ && (drop_position == 0 || drop_position > index_);
  return entry;
}

std::optional<PositionCursor::Entry> PositionCursor::Next() {
  if (!HasRetained()) {
    return unremoved_ == nullptr ? std::nullopt : std::optional(TakeUnremoved());
  }
  const std::string_view name = RetainedName::Parse(retained_->second->name()).name;
  Entry entry = unremoved_ != nullptr && (*unremoved_)->name() <= name ? TakeUnremoved()
                                                                       : Entry{{.name = name}};
  for (; HasRetained(); ++retained_) {
    const RetainedName retained = RetainedName::Parse(retained_->second->name());
    if (retained.name != entry.part.name) {
      break;
    }
    if (const PartFields part = retained_->second->GetFields();
        part.GetBoundIndex() <= index_ && index_ < retained.removal_position) {
      entry = {part, true};
      entry.part.name = retained.name;
    }
  }
  return entry;
}

}  // namespace deed
