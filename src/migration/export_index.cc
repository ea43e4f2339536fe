#include "migration/export_index.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>
#include <exception>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "routing/writes/operation_validation.h"
#include "runtime/hash.h"
#include "server/attribute_json.h"
#include "server/json.h"

namespace deed {
namespace {

// Exceeds the line of the largest part.
constexpr size_t kMaxLineBytes = size_t{1} << 30;

// These throw Json::exception or std::bad_optional_access for a malformed field.
std::string DecodeHexField(const Json& field) {
  return DecodeHex(field.get<std::string>()).value();  // NOLINT(bugprone-unchecked-optional-access)
}

Result<PlainPart> DecodePart(const Json& line, const std::string& export_id) {
  if (GetString(line, kExportIdField) != export_id) {
    return MakeError(StatusCode::kCorrupt, "it belongs to another export than {}",
                     kExportSettingsKey);
  }
  PlainPart part{.name = line.at("name"),
                 .location = line.at("location"),
                 .is_file = line.at("is_file"),
                 .has_chunks = true,
                 .version = line.at("version"),
                 .ttl_ms = line.value("ttl_ms", uint64_t{0}),
                 .sequence = line.value("sequence", uint64_t{0})};
  DEED_RETURN_IF_ERROR(ValidateFilePath(part.location));
  if (part.sequence > kMaxImportedSequence) {
    return MakeError(StatusCode::kCorrupt, "sequence is {}; it must be 0 to {}", part.sequence,
                     kMaxImportedSequence);
  }
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
  part.attributes = DecodeAttributes(line.at("attributes")).value();
  uint64_t part_size = 0;
  for (const Json& entry : line.at("files")) {
    PlainFile& file = part.files.emplace_back(entry.at("path").get<std::string>());
    file.location = entry.value("location", "");
    DEED_RETURN_IF_ERROR(ValidateFilePath(file.path));
    DEED_RETURN_IF_ERROR(ValidateFilePath(file.GetLocation()));
    for (const Json& chunk : entry.at("chunks")) {
      const uint64_t size = chunk.at("size");
      if (size == 0 || size > kMaxPartBytes - part_size) {
        return MakeError(StatusCode::kCorrupt, "a chunk has the size {}", size);
      }
      file.chunks.push_back({size, DecodeHexField(chunk.at("sha256"))});
      file.size += size;
      part_size += size;
    }
  }
  return part;
}

// Returns the last field of a line that starts with `fields`, and the end of that line.
std::string FormatChecksumField(std::string_view fields) {
  return fmt::format(R"(,"checksum":"{}"}}{})",
                     EncodeHex(ViewBytes(ComputeSha256(fields)).substr(0, 8)), '\n');
}

Result<PlainPart> ParsePart(std::string_view line, const std::string& export_id) {
  try {
    DEED_ASSIGN_OR_RETURN(PlainPart part, DecodePart(Json::parse(line), export_id));
    const std::string_view fields = line.substr(0, line.rfind(','));
    if (!export_id.empty() && line.substr(fields.size()) != FormatChecksumField(fields)) {
      return Status(StatusCode::kCorrupt, "it differs from its checksum");
    }
    return part;
  } catch (const std::exception& error) {
    return Status(StatusCode::kCorrupt, QuoteText(error.what()));
  }
}

// Returns `line` as an export writes it, with one line feed and no byte order mark, or nothing if
// it is blank.
std::string NormalizeLine(std::string_view line) {
  const absl::string_view text =
      absl::StripTrailingAsciiWhitespace(absl::StripPrefix(ToAbslView(line), "\xEF\xBB\xBF"));
  return text.empty() ? "" : std::string(text) + '\n';
}

std::string FormatLine(Json line, const std::string& export_id) {
  if (export_id.empty()) {
    return FormatJson(line);
  }
  line[kExportIdField] = export_id;
  std::string fields = FormatCompactJson(line);
  fields.pop_back();
  return fields + FormatChecksumField(fields);
}

}  // namespace

void AddSettingsChecksum(Json& settings) {
  settings.erase(kExportChecksumField);
  const Sha256Digest digest = ComputeSha256(FormatCompactJson(settings));
  settings[kExportChecksumField] = EncodeHex(ViewBytes(digest).substr(0, 8));
}

Status VerifySettingsChecksum(Json settings) {
  const Json checksum = settings.value(kExportChecksumField, Json());
  AddSettingsChecksum(settings);
  return checksum.is_null() || checksum == settings[kExportChecksumField]
             ? Status()
             : MakeError(StatusCode::kCorrupt, "{} differs from its {}", kExportSettingsKey,
                         kExportChecksumField);
}

std::string GetIndexKey(const Share& share) {
  return fmt::format("{}/parts-{}-of-{}.jsonl", kExportMetadataDirectory, share.number,
                     share.count);
}

std::optional<Share> ParseIndexKey(std::string_view key) {
  const std::vector<std::string> words = absl::StrSplit(ToAbslView(key), absl::ByAnyChar("-."));
  Share share;
  const bool is_valid = words.size() == 6 && absl::SimpleAtoi(words[2], &share.number) &&
                        absl::SimpleAtoi(words[4], &share.count) && share.number >= 1 &&
                        share.number <= share.count && GetIndexKey(share) == key;
  return is_valid ? std::optional(share) : std::nullopt;
}

std::string FormatIndexLine(const PlainPart& part, const std::string& export_id) {
  Json files = Json::array();
  for (const PlainFile& file : part.files) {
    Json chunks = Json::array();
    for (const FileChunk& chunk : file.chunks) {
      chunks.push_back({{"size", chunk.size}, {"sha256", EncodeHex(chunk.sha256)}});
    }
    files.push_back({{"path", file.path}, {"chunks", std::move(chunks)}});
    if (!file.location.empty()) {
      files.back()["location"] = file.location;
    }
  }
  Json line = {{"name", part.name},
               {"version", part.version},
               {"location", part.location},
               {"is_file", part.is_file},
               {"attributes", EncodeAttributes(part.attributes)},
               {"files", std::move(files)}};
  if (part.ttl_ms != 0) {
    line["ttl_ms"] = part.ttl_ms;
  }
  if (part.sequence != 0) {
    line["sequence"] = part.sequence;
  }
  return FormatLine(std::move(line), export_id);
}

std::string FormatIndexTrailer(uint64_t part_count, const std::string& export_id) {
  return FormatLine({{"part_count", part_count}}, part_count == 0 ? export_id : "");
}

Status IndexParser::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view prefix = bytes.substr(0, std::min(bytes.find('\n'), bytes.size()) + 1);
    line_ += prefix;
    bytes.remove_prefix(prefix.size());
    byte_count_ += prefix.size();
    if ((has_trailer_ && !NormalizeLine(line_).empty()) || line_.size() > kMaxLineBytes) {
      return MakeError(StatusCode::kCorrupt, "the index has excess bytes after {} parts",
                       part_count_);
    }
    if (line_.ends_with('\n')) {
      DEED_RETURN_IF_ERROR(ParseLine(NormalizeLine(line_)));
      line_.clear();
    }
  }
  return {};
}

Status IndexParser::Finish() const {
  return has_trailer_ || NormalizeLine(line_) == FormatIndexTrailer(part_count_, export_id_)
             ? Status()
             : MakeError(StatusCode::kCorrupt, "the index is truncated after {} parts",
                         part_count_);
}

Status IndexParser::ParseLine(const std::string& line) {
  if (line.empty()) {
    return {};
  }
  has_trailer_ = line == FormatIndexTrailer(part_count_, export_id_);
  if (has_trailer_) {
    return {};
  }
  Result<PlainPart> part = ParsePart(line, export_id_);
  if (!part.ok()) {
    return MakeError(StatusCode::kCorrupt, "line {} of the index is malformed: {}", part_count_ + 1,
                     part.status().message());
  }
  ++part_count_;
  part_line_bytes_ = byte_count_;
  return visit_(*std::move(part));
}

}  // namespace deed
