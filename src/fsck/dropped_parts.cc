#include "fsck/dropped_parts.h"

#include <algorithm>

#include "catalog/view_parts.h"

namespace deed {

std::vector<PartPointer> RetainDroppedParts(const PartTable& table,
                                            std::vector<PartPointer> parts) {
  if (!table.has_drops()) {
    return parts;
  }
  std::vector<pb::View> views;
  VisitViews(table,
             [&](const PartPointer& /*part*/, const pb::View& view) { views.push_back(view); });
  for (PartPointer& part : parts) {
    const uint64_t position = table.FindDropPosition(*part);
    const auto contains_part = [&](const pb::View& view) {
      return view.has_drop()
                 ? view.drop().position() == position && CoversPrefix(view, part->name())
                 : part->GetFields().GetBoundIndex() <= view.position().index() &&
                       view.position().index() < position;
    };
    if (position != 0) {
      part =
          std::ranges::any_of(views, contains_part) ? CreateRetainedPart(*part, position) : nullptr;
    }
  }
  std::erase(parts, nullptr);
  return parts;
}

}  // namespace deed
