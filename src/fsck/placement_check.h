#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "catalog/namespace_state.h"
#include "fsck/fsck_context.h"

namespace deed {

// Finds the catalog entries of a shard whose names belong to another shard (S116).
class PlacementCheck {
 public:
  explicit PlacementCheck(std::string shard_name) : shard_name_(std::move(shard_name)) {}

  // The following entries are from `state`, in which an intent may already be applied.
  void SetState(const NamespaceState& state);

  void CheckPart(const SerializedPart& part);  // Requires a bound, visible part.
  void CheckShadow(std::string_view name);

  // A part is a problem. A shadow only causes a warning, since no call sees it.
  void Report(FsckContext& context) const;

 private:
  struct Findings {
    uint64_t count = 0;
    std::string first_name;
  };

  void CheckName(std::string_view name, Findings& findings) const;

  const std::string shard_name_;
  std::vector<pb::ShardMap> maps_;
  Findings parts_;
  Findings shadows_;
};

}  // namespace deed
