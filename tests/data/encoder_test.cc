#include <gtest/gtest.h>

#include "catalog/manifest.h"
#include "data/part_encoder.h"
#include "deed/limits.h"
#include "tests/data/test_files.h"

namespace deed {
namespace {

constexpr EncoderOptions kOptions{.pack_threshold_bytes = 1000,
                                  .chunk_bytes = 4000,
                                  .max_inline_bytes = 2008,
                                  .pack_bytes = 3000};

struct Encoding {
  size_t GetBlobCount() const {
    return std::ranges::count_if(objects,
                                 [](const auto& object) { return object.blob_hash.has_value(); });
  }
  size_t GetPackCount() const { return objects.size() - GetBlobCount(); }

  EncodedPart part;
  std::vector<EncodedObject> objects;
};

Encoding Encode(const TestFiles& files, const EncoderOptions& options = kOptions) {
  PartEncoder encoder(options);
  for (const auto& [path, content] : files) {
    EXPECT_TRUE(encoder.BeginFile(path).ok());
    EXPECT_TRUE(encoder.Append(content).ok());
  }
  return {*encoder.Finish(), encoder.TakeObjects()};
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
    for (const size_t append_size : {1, 7, 4096, 65535, 65537}) {
      EXPECT_TRUE(BuildExtent(content, append_size).stored_bytes == expected.stored_bytes);
    }
  }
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
  EXPECT_TRUE(encoding.objects.empty());
  EXPECT_EQ(encoding.part.inline_bytes.size(), 2004);
  ASSERT_EQ(encoding.part.content.spans_size(), 1);
  EXPECT_EQ(encoding.part.content.spans(0).object_id(), "");
  EXPECT_EQ(encoding.part.content.spans(0).size(), 2004);
  EXPECT_EQ(DecodeFiles(encoding.part.content)->files(1).extents_size(), 0);
}

TEST(EncoderTest, PartWithoutBytesHasNoSpan) {
  EXPECT_EQ(Encode({}).part.content.spans_size(), 0);
  EXPECT_EQ(Encode(GenerateFiles({0, 0})).part.content.spans_size(), 0);
}

TEST(EncoderTest, SmallFilesAboveTheInlineLimitArePacks) {
  EXPECT_EQ(Encode(GenerateFiles({999, 996, 1})).GetPackCount(), 0);
  EXPECT_EQ(Encode(GenerateFiles({999, 996, 2})).GetPackCount(), 1);
  const Encoding encoding = Encode(GenerateFiles({999, 999, 999, 999, 999, 999, 1}));
  EXPECT_EQ(encoding.GetPackCount(), 3);
  EXPECT_TRUE(encoding.part.inline_bytes.empty());
}

TEST(EncoderTest, OtherFilesAreChunked) {
  const std::vector<std::pair<uint64_t, size_t>> blob_counts = {
      {999, 0}, {1000, 1}, {3999, 1}, {4000, 1}, {4001, 2}, {8000, 2}, {8001, 3}};
  for (const auto& [size, blob_count] : blob_counts) {
    EXPECT_EQ(Encode(GenerateFiles({size})).GetBlobCount(), blob_count) << size;
  }
}

TEST(EncoderTest, ZeroThresholdPacksNothingAndKeepsTheManifestId) {
  const TestFiles files = GenerateFiles({1, 0, 500, 5000});
  const Encoding encoding = Encode(files, {.pack_threshold_bytes = 0, .chunk_bytes = 4000});
  EXPECT_EQ(encoding.GetBlobCount(), 4);
  EXPECT_TRUE(encoding.part.inline_bytes.empty());
  EXPECT_EQ(encoding.part.content.manifest_id(),
            Encode({files.rbegin(), files.rend()}).part.content.manifest_id());
}

TEST(EncoderTest, StoresIdenticalFilesAndChunksOnce) {
  const Encoding encoding = Encode({{"a", "small"},
                                    {"b", std::string(12000, 'x')},
                                    {"c", "small"},
                                    {"d", std::string(4000, 'x')}});
  EXPECT_EQ(encoding.GetBlobCount(), 1);
  EXPECT_EQ(encoding.part.inline_bytes.size(), GetStoredSize(5));
  EXPECT_EQ(encoding.part.content.size(), 16010);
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
