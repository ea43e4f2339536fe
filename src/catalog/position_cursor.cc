#include "catalog/position_cursor.h"

#include <algorithm>

#include "catalog/internal_parts.h"
#include "catalog/view_parts.h"

namespace deed {

void PositionCursor::Input::Advance() {
  name.reset();
  if (cursor.Advance()) {
    name = is_retained ? RetainedName::Parse(cursor.GetName()).name : cursor.GetName();
  }
}

PositionCursor::PositionCursor(const PartTable& table, std::span<const PartTable> former_tables,
                               const Options& options, BlockSet& blocks)
    : index_(options.index), blocks_(blocks) {
  PartScanOptions scan{.prefix = options.prefix, .needs_contents = false};
  const auto add_input = [&](const PartTable& input) {
    scan.includes_dropped =
        std::ranges::any_of(input.drop_list().drops(),
                            [this](const pb::DropList::Drop& drop) { return IsLaterDrop(drop); });
    inputs_.push_back({input, PartCursor(input, scan, blocks)});
  };
  add_input(table);
  std::ranges::for_each(former_tables, add_input);
  if (options.includes_retained) {
    scan.prefix.insert(0, kRetainedPrefix);
    inputs_.push_back({table, PartCursor(table, scan, blocks), /*is_retained=*/true});
  }
}

void PositionCursor::SeekTo(std::string_view name) {
  for (Input& input : inputs_) {
    input.cursor.SeekTo(std::string(input.is_retained ? kRetainedPrefix : "").append(name));
    input.Advance();
  }
}

void PositionCursor::SeekAfter(std::string_view name) {
  // No visible name contains NUL.
  SeekTo(std::string(name.substr(0, name.find('\0'))) + '\1');
}

// Also true for a part that is still bound.
bool PositionCursor::IsRemovedLater(const Input& input) const {
  if (input.is_retained) {
    return index_ < RetainedName::Parse(input.cursor.GetName()).removal_position;
  }
  const pb::DropList::Drop* drop = input.table.FindDrop(*input.cursor.part());
  return drop == nullptr || IsLaterDrop(*drop);
}

std::optional<PositionCursor::Entry> PositionCursor::Next() {
  std::optional<std::string_view> least_name;
  for (const Input& input : inputs_) {
    least_name = input.name && (!least_name || input.name < least_name) ? input.name : least_name;
  }
  if (!least_name || !blocks_.is_complete()) {
    return std::nullopt;
  }
  name_ = *least_name;
  Entry entry;
  for (Input& input : inputs_) {
    for (; input.name == name_; input.Advance()) {
      if (input.cursor.part() == nullptr) {
        continue;
      }
      if (const PartFields part = input.cursor.part()->GetFields();
          part.GetBoundIndex() <= index_ && IsRemovedLater(input)) {
        part_ = input.cursor.part();
        entry = {part, true};
      }
    }
  }
  entry.part.name = name_;
  return entry;
}

}  // namespace deed
