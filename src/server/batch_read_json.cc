#include "server/batch_read_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "deed/limits.h"
#include "server/field_reader.h"

namespace deed {
namespace {

Json EncodeRanges(const std::vector<FileRange>& ranges) {
  Json entries = Json::array();
  for (const FileRange& range : ranges) {
    entries.push_back({{"path", range.path}, {"offset", range.offset}, {"length", range.length}});
  }
  return entries;
}

// Decodes each object of the array `key` with `decode(FieldReader&)`.
template <typename T>
std::optional<std::vector<T>> ReadObjects(FieldReader& fields, std::string_view key,
                                          T (*decode)(FieldReader&)) {
  const Json* array = fields.Find(key, Json::value_t::array);
  if (array == nullptr) {
    return std::nullopt;
  }
  std::vector<T> values;
  for (const Json& object : *array) {
    if (!object.is_object()) {
      fields.Fail(key, "must be an array of objects");
      break;
    }
    FieldReader object_fields(object);
    values.push_back(decode(object_fields));
    if (const Status status = object_fields.Finish(); !status.ok()) {
      fields.Fail(key, fmt::format("has an invalid entry at index {}: {}", values.size() - 1,
                                   status.message()));
      break;
    }
  }
  return values;
}

FileRange ReadRange(FieldReader& fields) {
  return {.path = fields.ReadRequired("path"),
          .offset = fields.ReadUnsigned("offset").value_or(0),
          .length = fields.ReadUnsigned("length").value_or(FileRange().length)};
}

BatchRead::Entry ReadEntry(FieldReader& fields) {
  return {.name = fields.ReadRequired("name"),
          .version = fields.ReadOptional("version"),
          .ranges = ReadObjects(fields, "ranges", ReadRange)};
}

// Returns the total size of the entry's ranges, or nullopt if it does not answer the request.
std::optional<uint64_t> CheckIndexEntry(const Json& entry, const BatchRead::Entry& requested,
                                        const std::vector<FileRange>& ranges) {
  const auto sizes = entry.find("sizes");
  if (sizes == entry.end() || !sizes->is_array() || sizes->size() != ranges.size() ||
      GetString(entry, "name") != requested.name ||
      (requested.version && GetString(entry, "version") != *requested.version)) {
    return std::nullopt;
  }
  uint64_t total_size = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Json& size = (*sizes)[index];
    if (!size.is_number_unsigned() ||
        size.get<uint64_t>() > std::min<uint64_t>(ranges[index].length, kMaxReadBytes)) {
      return std::nullopt;
    }
    total_size += size.get<uint64_t>();
  }
  return total_size;
}

}  // namespace

Json EncodeBatchRead(const BatchRead& read) {
  Json parts = Json::array();
  for (const BatchRead::Entry& entry : read.parts) {
    Json& part = parts.emplace_back(Json{{"name", entry.name}});
    if (entry.version) {
      part["version"] = *entry.version;
    }
    if (entry.ranges) {
      part["ranges"] = EncodeRanges(*entry.ranges);
    }
  }
  return {{"ranges", EncodeRanges(read.default_ranges)}, {"parts", std::move(parts)}};
}

Result<BatchRead> DecodeBatchRead(const Json& body) {
  FieldReader fields(body);
  auto parts = ReadObjects(fields, "parts", ReadEntry);
  auto default_ranges = ReadObjects(fields, "ranges", ReadRange);
  if (!parts) {
    fields.Fail("parts", "is required");
  } else if (!default_ranges && !std::ranges::all_of(*parts, [](const BatchRead::Entry& entry) {
               return entry.ranges.has_value();
             })) {
    fields.Fail("ranges", "is required unless each part has its own");
  }
  DEED_RETURN_IF_ERROR(fields.Finish());
  BatchRead read{std::move(parts).value_or(std::vector<BatchRead::Entry>()),
                 std::move(default_ranges).value_or(std::vector<FileRange>())};
  size_t range_count = 0;
  for (size_t index = 0; index < read.parts.size(); ++index) {
    range_count += read.GetRanges(index).size();
  }
  if (read.parts.size() > kMaxBatchReadPartCount || range_count > kMaxBatchReadRangeCount) {
    return MakeError(
        StatusCode::kTooLarge, "the request has {} parts and {} ranges; the limits are {} and {}",
        read.parts.size(), range_count, kMaxBatchReadPartCount, kMaxBatchReadRangeCount);
  }
  return read;
}

Cord EncodeBatchResponse(const BatchRead& read, std::vector<std::string> contents) {
  std::string index = R"({"parts":[)";
  std::vector<size_t> sizes(contents.size());
  std::ranges::transform(contents, sizes.begin(), &std::string::size);
  std::span<const size_t> remaining_sizes = sizes;
  for (size_t part_index = 0; part_index < read.parts.size(); ++part_index) {
    const BatchRead::Entry& part = read.parts[part_index];
    const size_t range_count = read.GetRanges(part_index).size();
    fmt::format_to(std::back_inserter(index), R"({}{{"name":{},"version":{},"sizes":[{}]}})",
                   part_index == 0 ? "" : ",", FormatCompactJson(part.name),
                   FormatCompactJson(part.version.value_or("")),
                   fmt::join(remaining_sizes.first(range_count), ","));
    remaining_sizes = remaining_sizes.subspan(range_count);
  }
  Cord response(std::move(index) + "]}\n");
  for (std::string& content : contents) {
    response.Append(std::move(content));
  }
  return response;
}

bool RemoveBatchIndex(const BatchRead& read, Cord& response) {
  const std::string line(response.char_begin(),
                         std::find(response.char_begin(), response.char_end(), '\n'));
  const Json index = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  const auto parts = index.find("parts");
  if (line.size() == response.size() || parts == index.end() || !parts->is_array() ||
      parts->size() != read.parts.size()) {
    return false;
  }
  response.RemovePrefix(line.size() + 1);
  uint64_t total_size = 0;
  for (size_t part_index = 0; part_index < read.parts.size(); ++part_index) {
    const std::optional<uint64_t> size =
        CheckIndexEntry((*parts)[part_index], read.parts[part_index], read.GetRanges(part_index));
    if (!size) {
      return false;
    }
    total_size += *size;
  }
  return total_size == response.size();
}

}  // namespace deed
