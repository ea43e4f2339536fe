// The checks, in the order in which they run. Each reports its violations to the index.
#pragma once

#include <vector>

#include "history/index.h"

namespace deed::history {

// `before` precedes `after` in every linearization.
struct Precedence {
  EventId before;
  EventId after;
};

// Every observed part was bound once, by a submitted operation that was not refused, and is owned
// by a server that received it. Sets the bindings' versions, and commits observed operations.
void CheckAuthorship(HistoryIndex& index);

// No version is reused, and each has the content that its put sent, through renames and clones.
// Sets the content and manifest of every binding, as far as they are known.
void CheckVersionsAndContent(HistoryIndex& index);

// Adds the constraints that follow from committed clones and snapshots, and from failed reads.
void AddSourceConstraints(HistoryIndex& index);

// Every refusal has a possible cause. Adds the constraints that the causes put on names.
void CheckRefusalReasons(HistoryIndex& index);

// The events on each name have a linearization. Returns the precedences that this forces.
std::vector<Precedence> CheckLinearizability(HistoryIndex& index);

// Each event can take effect at one instant on all of its names.
void CheckAtomicity(HistoryIndex& index, const std::vector<Precedence>& precedences);

}  // namespace deed::history
