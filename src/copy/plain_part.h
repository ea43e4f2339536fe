// A part as plain files outside the pool: the source of an import, or the result of an export.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "deed/part.h"
#include "deed/status.h"

namespace deed {

struct FileChunk {
  uint64_t size = 0;
  std::string sha256;  // Binary.
};

struct PlainFile {
  const std::string& GetLocation() const { return location.empty() ? path : location; }

  std::string path;  // Within the part.
  uint64_t size = 0;
  // The ETag or modification time in a listing of the source. Empty for a file of an export.
  std::string source_version = {};
  std::string change_time = {};        // See SourceEntry.
  std::vector<FileChunk> chunks = {};  // Consecutive. Only if PlainPart::has_chunks is set.
  // Relative to the part's directory. Empty unless it differs from `path`.
  std::string location = {};
};

struct PlainPart {
  // Returns the path of `file` relative to the root of the source or the export.
  std::string GetKey(const PlainFile& file) const {
    return is_file ? location : location + '/' + file.GetLocation();
  }
  uint64_t GetSize() const;

  std::string name;
  std::string location;               // The relative path of its directory, or of its only file.
  bool is_file = false;               // Tells which of the two `location` is.
  std::vector<PlainFile> files = {};  // Sorted by path.
  bool has_chunks = false;
  Attributes attributes = {};
  std::string version = {};  // In the pool, if it is known.
  uint64_t ttl_ms = 0;
  uint64_t sequence = 0;  // In the pool, if it is known.
};

// Returns the files of `part` with the hashes of its manifest. The location is its name.
PlainPart DescribePlainPart(const Part& part);

// Returns the path that the only file of a part has if a plain file at `key` is imported.
std::string GetOnlyFilePath(std::string_view key);

// Finds the names that a later name has as a directory, such as "a" for "a/b".
class AncestorFinder {
 public:
  // Returns true if `name` starts with an added name and a slash. Successive arguments of both
  // methods must be in byte order.
  bool HasAncestor(std::string_view name);
  void AddName(std::string name) { prefixes_.push_back(std::move(name)); }

 private:
  std::vector<std::string> prefixes_;  // Each is a prefix of the next.
};

}  // namespace deed
