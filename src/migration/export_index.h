// The index of one share of an export: a line of JSON for each part, in the order of the names, and
// a last line with their count. docs/migration.md describes the fields.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "copy/plain_part.h"
#include "migration/selection.h"
#include "server/json.h"
#include "server/tar/file_sink.h"

namespace deed {

// Relative to the root of an export.
inline constexpr std::string_view kExportMetadataDirectory = ".deed";
inline constexpr std::string_view kExportSettingsKey = ".deed/export.json";
// The field of the settings and of an index's lines that identifies the export. The exports of
// version 0.3 lack it, which equals an empty id. A line with an id ends with its checksum.
inline constexpr const char* kExportIdField = "export_id";
// The field of the settings with the properties of the namespace, if it has any.
inline constexpr const char* kExportPropertiesField = "properties";

// The field of the settings with the id of the pool. The exports of version 0.5 and earlier lack
// it.
inline constexpr const char* kExportPoolField = "pool_id";

// The field of the settings that covers the others. The exports of version 0.5 and earlier lack it.
inline constexpr const char* kExportChecksumField = "checksum";

void AddSettingsChecksum(Json& settings);
// Fails with kCorrupt if `settings` differ from their checksum.
Status VerifySettingsChecksum(Json settings);

// Only a finished share has this file.
std::string GetIndexKey(const Share& share);
// Returns nullopt unless `key` is a result of GetIndexKey.
std::optional<Share> ParseIndexKey(std::string_view key);

// Both lines end with a line feed. The trailer has `export_id` only if it is the only line.
std::string FormatIndexLine(const PlainPart& part, const std::string& export_id);
std::string FormatIndexTrailer(uint64_t part_count, const std::string& export_id);

// Receives the bytes of an index, and passes each part to `visit`. A malformed line, or one of
// another export than `export_id`, is kCorrupt.
class IndexParser final : public FileSink {
 public:
  IndexParser(std::string export_id, std::function<Status(PlainPart)> visit)
      : export_id_(std::move(export_id)), visit_(std::move(visit)) {}

  Status BeginFile(std::string_view /*path*/, uint64_t /*size*/) override { return {}; }
  Status Append(std::string_view bytes) override;

  // Fails unless the bytes ended with the trailer.
  Status Finish() const;

  // These describe the lines of the parts that were visited.
  uint64_t part_count() const { return part_count_; }
  uint64_t part_line_bytes() const { return part_line_bytes_; }

 private:
  Status ParseLine(const std::string& line);

  const std::string export_id_;
  const std::function<Status(PlainPart)> visit_;
  std::string line_;
  uint64_t byte_count_ = 0;
  uint64_t part_count_ = 0;
  uint64_t part_line_bytes_ = 0;
  bool has_trailer_ = false;
};

}  // namespace deed
