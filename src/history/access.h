// Projects a history onto single names.
#pragma once

#include <functional>
#include <span>

#include "history/index.h"
#include "history/steps.h"

namespace deed::history {

// What one event requires of one name, and does to it.
struct Access {
  enum class Role : uint8_t {
    kRequired,
    kOptional,     // An unresolved operation: takes effect at any later time, or never.
    kAlternative,  // See Constraint::is_alternative.
  };

  EventId event;
  Interval interval;
  Predicate condition;
  Effect effect = Effect::kNone;
  BindingId binding = kNone<BindingId>;  // For kBind.
  Role role = Role::kRequired;
};

// Calls `visit` with the accesses of each name. Of the drops and listings of its namespace, a name
// gets only those that can matter to it, so the total stays near the size of the history.
void ForEachName(const HistoryIndex& index,
                 const std::function<void(NameId, std::span<const Access>)>& visit);

}  // namespace deed::history
