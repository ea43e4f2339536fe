#include <gtest/gtest.h>

#include <string>

#include "data/part_encoder.h"
#include "deed/limits.h"

namespace deed {
namespace {

TEST(ReplacedFilesTest, AFileOfAFullPartCanBeReplaced) {
  PartEncoder encoder({.pack_threshold_bytes = 1024, .chunk_bytes = 4096});
  for (size_t index = 0; index < kMaxFilesPerPart; ++index) {
    ASSERT_TRUE(encoder.CloseFile(*encoder.OpenFile(std::to_string(index))).ok());
  }
  encoder.RemoveFile(OpenFileId{0});
  const Result<OpenFileId> id = encoder.OpenFile("0");
  ASSERT_EQ(id.status().message(), "");
  ASSERT_TRUE(encoder.CloseFile(*id).ok());
  EXPECT_EQ(encoder.CheckNewFile("further").code(), StatusCode::kTooLarge);
  EXPECT_EQ(encoder.Finish().status().message(), "");
}

}  // namespace
}  // namespace deed
