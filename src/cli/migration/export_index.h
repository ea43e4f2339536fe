// The index of one share of an export: a line of JSON for each part, in the order of the names, and
// a last line with their count. docs/migration.md describes the fields.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "cli/migration/plain_part.h"
#include "cli/migration/selection.h"
#include "server/tar/file_sink.h"

namespace deed {

// Relative to the root of an export.
inline constexpr std::string_view kExportMetadataDirectory = ".deed";
inline constexpr std::string_view kExportSettingsKey = ".deed/export.json";

// Only a finished share has this file.
std::string GetIndexKey(const Share& share);
// Returns nullopt unless `key` is a result of GetIndexKey.
std::optional<Share> ParseIndexKey(std::string_view key);

// Both lines end with a line feed.
std::string FormatIndexLine(const PlainPart& part);
std::string FormatIndexTrailer(uint64_t part_count);

// Receives the bytes of an index, and passes each part to `visit`. A malformed line is kCorrupt.
class IndexParser final : public FileSink {
 public:
  explicit IndexParser(std::function<Status(PlainPart)> visit) : visit_(std::move(visit)) {}

  Status BeginFile(std::string_view /*path*/, uint64_t /*size*/) override { return {}; }
  Status Append(std::string_view bytes) override;

  // Fails unless the bytes ended with the trailer.
  Status Finish() const;

  // These describe the lines of the parts that were visited.
  uint64_t part_count() const { return part_count_; }
  uint64_t part_line_bytes() const { return part_line_bytes_; }

 private:
  Status ParseLine();

  const std::function<Status(PlainPart)> visit_;
  std::string line_;
  uint64_t part_count_ = 0;
  uint64_t part_line_bytes_ = 0;
  bool has_trailer_ = false;
};

}  // namespace deed
