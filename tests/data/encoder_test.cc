#include <gtest/gtest.h>

#include "catalog/manifest.h"
#include "data/part_encoder.h"
#include "deed/limits.h"
#include "format/ids.h"
#include "tests/data/test_files.h"

namespace deed {
namespace {

constexpr EncoderOptions kOptions{.pack_threshold_bytes = 1000,
                                  .chunk_bytes = 4000,
                                  .max_inline_bytes = 2008,
                                  .pack_bytes = 3000};

struct Encoding {
  size_t GetPackCount() const {
    return std::ranges::count_if(blob_hashes, [](const Sha256Digest& hash) {
      return IsPackedBlob(ObjectId::ForBlob(hash, 0).encoded());
    });
  }
  // Includes each pack of one file.
  size_t GetChunkCount() const { return blob_hashes.size() - GetPackCount(); }

  pb::Content content;
  Cord inline_bytes;
  std::vector<Sha256Digest> blob_hashes;
};

Encoding Encode(const TestFiles& files, const EncoderOptions& options = kOptions,
                size_t append_size = SIZE_MAX) {
  PartEncoder encoder(options);
  for (const auto& [path, content] : files) {
    EXPECT_TRUE(encoder.BeginFile(path).ok());
    for (size_t offset = 0; offset < content.size(); offset += append_size) {
      EXPECT_TRUE(encoder.Append(std::string_view(content).substr(offset, append_size)).ok());
    }
  }
  FinishedPart part = *encoder.Finish();
  if (const auto* inline_part = std::get_if<InlinePart>(&part)) {
    EXPECT_TRUE(encoder.TakeObjects().empty());
    return {inline_part->content, inline_part->bytes, {}};
  }
  Encoding encoding;
  std::vector<ObjectLayout> layouts(std::get<ObjectPart>(part).object_count);
  for (UnhashedObject& object : encoder.TakeObjects()) {
    layouts.at(object.index) = HashBlob(std::move(object.extents)).layout;
    encoding.blob_hashes.push_back(layouts[object.index].blob_hash.value());
  }
  encoding.content = *BuildPartContent(std::get<ObjectPart>(part).files, layouts);
  return encoding;
}

EncodedExtent BuildExtent(std::string_view content, size_t append_size = SIZE_MAX) {
  ExtentBuilder builder;
  for (; !content.empty(); content.remove_prefix(std::min(append_size, content.size()))) {
    builder.Append(content.substr(0, append_size));
  }
  return builder.Finish();
}

TEST(BlocksTest, StoredFormIsStable) {
  // CRC32C("123456789") is e3069283, and its SHA-256 starts with 15e2b0d3.
  EXPECT_EQ(std::string(BuildExtent("123456789").stored_bytes), "123456789\xf6\xe4\x22\x50");
}

TEST(BlocksTest, StoredFormIsIndependentOfAppendSizes) {
  for (const uint64_t size : {uint64_t{1}, uint64_t{11}, uint64_t{12}, kBlockBytes - 1, kBlockBytes,
                              kBlockBytes + 1, 3 * kBlockBytes}) {
    const std::string content = GenerateContent(size, size);
    const EncodedExtent expected = BuildExtent(content);
    EXPECT_EQ(expected.hash, ComputeSha256(content));
    EXPECT_EQ(expected.stored_bytes.size(), GetStoredSize(size));
    std::string decoded(size, '\0');
    EXPECT_TRUE(DecodeBlocks({expected.hash, size, 0, size}, expected.stored_bytes, decoded).ok());
    EXPECT_TRUE(decoded == content);
    for (const size_t append_size : {1, 7, 4096, 65531, 65535, 65537}) {
      EXPECT_TRUE(BuildExtent(content, append_size).stored_bytes == expected.stored_bytes);
    }
  }
}

TEST(BlocksTest, SharedAndCopiedAppendsGiveTheSameStoredForm) {
  constexpr size_t kPieceBytes = size_t{2} << 20;
  const std::string content = GenerateContent(3 * kPieceBytes + 100, 1);
  ExtentBuilder builder;
  bool is_source_released = false;
  builder.Append(content.substr(0, 50));
  {
    const std::string_view view = std::string_view(content).substr(0, kPieceBytes);
    const Cord source =
        absl::MakeCordFromExternal(ToAbslView(view), [&] { is_source_released = true; });
    builder.Append(view.substr(50), source);
    builder.Append(std::string_view(content).substr(kPieceBytes, kPieceBytes), source);  // Outside.
  }
  builder.Append(content.substr(2 * kPieceBytes));
  EXPECT_FALSE(is_source_released);
  EXPECT_EQ(builder.size(), content.size());
  EXPECT_TRUE(builder.Finish().stored_bytes == BuildExtent(content).stored_bytes);
  EXPECT_TRUE(is_source_released);
  EXPECT_EQ(builder.size(), 0);
}

TEST(BlocksTest, RejectsABlockFromAnotherPosition) {
  const std::string content(2 * kBlockBytes, 'a');
  const EncodedExtent extent = BuildExtent(content);
  const EncodedExtent other_extent = BuildExtent(content + "b");
  const BlockRange first_block{extent.hash, extent.size, 0, kBlockBytes};
  std::string output(kBlockBytes, '\0');
  const auto decode = [&](const Cord& stored, uint64_t offset, uint64_t size) {
    return DecodeBlocks(first_block, stored.Subcord(offset, size), output).code();
  };
  EXPECT_EQ(decode(extent.stored_bytes, 0, kStoredBlockBytes), StatusCode::kOk);
  EXPECT_EQ(decode(extent.stored_bytes, kStoredBlockBytes, kStoredBlockBytes),
            StatusCode::kCorrupt);
  EXPECT_EQ(decode(other_extent.stored_bytes, 0, kStoredBlockBytes), StatusCode::kCorrupt);
  EXPECT_EQ(decode(extent.stored_bytes, 0, kStoredBlockBytes - 1), StatusCode::kCorrupt);
}

TEST(EncoderTest, SmallFilesAreOneInlineSpan) {
  const Encoding encoding = Encode(GenerateFiles({999, 0, 997, 0}));
  EXPECT_TRUE(encoding.blob_hashes.empty());
  EXPECT_EQ(encoding.inline_bytes.size(), 2004);
  ASSERT_EQ(encoding.content.spans_size(), 1);
  EXPECT_EQ(encoding.content.spans(0).object_id(), "");
  EXPECT_EQ(encoding.content.spans(0).size(), 2004);
  EXPECT_EQ(DecodeFiles(encoding.content)->files(1).extents_size(), 0);
}

TEST(EncoderTest, PartWithoutBytesHasNoSpan) {
  EXPECT_EQ(Encode({}).content.spans_size(), 0);
  EXPECT_EQ(Encode(GenerateFiles({0, 0})).content.spans_size(), 0);
}

TEST(EncoderTest, SmallFilesAboveTheInlineLimitArePacks) {
  EXPECT_EQ(Encode(GenerateFiles({999, 996, 1})).GetPackCount(), 0);
  EXPECT_EQ(Encode(GenerateFiles({999, 996, 2})).GetPackCount(), 1);
  const Encoding encoding = Encode(GenerateFiles({999, 999, 999, 999, 999, 999, 1, 2}));
  EXPECT_EQ(encoding.GetPackCount(), 3);
  EXPECT_TRUE(encoding.inline_bytes.empty());
}

TEST(EncoderTest, SmallFilesBesideAChunkAreAPack) {
  const Encoding encoding = Encode(GenerateFiles({1, 1000, 2}));
  EXPECT_EQ(encoding.GetPackCount(), 1);
  EXPECT_EQ(encoding.GetChunkCount(), 1);
  EXPECT_TRUE(encoding.inline_bytes.empty());
}

TEST(EncoderTest, PackOfAQuarterOfItsSizeEndsWithAChunk) {
  EXPECT_EQ(Encode(GenerateFiles({740, 1, 1000, 2, 3})).GetPackCount(), 1);
  EXPECT_EQ(Encode(GenerateFiles({741, 1, 1000, 2, 3})).GetPackCount(), 2);
}

TEST(EncoderTest, BlobsDependOnNeitherAppendSizesNorPaths) {
  TestFiles files = GenerateFiles({900, 10, 9000, 20, 900, 900, 900, 900, 4000, 30, 40});
  const Encoding expected = Encode(files);
  files[0].first = "renamed";
  for (const size_t append_size : {1, 999, 4001}) {
    EXPECT_EQ(Encode(files, kOptions, append_size).blob_hashes, expected.blob_hashes);
  }
}

TEST(EncoderTest, HashOfAPackDeterminesItsPayload) {
  constexpr EncoderOptions kPackingOptions{1000, 4000, /*max_inline_bytes=*/0};
  const auto hash_pack = [&](const TestFiles& files) {
    return Encode(files, kPackingOptions).blob_hashes.at(0);
  };
  const Sha256Digest hash = hash_pack({{"a", "12"}, {"b", "3"}});
  EXPECT_EQ(EncodeHex(ViewBytes(hash)),
            "116ac7c01ed88ed65b3279b2c544036b541f9ff7b0508e8a721f4cc45041434b");
  EXPECT_EQ(hash_pack({{"a", "12"}, {"b", "3"}, {"c", "12"}}), hash);
  EXPECT_NE(hash_pack({{"a", "3"}, {"b", "12"}}), hash);
  EXPECT_NE(hash_pack({{"a", "1"}, {"b", "23"}}), hash);
  // A pack of one distinct file has the payload of a chunk with that content.
  EXPECT_EQ(hash_pack({{"a", "12"}, {"b", "12"}}), ComputeSha256("12"));
  const std::string extent_hashes =
      std::string(ViewBytes(ComputeSha256("12"))) + std::string(ViewBytes(ComputeSha256("3")));
  EXPECT_NE(hash_pack({{"a", extent_hashes}}), hash);
}

TEST(EncoderTest, OtherFilesAreChunked) {
  const std::vector<std::pair<uint64_t, size_t>> blob_counts = {
      {999, 0}, {1000, 1}, {3999, 1}, {4000, 1}, {4001, 2}, {8000, 2}, {8001, 3}};
  for (const auto& [size, blob_count] : blob_counts) {
    EXPECT_EQ(Encode(GenerateFiles({size})).GetChunkCount(), blob_count) << size;
  }
}

TEST(EncoderTest, ZeroThresholdPacksNothingAndKeepsTheManifestId) {
  const TestFiles files = GenerateFiles({1, 0, 500, 5000});
  const Encoding encoding = Encode(files, {.pack_threshold_bytes = 0, .chunk_bytes = 4000});
  EXPECT_EQ(encoding.GetChunkCount(), 4);
  EXPECT_TRUE(encoding.inline_bytes.empty());
  EXPECT_EQ(encoding.content.manifest_id(),
            Encode({files.rbegin(), files.rend()}).content.manifest_id());
}

TEST(EncoderTest, StoresIdenticalFilesAndChunksOnce) {
  const Encoding encoding = Encode({{"a", "small"},
                                    {"b", std::string(12000, 'x')},
                                    {"c", "small"},
                                    {"d", std::string(4000, 'x')}});
  ASSERT_EQ(encoding.content.spans_size(), 2);
  EXPECT_EQ(encoding.content.spans(0).size(), GetStoredSize(5));
  EXPECT_EQ(encoding.content.spans(1).size(), GetStoredSize(4000));
  EXPECT_EQ(Encode({{"a", "small"}, {"b", "small"}}).inline_bytes.size(), GetStoredSize(5));
  EXPECT_EQ(encoding.content.size(), 16010);
}

TEST(EncoderTest, RejectsABadPathInBeginFile) {
  for (const char* path : {"", "/a", "a//b", "../a", "a/.", "\xff", "x/y", "x", "x/y/z"}) {
    PartEncoder encoder(kOptions);
    ASSERT_TRUE(encoder.BeginFile("x/y").ok());
    ASSERT_TRUE(encoder.BeginFile("x.bin").ok());
    EXPECT_EQ(encoder.BeginFile(path).code(), StatusCode::kInvalidArgument) << path;
  }
  EXPECT_EQ(PartEncoder(kOptions).Append("x").code(), StatusCode::kInvalidArgument);
}

TEST(EncoderTest, EnforcesTheFileAndExtentLimits) {
  PartEncoder encoder(kOptions);
  for (size_t index = 0; index < kMaxFilesPerPart; ++index) {
    ASSERT_TRUE(encoder.BeginFile(std::to_string(index)).ok());
  }
  EXPECT_EQ(encoder.BeginFile("extra").code(), StatusCode::kTooLarge);

  PartEncoder chunker({.chunk_bytes = 1});
  ASSERT_TRUE(chunker.BeginFile("a").ok());
  EXPECT_TRUE(chunker.Append(std::string(kMaxExtentsPerPart, 'x')).ok());
  EXPECT_EQ(chunker.Append("x").code(), StatusCode::kTooLarge);
}

}  // namespace
}  // namespace deed
