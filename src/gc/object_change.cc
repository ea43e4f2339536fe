#include "gc/object_change.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace deed {

std::vector<ObjectChange> CombineChanges(ChangeList list) {
  std::vector changes(std::make_move_iterator(list.begin()), std::make_move_iterator(list.end()));
  list = {};
  std::ranges::sort(changes, {}, &ObjectChange::object_id);
  size_t object_count = 0;
  for (ObjectChange& change : changes) {
    if (object_count == 0 || changes[object_count - 1].object_id != change.object_id) {
      std::swap(changes[object_count++], change);
      continue;
    }
    ObjectChange& sum = changes[object_count - 1];
    sum.delta.count += change.delta.count;
    sum.delta.referenced_bytes += change.delta.referenced_bytes;
    sum.delta.object_size = std::max(sum.delta.object_size, change.delta.object_size);
    sum.has_add = sum.has_add || change.has_add;
    sum.is_recorded = sum.is_recorded || change.is_recorded;
    sum.is_candidate = sum.is_candidate || change.is_candidate;
    sum.is_absent_from_parent = sum.is_absent_from_parent || change.is_absent_from_parent;
  }
  changes.resize(object_count);
  return changes;
}

}  // namespace deed
