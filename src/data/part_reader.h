// Verified reads of the files of a part, across relocations.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "attempt/reader.h"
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

struct VersionRanges {
  PartVersion part;
  std::vector<FileRange> ranges;
};

// Of one read call. Concurrent resolves share their proofs (S15).
inline constexpr size_t kMaxConcurrentResolveCount = 1024;

// NodeCore::Resolve.
using PartResolver = std::function<Task<Result<Part>>(PartRequest, bool needs_reference)>;

// Fails with kNotFound if the part lacks the file.
Result<uint64_t> FindFileSize(const PartVersion& part, const std::string& path);

// Returns `range` shortened to the end of its file. Fails like FindFileSize.
Result<FileRange> ClampRange(const PartVersion& part, FileRange range);

// Implements Node::ReadParts, and returns the ranges of all parts in one list. If `admit` is set,
// it receives their total size first. When an object is missing, `resolve` supplies the present
// locations of each version in it. If those are the same, the error is kCorrupt for a version
// that is current or that a view or a drop retains, and otherwise kExpired. If `entry` is set, it
// observes the requests.
Task<Result<std::vector<std::string>>> ReadPartRanges(ExtentReader& reader, PartResolver resolve,
                                                      std::vector<VersionRanges> parts,
                                                      TimePoint deadline,
                                                      MemoryAdmission admit = nullptr,
                                                      TransferQueue::Entry* entry = nullptr);

// The same for one part.
Task<Result<std::vector<std::string>>> ReadFileRanges(
    ExtentReader& reader, PartResolver resolve, PartVersion part, std::vector<FileRange> ranges,
    TimePoint deadline, MemoryAdmission admit = nullptr, TransferQueue::Entry* entry = nullptr);

// Returns the result of ReadFileRanges if all of it is cached, and subtracts its size from
// `remaining_bytes`. Returns nullopt for a miss, a larger size or an invalid range. Thread-safe.
std::optional<std::vector<std::string>> CopyCachedRanges(BlockCache& cache,
                                                         const PartLocations& locations,
                                                         std::span<const FileRange> ranges,
                                                         uint64_t& remaining_bytes, TimePoint now);

}  // namespace deed
