#include <gtest/gtest.h>

#include "catalog/manifest.h"
#include "runtime/hash.h"

namespace deed {
namespace {

std::string ComputeHash(const std::string& bytes) {
  return std::string(ViewBytes(ComputeSha256(bytes)));
}

pb::FileList CreateFile(const std::vector<std::string>& extents) {
  pb::FileList files;
  pb::File& file = *files.add_files();
  file.set_path("data");
  for (const std::string& bytes : extents) {
    pb::Extent& extent = *file.add_extents();
    extent.set_hash(ComputeHash(bytes));
    extent.set_size(bytes.size());
  }
  return files;
}

std::string ComputeId(const pb::FileList& files) {
  return BuildContent(files, {pb::Span()})->manifest_id();
}

TEST(ManifestIdTest, JoinedFileDiffersFromTheFileOfItsExtentHashes) {
  for (const std::vector<size_t>& sizes : {std::vector<size_t>{32, 32}, {1, 63}, {90, 5, 1}}) {
    std::vector<std::string> extents;
    std::string hashes;
    for (const size_t size : sizes) {
      hashes += ComputeHash(extents.emplace_back(size, 'a'));
    }
    EXPECT_EQ(ComputeLegacyManifestId(CreateFile(extents)), ComputeId(CreateFile({hashes})));
    EXPECT_NE(ComputeId(CreateFile(extents)), ComputeId(CreateFile({hashes})));
  }
}

TEST(ManifestIdTest, UnambiguousFilesKeepTheirLegacyIds) {
  for (const pb::FileList& files :
       {CreateFile({}), CreateFile({std::string(32, 'a')}), CreateFile({std::string(64, 'a')}),
        CreateFile({"a", "b", "c"})}) {
    EXPECT_EQ(ComputeId(files), ComputeLegacyManifestId(files));
  }
}

}  // namespace
}  // namespace deed
