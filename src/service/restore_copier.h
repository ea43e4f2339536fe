#pragma once

#include <span>

#include "node/node_core.h"
#include "service/restore.h"

namespace deed {

// A part of the restored state that the target lacks.
struct AbsentPart {
  PartInfo info;
  bool needs_copy = false;
  Upload upload = nullptr;
  Attributes attributes = {};  // Set with `upload`.
};

// Prepares the mutations that bind absent parts: a clone of each version that has a reference, and
// a copy of any other (S67).
class RestoreCopier {
 public:
  // The arguments must outlive the copier.
  RestoreCopier(Runtime& runtime, NodeCore& core, const PartStager& stage_part,
                const RestoreRequest& request, TimePoint stop_time)
      : runtime_(runtime),
        core_(core),
        stage_part_(stage_part),
        request_(request),
        stop_time_(stop_time) {}

  // Sets `needs_copy` for the versions without a reference.
  Task<Status> CheckReferences(std::span<AbsentPart> parts);

  // Returns the number of leading `parts` that are ready for a transaction, which is at least one
  // unless there is none. The first copies start even after `stop_time`, so that each request
  // makes progress on a slow store.
  Task<Result<size_t>> StageCopies(std::span<AbsentPart> parts);

  Mutation CreateMutation(const AbsentPart& part, uint64_t sequence_offset) const;

 private:
  Task<Status> StageCopy(AbsentPart& absent);
  PartRequest SelectSource(const PartInfo& part) const;

  Runtime& runtime_;
  NodeCore& core_;
  const PartStager& stage_part_;
  const RestoreRequest& request_;
  const TimePoint stop_time_;
};

}  // namespace deed
