#include "runtime/region_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <type_traits>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// The files never leave their machine, so they hold these types in its byte order.
template <typename T>
absl::string_view ViewObjects(const T* objects, size_t count = 1) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(objects), count * sizeof(T)};
}

template <typename T>
Status ReadObjects(CacheFile& file, uint64_t offset, std::span<T> objects) {
  return file.Read(offset, {reinterpret_cast<char*>(objects.data()), objects.size_bytes()});
}

uint64_t GetEntryOffset(uint64_t index) {
  return sizeof(RegionHeader) + index * sizeof(RegionEntry);
}

}  // namespace

std::optional<RegionName> RegionName::Parse(const std::string& text) {
  const std::vector<absl::string_view> fields = absl::StrSplit(text, absl::ByAnyChar("-."));
  RegionName name;
  const bool is_valid = fields.size() == 6 && absl::SimpleAtoi(fields[1], &name.generation) &&
                        absl::SimpleAtoi(fields[2], &name.sequence) &&
                        absl::SimpleAtoi(fields[3], &name.creation_time_ms) &&
                        absl::SimpleAtoi(fields[4], &name.capacity_bytes) &&
                        name.ToString() == text;
  return is_valid ? std::optional(name) : std::nullopt;
}

std::string RegionName::ToString() const {
  return fmt::format("deed-{}-{:012}-{}-{}.blocks", generation, sequence, creation_time_ms,
                     capacity_bytes);
}

uint64_t ComputeFingerprint(const BlockKey& key) {
  return ParseBigEndian(ViewBytes(key.extent_hash).substr(0, sizeof(uint64_t))) + key.index;
}

std::optional<Cord> ParseRecord(const BlockKey& key, std::string_view record) {
  if (!record.starts_with(ToStdView(ViewObjects(&key)))) {
    return std::nullopt;
  }
  return absl::MakeCordFromExternal(ToAbslView(record.substr(sizeof(BlockKey))), [] {});
}

RegionFile::RegionFile(const RegionName& name, std::shared_ptr<CacheFile> file)
    : name_(name), file_(std::move(file)), charged_bytes_(GetOffset(0)) {}

Status RegionFile::Load(uint64_t file_size) {
  DEED_CHECK(entries_.empty());
  if (file_size < GetOffset(0)) {
    return {};
  }
  std::vector<RegionEntry> table(GetMaxEntryCount());
  DEED_RETURN_IF_ERROR(ReadObjects(*file_, 0, std::span(&header_, 1)));
  DEED_RETURN_IF_ERROR(ReadObjects(*file_, GetEntryOffset(0), std::span(table)));
  for (const RegionEntry& entry : table) {
    const uint64_t offset = GetOffset(entries_.size());
    if (entry.end_offset <= offset ||
        entry.end_offset > std::min(file_size, offset + kMaxRecordBytes)) {
      break;
    }
    AddEntry(entry);
  }
  return {};
}

size_t RegionFile::CountFittingBlocks(std::span<const StoredBlock> blocks) const {
  uint64_t charged_bytes = charged_bytes_;
  const auto excess = std::ranges::find_if(blocks, [&](const StoredBlock& block) {
    charged_bytes += std::max(GetRecordSize(block.key), kMinChargedBytes);
    return charged_bytes > name_.capacity_bytes;
  });
  return excess - blocks.begin();
}

Status RegionFile::Append(std::span<const StoredBlock> blocks) {
  DEED_CHECK(entries_.size() + blocks.size() <= GetMaxEntryCount());
  const uint64_t offset = GetOffset(entries_.size());
  Cord records;
  std::vector<RegionEntry> entries;
  for (const auto& [key, stored_bytes, read_bytes] : blocks) {
    DEED_CHECK(sizeof(BlockKey) + stored_bytes.size() == GetRecordSize(key));
    records.Append(ViewObjects(&key));
    records.Append(stored_bytes);
    entries.push_back({ComputeFingerprint(key), offset + records.size()});
  }
  DEED_RETURN_IF_ERROR(file_->Write(offset, records));
  DEED_RETURN_IF_ERROR(file_->Write(GetEntryOffset(entries_.size()),
                                    Cord(ViewObjects(entries.data(), entries.size()))));
  for (const RegionEntry& entry : entries) {
    AddEntry(entry);
  }
  return {};
}

Status RegionFile::SaveHeader(const RegionHeader& header) {
  return std::exchange(header_, header) == header ? Status()
                                                  : file_->Write(0, Cord(ViewObjects(&header)));
}

uint64_t RegionFile::GetOffset(size_t index) const {
  return index == 0 ? GetEntryOffset(GetMaxEntryCount()) : entries_[index - 1].end_offset;
}

void RegionFile::AddEntry(const RegionEntry& entry) {
  charged_bytes_ += std::max(entry.end_offset - GetOffset(entries_.size()), kMinChargedBytes);
  entries_.push_back(entry);
}

}  // namespace deed
