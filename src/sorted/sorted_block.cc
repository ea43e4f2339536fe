#include "sorted/sorted_block.h"

#include <algorithm>

#include "base/errors.h"
#include "format/compression.h"
#include "format/size_limits.h"
#include "sorted/key_codec.h"

namespace deed {
namespace {

constexpr char kUncompressedBlock = 0;
constexpr char kCompressedBlock = 1;

}  // namespace

Result<SortedBlockPointer> SortedBlock::Decode(std::string_view bytes) {
  auto block = std::make_shared<SortedBlock>();
  if (bytes.starts_with(kUncompressedBlock)) {
    block->bytes_ = bytes.substr(1);
  } else if (bytes.starts_with(kCompressedBlock)) {
    block->bytes_ = Decompress(bytes.substr(1)).value_or("");
    block->bytes_.shrink_to_fit();
  }
  if (!block->ParseEntries()) {
    return MakeError(StatusCode::kCorrupt, "corrupt run: a block of {} bytes is malformed",
                     bytes.size());
  }
  return SortedBlockPointer(std::move(block));
}

bool SortedBlock::ParseEntries() {
  ByteDecoder decoder(bytes_);
  std::string key;
  while (!decoder.IsAtEnd()) {
    const bool is_rising = ReadKey(decoder, key) || entries_.empty();
    const std::string_view value = decoder.ReadSized();
    if (decoder.is_malformed() || !is_rising || keys_.size() > kMaxMessageBytes) {
      return false;
    }
    entries_.push_back({static_cast<uint32_t>(keys_.size()), static_cast<uint32_t>(key.size()),
                        static_cast<uint32_t>(value.data() - bytes_.data()),
                        static_cast<uint32_t>(value.size())});
    keys_ += key;
  }
  return !entries_.empty();
}

size_t SortedBlock::FindLowerBound(std::string_view key) const {
  const auto get_key = [this](const Entry& entry) { return GetKey(entry); };
  return std::ranges::lower_bound(entries_, key, {}, get_key) - entries_.begin();
}

size_t SortedBlock::GetMemoryBytes() const {
  return sizeof(*this) + bytes_.capacity() + keys_.capacity() + entries_.capacity() * sizeof(Entry);
}

void SortedBlockBuilder::Add(std::string_view key, std::string_view value) {
  DEED_CHECK(bytes_.empty() || key > last_key_);
  AppendKey(bytes_.empty() ? std::string_view() : last_key_, key, bytes_);
  AppendSized(value, bytes_);
  last_key_ = key;
}

std::string SortedBlockBuilder::Finish(bool is_compressed) {
  DEED_CHECK(!bytes_.empty());
  const std::string frame = is_compressed ? Compress(bytes_) : std::string();
  std::string stored = is_compressed && frame.size() < bytes_.size() ? kCompressedBlock + frame
                                                                     : kUncompressedBlock + bytes_;
  bytes_.clear();
  return stored;
}

}  // namespace deed
