#include <gtest/gtest.h>

#include <string>

#include "catalog/manifest.h"
#include "deed/limits.h"

namespace deed {
namespace {

pb::Content CreateContent(const std::string& path, size_t extent_count) {
  pb::FileList files;
  pb::File& file = *files.add_files();
  file.set_path(path);
  for (size_t index = 0; index < extent_count; ++index) {
    file.add_extents()->set_size(1);
  }
  return *BuildContent(std::move(files), {pb::Span()});
}

TEST(ExtentLimitTest, DerivedPartCannotExceedIt) {
  const pb::Content source = CreateContent("large", kMaxExtentsPerPart - 1);
  EXPECT_TRUE(DeriveContent(source, CreateContent("added", 1), {}).ok());
  EXPECT_EQ(DeriveContent(source, CreateContent("added", 2), {}).code(), StatusCode::kTooLarge);
}

}  // namespace
}  // namespace deed
