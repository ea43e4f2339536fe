#include "runtime/hash.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// Returns a Cord of `count` chunks, each of which is `chunk`.
Cord RepeatChunk(const std::string& chunk, size_t count) {
  Cord bytes;
  for (size_t index = 0; index < count; ++index) {
    bytes.Append(absl::MakeCordFromExternal(chunk, [] {}));
  }
  return bytes;
}

// The vectors are from FIPS 180-2.
TEST(HashTest, Sha256MatchesTheVectors) {
  EXPECT_EQ(EncodeHex(ViewBytes(ComputeSha256(""))),
            "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(EncodeHex(ViewBytes(ComputeSha256("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  Sha256 hasher;
  hasher.Update(RepeatChunk(std::string(1000, 'a'), 1000));
  EXPECT_EQ(EncodeHex(ViewBytes(hasher.Finish())),
            "cdc76e5c9914fb9281a1c7e284d73e67f1809a48a497200e046d39ccc7112cd0");
  EXPECT_EQ(hasher.Finish(), ComputeSha256(""));
}

// The 32-byte vectors are from RFC 3720.
TEST(HashTest, Crc32cMatchesTheVectors) {
  EXPECT_EQ(ComputeCrc32c(std::string_view()), 0);
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c(std::string(32, '\0')), 0x8a9136aa);
  EXPECT_EQ(ComputeCrc32c(std::string(32, '\xff')), 0x62a8ab43);
}

TEST(HashTest, Crc32cDoesNotDependOnChunking) {
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283);
  const std::string chunk = std::string(100'000, 'a') + "b";
  const Cord bytes = RepeatChunk(chunk, 200);
  EXPECT_EQ(ComputeCrc32c(bytes), ComputeCrc32c(std::string(bytes)));
}

}  // namespace
}  // namespace deed
