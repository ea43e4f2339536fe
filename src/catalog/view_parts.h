// The internal parts that hold the views of a shard, and the removed parts that they retain (S65).
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/part_table.h"
#include "format/shards.pb.h"

namespace deed {

// Views sort by their position.
std::string GetViewPartName(const pb::View& view);
PartPointer CreateViewPart(const pb::View& view);

// Returns the properties of the view's position. Only a view of the first shard has any.
const pb::Properties& GetViewProperties(const pb::View& view);
pb::Properties& GetMutableViewProperties(pb::View& view);

// S145: the views of one version of the properties share the part with this name.
std::string GetAttributesPartName(const pb::Properties& properties);

// Returns the parts that add `view`, which has whole properties, to `table`.
std::vector<PartPointer> CreateNewViewParts(const PartTable& table, pb::View view);

// Makes the properties of `view` whole. It keeps `shares_attributes` if a repair has lost them.
void AddSharedAttributes(const PartTable& table, pb::View& view);

// Calls `visit` for each view, with the part that holds it.
void VisitViews(const PartTable& table,
                absl::FunctionRef<void(const PartPointer&, const pb::View&)> visit);

// Returns true if the scope of `view` has all names that start with `prefix`.
bool CoversPrefix(const pb::View& view, std::string_view prefix);

// Returns true if a view has the parts of `position` whose names start with `prefix`.
bool HasViewAt(const PartTable& table, const pb::ShardPosition& position, std::string_view prefix);

// The name of a retained part. Such names sort like the original names.
struct RetainedName {
  static RetainedName Parse(std::string_view internal_name);
  std::string Format() const;

  std::string_view name;
  uint64_t removal_position = 0;
};

// Returns the internal copy of `part`, which has the same version and references.
PartPointer CreateRetainedPart(const SerializedPart& part, uint64_t removal_position);

bool HasRetainedParts(const PartTable& table);
// Also returns true if a view has replaced properties, which an erasure must end (S145).
bool HasRetainedContent(const PartTable& table);

// Returns the retained version with its original name, or null.
PartPointer FindRetainedPart(const PartTable& table, std::string_view name,
                             std::string_view version, BlockSet& blocks);

}  // namespace deed
