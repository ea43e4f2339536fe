// Descriptions of committed parts, and the arguments of reads.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "deed/operation_id.h"

namespace deed {

// The caller's own annotations of a version. They are outside the manifest id.
using Attributes = std::map<std::string, std::string>;

struct PartInfo {
  std::string name;
  // Opaque. It is never reused within a namespace, and matches no version of another pool, or one
  // that is written after the pool is restored.
  std::string version;
  std::string owner;  // Server id of the node whose operation bound the name.
  OperationId operation_id;
  // Hexadecimal SHA-256. Parts with equal ids have equal files. Parts with equal files have equal
  // ids, unless a Concatenate has joined a file at other offsets.
  std::string manifest_id;
  uint64_t size = 0;            // Sum of the file sizes.
  uint64_t commit_time_ms = 0;  // Near the wall clock, and at least that of its predecessor.
  // Set only by a listing or a feed call with `include_attributes`. A Part has its own field.
  std::optional<Attributes> attributes = {};
  // Unique within the namespace, with gaps, unless a copy or a stated sequence repeats one. It
  // rises in commit order within each shard key. A snapshot, a restore, a backup and an import keep
  // that of their source; see Put::sequence.
  uint64_t sequence = 0;
  uint64_t ttl_ms = 0;  // See Put::ttl.
};

struct FileInfo {
  std::string path;
  uint64_t size = 0;
};

struct PartLocations;

// One version of a part. It stays readable for the retention period after it is replaced.
struct Part {
  std::string namespace_name;
  PartInfo info;
  std::vector<FileInfo> files;  // Sorted by path.
  std::shared_ptr<const PartLocations> locations;
  Attributes attributes = {};
};

// A range of one file. A range that extends past the end of the file is shortened.
struct FileRange {
  std::string path;
  uint64_t offset = 0;
  uint64_t length = std::numeric_limits<uint64_t>::max();
};

// The ranges of one part in a read of many parts.
struct PartRanges {
  const Part* part = nullptr;  // It must be valid until the method that receives it returns.
  std::vector<FileRange> ranges;
};

// The bytes of each range of each PartRanges.
using PartContents = std::vector<std::vector<std::string>>;

struct ListOptions {
  std::string prefix;
  std::string start_after;
  size_t limit = 1000;  // 1 to kMaxListLimit.
  // For parts only. The names that contain it after `prefix` are listed as one common prefix, up to
  // and including its first occurrence. A common prefix counts toward `limit`, and is omitted
  // unless it is greater than `start_after`.
  std::string delimiter = {};
  // For parts only. A PartPage::next_page_token: continues that listing, at its instant and with
  // its `prefix` and `delimiter`. It is valid for the retention period; then it may give kExpired.
  std::string page_token = {};
  // For parts only. A PartPage::revision: lists that instant instead of the current one. It expires
  // like `page_token`.
  std::string revision = {};
  // For parts only. Sets PartInfo::attributes. A page then also ends at kMaxPageAttributeBytes.
  bool include_attributes = false;
  bool include_deleted = false;  // For namespaces only. See DeleteNamespace.
  // For parts only. See PartRequest::min_revision. Excludes `revision` and `page_token`.
  std::string min_revision = {};
};

// The names in one range at one instant, in byte order.
struct PartPage {
  std::vector<PartInfo> parts;
  bool is_truncated = false;
  std::vector<std::string> common_prefixes = {};
  std::string revision = {};  // Opaque. Identifies the instant in this namespace of this pool.
  std::string next_page_token = {};  // Empty unless `is_truncated`.
};

struct NamespacePage {
  std::vector<std::string> namespace_names;
  bool is_truncated = false;
};

}  // namespace deed
