#include "emulator/synthetic_blobs.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "base/errors.h"
#include "emulator/model/seeded_random.h"
#include "format/envelope.h"

namespace deed {
namespace {

constexpr std::string_view kBlobDirectory = "blobs/";
constexpr size_t kPositionDigitCount = 2 * sizeof(uint64_t);

Sha256Digest GenerateDigest(uint64_t seed, uint64_t stream_index) {
  SeededRandom random(seed, stream_index);
  return std::bit_cast<Sha256Digest>(std::array{random(), random(), random(), random()});
}

// The first 8 bytes of the hash of blob i are in [i, i + 1) times this distance.
uint64_t GetHashDistance(const SyntheticBlobLayout& layout) {
  return UINT64_MAX / layout.blob_count;
}

Sha256Digest GetSyntheticHash(const SyntheticBlobLayout& layout, uint64_t blob_index) {
  Sha256Digest hash = GenerateDigest(0, blob_index);
  if (layout.extents_per_blob > 1) {
    hash = DerivePackedBlobHash(hash);
  }
  const uint64_t distance = GetHashDistance(layout);
  std::string position;
  AppendBigEndian(blob_index * distance +
                      ParseBigEndian(ViewBytes(hash).substr(0, sizeof(uint64_t))) % distance,
                  sizeof(uint64_t), position);
  std::ranges::copy(position, hash.begin());
  return hash;
}

}  // namespace

ObjectId SyntheticBlobLayout::GetBlobId(uint64_t blob_index) const {
  return ObjectId::ForBlob(GetSyntheticHash(*this, blob_index), 0);
}

Sha256Digest SyntheticBlobLayout::GetExtentHash(uint64_t blob_index, uint32_t extent_index) const {
  return extents_per_blob == 1 ? GetSyntheticHash(*this, blob_index)
                               : GenerateDigest(1 + extent_index, blob_index);
}

std::string SyntheticBlobLayout::GetExtentContent(uint64_t blob_index, uint32_t extent_index) {
  return fmt::format("{:012x}{:04x}", blob_index, extent_index);
}

SyntheticBlobs::SyntheticBlobs(const SyntheticBlobLayout& layout, std::string key_prefix,
                               size_t shard_index, size_t shard_count)
    : layout_(layout),
      key_prefix_(std::move(key_prefix)),
      blobs_per_shard_((layout.blob_count + shard_count - 1) / shard_count),
      first_index_(std::min(layout.blob_count, shard_index * blobs_per_shard_)),
      end_index_(std::min(layout.blob_count, first_index_ + blobs_per_shard_)),
      deleted_bits_(local_count() / 8 + 1) {
  DEED_CHECK(layout.blob_count > 0 && layout.extents_per_blob > 0);
}

std::optional<StoredObject> SyntheticBlobs::FindObject(std::string_view key) const {
  const std::optional<uint64_t> blob_index = FindBlobIndex(key);
  if (!blob_index || !IsStored(*blob_index)) {
    return std::nullopt;
  }
  std::string payload;
  for (uint32_t index = 0; index < layout_.extents_per_blob; ++index) {
    const std::string content = SyntheticBlobLayout::GetExtentContent(*blob_index, index);
    const Sha256Digest hash = layout_.GetExtentHash(*blob_index, index);
    payload += content;
    AppendBigEndian(
        ComputeCrc32c(content) ^ ParseBigEndian(ViewBytes(hash).substr(0, sizeof(uint32_t))),
        sizeof(uint32_t), payload);
  }
  StoredObject object = DescribeBlob(*blob_index);
  object.body = EncodeObject({.kind = ObjectKind::kBlob, .payload = Cord(std::move(payload))},
                             {CopyBytes<sizeof(AttemptId)>(object.etag)});
  DEED_CHECK(object.body.size() == object.size);
  return object;
}

std::optional<ListEntry> SyntheticBlobs::FindFirstEntry(std::string_view min_key) const {
  for (uint64_t index = std::max(first_index_, FindLowerBound(min_key));
       are_created_ && index < end_index_; ++index) {
    if (IsStored(index)) {
      return ListEntry{GetKey(index), DescribeBlob(index)};
    }
  }
  return std::nullopt;
}

void SyntheticBlobs::EraseObject(std::string_view key) {
  if (const std::optional<uint64_t> index = FindBlobIndex(key); index && IsStored(*index)) {
    deleted_bits_[(*index - first_index_) / 8] |= 1 << ((*index - first_index_) % 8);
  }
}

std::optional<size_t> SyntheticBlobs::FindShardIndex(std::string_view key) const {
  return FindBlobIndex(key).transform([this](uint64_t index) { return index / blobs_per_shard_; });
}

std::string SyntheticBlobs::GetKey(uint64_t blob_index) const {
  return key_prefix_ + layout_.GetBlobId(blob_index).ToKey();
}

// The first digits of a blob's key leave two candidates. Any other key needs a binary search.
uint64_t SyntheticBlobs::FindLowerBound(std::string_view key) const {
  const std::string directory = key_prefix_ + std::string(kBlobDirectory);
  if (!key.starts_with(directory)) {
    return key < directory ? 0 : layout_.blob_count;
  }
  uint64_t first = 0;
  uint64_t end = layout_.blob_count;
  uint64_t position = 0;
  if (const std::string_view digits = key.substr(directory.size(), kPositionDigitCount);
      digits.size() == kPositionDigitCount &&
      digits.find_first_not_of("0123456789abcdef") == std::string_view::npos) {
    std::from_chars(digits.data(), digits.data() + digits.size(), position, 16);
    first = std::min(end, position / GetHashDistance(layout_));
    end = std::min(end, first + 1);
  }
  while (first < end) {
    const uint64_t middle = first + (end - first) / 2;
    if (GetKey(middle) < key) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

std::optional<uint64_t> SyntheticBlobs::FindBlobIndex(std::string_view key) const {
  const uint64_t index = FindLowerBound(key);
  return index < layout_.blob_count && GetKey(index) == key ? std::optional(index) : std::nullopt;
}

bool SyntheticBlobs::IsStored(uint64_t blob_index) const {
  const uint64_t bit = blob_index - first_index_;
  return are_created_ && bit < local_count() && (deleted_bits_[bit / 8] & (1 << (bit % 8))) == 0;
}

StoredObject SyntheticBlobs::DescribeBlob(uint64_t blob_index) const {
  return {.size = layout_.GetPayloadBytes() + kTrailerBytes,
          .etag = fmt::format("{:016x}{:016x}", blob_index, layout_.blob_count)};
}

}  // namespace deed
