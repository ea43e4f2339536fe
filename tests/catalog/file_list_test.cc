#include "catalog/file_list.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "format/compression.h"
#include "runtime/hash.h"

namespace deed {
namespace {

void AddListedExtent(uint64_t size, uint32_t span_index, uint64_t offset, pb::File& file) {
  const uint64_t file_offset = file.extents().empty() ? 0
                                                      : file.extents().rbegin()->file_offset() +
                                                            file.extents().rbegin()->size();
  pb::Extent& extent = *file.add_extents();
  extent.set_hash(std::string(ViewBytes(ComputeSha256(file.SerializeAsString()))));
  extent.set_size(size);
  extent.set_span_index(span_index);
  extent.set_offset(offset);
  extent.set_file_offset(file_offset);
}

pb::FileList CreateColumnFiles(const std::string& directory = {}) {
  pb::FileList files;
  for (uint64_t index = 0; index < 200; ++index) {
    pb::File& file = *files.add_files();
    file.set_path(fmt::format("{}column_{:03}.bin", directory, index));
    AddListedExtent(100, 0, index * 104, file);
  }
  return files;
}

void ExpectListRoundTrip(const pb::FileList& files) {
  const Result<pb::FileList> decoded = DecodeFileList(EncodeFileList(files));
  ASSERT_TRUE(decoded.ok());
  EXPECT_TRUE(decoded->SerializeAsString() == files.SerializeAsString());
}

TEST(FileListTest, WideListTakesLittleMoreThanItsHashes) {
  EXPECT_LT(EncodeFileList(CreateColumnFiles()).size(), 200 * 34);
  ExpectListRoundTrip(CreateColumnFiles());
}

TEST(FileListTest, ListsWithTheSamePathsShareThemInACompressedBlock) {
  std::mt19937_64 random(1);
  pb::FileList files = CreateColumnFiles();
  for (pb::File& file : *files.mutable_files()) {
    file.set_path(fmt::format("{:016x}.bin", random()));
  }
  std::string block;
  for (int part_index = 0; part_index < 8; ++part_index) {
    for (pb::File& file : *files.mutable_files()) {
      file.clear_extents();
      AddListedExtent(random() % 128, 0, 0, file);
      file.mutable_extents(0)->set_hash(
          std::string(ViewBytes(ComputeSha256(std::to_string(random())))));
    }
    block += EncodeFileList(files);
  }
  EXPECT_GT(block.size(), 8 * 200 * (32 + 8));
  EXPECT_LT(Compress(block).size(), 8 * 200 * (32 + 5));
}

TEST(FileListTest, KeepsAnyLocations) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    pb::FileList files;
    for (uint64_t count = random() % 60; count > 0; --count) {
      pb::File& file = *files.add_files();
      file.set_path(std::to_string(random() % 1000));
      for (uint64_t extent_count = random() % 4; extent_count > 0; --extent_count) {
        AddListedExtent(random() >> (random() % 64), random() % 5, random() >> (random() % 64),
                        file);
      }
    }
    ExpectListRoundTrip(files);
  }
}

TEST(FileListTest, StoredSizeBoundsTheSizeOfLongPaths) {
  const pb::FileList files = CreateColumnFiles(std::string(900, 'd') + "/");
  EXPECT_GE(EncodeFileList(files).size() * 3, files.ByteSizeLong());
  ExpectListRoundTrip(files);
}

TEST(FileListTest, RejectsATruncatedOrExtendedList) {
  const std::string bytes = EncodeFileList(CreateColumnFiles());
  for (size_t size = 1; size < bytes.size(); size += 7) {
    EXPECT_EQ(DecodeFileList(bytes.substr(0, size)).code(), StatusCode::kCorrupt);
  }
  EXPECT_EQ(DecodeFileList(bytes + "x").code(), StatusCode::kCorrupt);
}

}  // namespace
}  // namespace deed
