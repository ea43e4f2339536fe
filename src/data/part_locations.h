#pragma once

#include "deed/part.h"
#include "format/records.pb.h"

namespace deed {

// The type behind Part::locations.
struct PartLocations {
  pb::FileList files;
  google::protobuf::RepeatedPtrField<pb::Span> spans;
};

}  // namespace deed
