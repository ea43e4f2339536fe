#include "bench/part_data.h"

#include <cstring>
#include <memory>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "bench/random.h"
#include "runtime/hash.h"
#include "server/tar/tar_reader.h"

namespace deed::bench {
namespace {

constexpr size_t kBlockBytes = 512;

size_t RoundUpToBlock(size_t size) { return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

// The digest of a part is the sum of these.
uint64_t DigestFile(std::string_view path, uint64_t size, uint32_t content_crc) {
  return CombineSeeds((uint64_t{ComputeCrc32c(path)} << 32) | content_crc, size);
}

std::vector<uint64_t> GetFileSizes(const PartSpec& spec) {
  double weight_sum = 0;
  for (uint64_t index = 0; index < spec.file_count; ++index) {
    weight_sum += 1 / static_cast<double>(index + 1);
  }
  std::vector<uint64_t> sizes(spec.file_count, spec.size);
  for (uint64_t index = 1; index < spec.file_count; ++index) {
    sizes[index] = static_cast<uint64_t>(static_cast<double>(spec.size) / weight_sum) / (index + 1);
    sizes[0] -= sizes[index];
  }
  return sizes;
}

// Writes one file, padded with zeros to whole blocks, and returns its digest.
uint64_t WriteContent(const PartSpec& spec, uint64_t file_index, uint64_t size, char* output) {
  Random random(CombineSeeds(spec.seed, file_index));
  for (uint64_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(output + offset, &word, sizeof(word));
  }
  std::fill(output + size, output + RoundUpToBlock(size), 0);
  return DigestFile(GetFilePath(file_index), size, ComputeCrc32c({output, size}));
}

// Writes a ustar header. The generator encodes half a million of them per second, so it writes
// them in place instead of through libarchive, which also copies the content once more.
void WriteHeader(std::string_view path, uint64_t size, std::span<char, kBlockBytes> header) {
  const auto write_octal = [&](size_t offset, size_t digit_count, uint64_t value) {
    for (size_t position = offset + digit_count; position-- > offset; value /= 8) {
      header[position] = static_cast<char>('0' + (value % 8));
    }
  };
  std::ranges::fill(header, 0);
  std::ranges::copy(path, header.begin());
  write_octal(100, 7, 0644);                       // Mode.
  write_octal(124, 11, size);                      // Size.
  std::ranges::fill(header.subspan(148, 8), ' ');  // The checksum counts its own field as spaces.
  header[156] = '0';                               // A regular file.
  std::ranges::copy(std::string_view("ustar"), header.begin() + 257);
  write_octal(263, 2, 0);  // Version.
  write_octal(148, 7, std::accumulate(header.begin(), header.end(), 0));
}

class DigestSink final : public FileSink {
 public:
  Status BeginFile(std::string_view path, uint64_t size) override {
    finished_digest_ = GetDigest();
    path_ = path;
    size_ = size;
    crc_ = 0;
    return {};
  }

  Status Append(std::string_view bytes) override {
    crc_ = ComputeCrc32c(bytes, crc_);
    return {};
  }

  uint64_t GetDigest() const {
    return finished_digest_ + (path_.empty() ? 0 : DigestFile(path_, size_, crc_));
  }

 private:
  uint64_t finished_digest_ = 0;
  std::string path_;
  uint64_t size_ = 0;
  uint32_t crc_ = 0;
};

}  // namespace

std::string GetFilePath(uint64_t file_index) {
  return "column_" + std::to_string(file_index) + ".bin";
}

PartArchive CreateArchive(const PartSpec& spec) {
  const std::vector<uint64_t> sizes = GetFileSizes(spec);
  size_t tar_size = 2 * kBlockBytes;
  for (const uint64_t size : sizes) {
    tar_size += kBlockBytes + RoundUpToBlock(size);
  }
  auto buffer = std::make_unique_for_overwrite<char[]>(tar_size);  // NOLINT(*-c-arrays)
  char* output = buffer.get();
  uint64_t digest = 0;
  for (uint64_t index = 0; index < sizes.size(); ++index) {
    WriteHeader(GetFilePath(index), sizes[index],
                std::span<char, kBlockBytes>(output, kBlockBytes));
    digest += WriteContent(spec, index, sizes[index], output + kBlockBytes);
    output += kBlockBytes + RoundUpToBlock(sizes[index]);
  }
  std::fill_n(output, 2 * kBlockBytes, 0);
  const absl::string_view bytes(buffer.get(), tar_size);
  return {absl::MakeCordFromExternal(bytes, [buffer = std::move(buffer)] {}),
          history::ContentDigest{digest}};
}

history::ContentDigest GetDerivedDigest(const PartSpec& source, const PartSpec& replacement) {
  const std::vector<uint64_t> sizes = GetFileSizes(source);
  uint64_t digest = std::to_underlying(CreateArchive(replacement).digest);
  for (uint64_t index = 1; index + 1 < sizes.size(); ++index) {
    std::string content(RoundUpToBlock(sizes[index]), 0);
    digest += WriteContent(source, index, sizes[index], content.data());
  }
  return history::ContentDigest{digest};
}

Result<history::ContentDigest> DigestArchive(const Cord& tar) {
  auto chunk = tar.chunk_begin();
  const auto read_chunk = [&]() -> Result<std::string_view> {
    return chunk == tar.chunk_end() ? std::string_view() : ToStdView(*chunk++);
  };
  DigestSink sink;
  DEED_RETURN_IF_ERROR(ReadTar(read_chunk, sink));
  return history::ContentDigest{sink.GetDigest()};
}

}  // namespace deed::bench
