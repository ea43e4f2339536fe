// Verified reads of the files of a part, across relocations.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "data/extent_reader.h"
#include "data/part_locations.h"
#include "deed/node.h"

namespace deed {

// What a read needs of a Part. Copying it does not copy the list of files.
struct PartVersion {
  static PartVersion Of(const Part& part) {
    return {part.namespace_name, part.info.name, part.info.version, part.locations,
            part.info.manifest_id};
  }

  std::string namespace_name;
  std::string name;
  std::string version;
  std::shared_ptr<const PartLocations> locations;
  std::string manifest_id = {};
};

// NodeCore::Resolve.
using PartResolver = std::function<Task<Result<Part>>(PartRequest)>;

// Fails with kNotFound if the part lacks the file.
Result<uint64_t> FindFileSize(const PartVersion& part, const std::string& path);

// Returns `range` shortened to the end of its file. Fails like FindFileSize.
Result<FileRange> ClampRange(const PartVersion& part, FileRange range);

// Clamps `ranges`, and returns their lengths. Fails with kTooLarge above kMaxReadBytes.
Result<std::vector<uint64_t>> MeasureRanges(const PartVersion& part,
                                            std::vector<FileRange>& ranges);

// Implements Node::Read. When an object is missing, `resolve` supplies the version's present
// locations. If those are the same, the error is kExpired for a replaced version and kCorrupt for
// the current one.
Task<Result<std::vector<std::string>>> ReadFileRanges(ExtentReader& reader, PartResolver resolve,
                                                      PartVersion part,
                                                      std::vector<FileRange> ranges,
                                                      TimePoint deadline);

}  // namespace deed
