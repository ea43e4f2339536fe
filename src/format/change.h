#pragma once

#include <memory>
#include <string>
#include <vector>

#include "deed/status.h"
#include "format/records.pb.h"
#include "format/serialized_part.h"
#include "format/shards.pb.h"

namespace deed {

// A pb::Change whose parts are shared with the state of its namespace.
struct Change {
  pb::Change header;  // Without `removed` and `added`.
  std::vector<PartPointer> removed = {};
  std::vector<PartPointer> added = {};
  // Set in the first change that a transaction with a restorable drop makes at its new position.
  // It is not stored: the leader logs a view before this change (S67).
  std::shared_ptr<const pb::Undo> undo = nullptr;
  // Set at the leader for a flush: the parts that are no longer resident. It is not stored.
  std::vector<PartPointer> flushed = {};
};

// Appends `change` as an embedded pb::Change. A part whose relocation changes only its spans gets a
// span mapping, so that its manifest is stored once.
void AppendField(int field_number, const Change& change, std::string& output);

// Replaces the span mappings of a parsed segment by added parts. Fails with kCorrupt.
Status ExpandSpanMappings(pb::Segment& segment);

}  // namespace deed
