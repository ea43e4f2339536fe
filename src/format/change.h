#pragma once

#include <string>
#include <vector>

#include "format/records.pb.h"
#include "format/serialized_part.h"

namespace deed {

// A pb::Change whose parts are shared with the state of its namespace.
struct Change {
  pb::Change header;  // Without `removed` and `added`.
  std::vector<PartPointer> removed = {};
  std::vector<PartPointer> added = {};
};

// Appends `change` as an embedded pb::Change.
void AppendField(int field_number, const Change& change, std::string& output);

}  // namespace deed
