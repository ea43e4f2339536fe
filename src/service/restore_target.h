// Compares the target of a restore without `keeps_existing` with the restored state.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "service/part_iterator.h"

namespace deed {

// A part of the restored state, and the version of its name in the target.
struct ExistingPart {
  PartInfo source;
  PartInfo target;
};

Status MakeOtherPartError(const RestoreRequest& request, std::string_view name);

// Fails unless both parts of each pair have the same files and attributes.
Task<Status> CompareParts(NodeCore& core, const RestoreRequest& request,
                          std::span<const ExistingPart> pairs);

// Fails unless each part of `target` from `min_name` on equals one of `source`. Appends the
// sequences in which they differ from those to `other_sequences`, unless that is null.
Task<Status> CheckTargetParts(NodeCore& core, const RestoreRequest& request, PartIterator source,
                              PartIterator target, std::string min_name,
                              std::vector<uint64_t>* other_sequences = nullptr);

// Fails if the target lacks a data part of the state with `revision`, which must precede the
// identity part `identity_name`.
Task<Status> RequireDataParts(Runtime& runtime, NodeCore& core, const RestoreRequest& request,
                              std::string revision, std::string identity_name);

}  // namespace deed
