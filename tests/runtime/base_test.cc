#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/names.h"
#include "base/numbers.h"
#include "deed/operation_id.h"

namespace deed {
namespace {

TEST(NumbersTest, ParsesDecimalDigitsAndUnits) {
  EXPECT_EQ(*ParseInteger("010", 10, 10), 10);
  EXPECT_EQ(*ParseDecimal("010.5", 0, 11), 10.5);
  EXPECT_EQ(*ParseDecimal("1e3", 0, 1000), 1000);
  for (const char* text : {"010240", "10240B", "010KiB", "10 kb", "10K"}) {
    EXPECT_EQ(*ParseByteCount(text, 10'240, 10'240), 10'240) << text;
  }
}

TEST(NumbersTest, RejectsOtherSyntaxAndValuesOutOfRange) {
  for (const char* text : {"", " ", " 1", "1 ", "+1", "-0", "-1", "0x1", "1,5", "1s", "nan", "inf",
                           "true", "KiB", "101", "1KiB", "16EiB", "18446744073709551617"}) {
    EXPECT_FALSE(ParseInteger(text, 0, 100).ok()) << text;
    EXPECT_FALSE(ParseDecimal(text, 0, 100).ok()) << text;
    EXPECT_FALSE(ParseByteCount(text, 0, 100).ok()) << text;
  }
  EXPECT_FALSE(ParseInteger("1.0", 0, 100).ok());
  EXPECT_FALSE(ParseByteCount("0KiB", 1, 4096).ok());
}

TEST(OperationIdTest, ParsesTheExampleOfRfc9562InAnyCase) {
  const Result<OperationId> id = OperationId::Parse("017F22E2-79B0-7CC3-98C4-DC0C0C07398F");
  ASSERT_TRUE(id.ok());
  EXPECT_EQ(id->GetTimestampMs(), 1'645'557'742'000);
  EXPECT_EQ(id->ToString(), "017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
}

TEST(OperationIdTest, RejectsOtherVersionsVariantsAndLayouts) {
  for (const char* text :
       {"", "017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
        "017f22e279b07cc398c4dc0c0c07398f", "017f22e-279b0-7cc3-98c4-dc0c0c07398f",
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398g"}) {
    EXPECT_EQ(OperationId::Parse(text).code(), StatusCode::kInvalidArgument) << text;
  }
}

TEST(OperationIdTest, OnlyAnAlignedIdIsBoundToAHome) {
  const OperationId plain = *OperationId::Parse("0194a0c2-7b1e-7c3d-8e4f-5a6b7c8d9e0f");
  const OperationId aligned = plain.AlignWith("db.events", "all_1_1_0");
  EXPECT_EQ(*OperationId::Parse("0194a0c2-7b1e-ac3d-8e4f-5a6bb78e1112"), aligned);
  EXPECT_EQ(aligned.GetKeyDigest(), std::nullopt);
  EXPECT_TRUE(aligned.PermitsHome("db.events"));
  EXPECT_FALSE(aligned.PermitsHome("db.other"));
  for (const OperationId& id :
       {OperationId::Create(1, aligned.bytes), OperationId::Derive(1, "key")}) {
    EXPECT_FALSE(id.IsAligned());
    EXPECT_TRUE(id.PermitsHome("db.other"));
  }
}

TEST(OperationIdTest, SortsByTimestamp) {
  const auto earlier = OperationId::Create(255, CopyBytes<16>(std::string(16, '\xff')));
  EXPECT_LT(earlier, OperationId::Create(256, {}));
  EXPECT_EQ(*OperationId::Parse(earlier.ToString()), earlier);
}

TEST(OperationIdTest, DerivedIdHasVersion8AndCarriesItsEarliestTry) {
  constexpr uint64_t kTimeMs = 1'000'000'000;
  EXPECT_EQ(OperationId::Derive(kTimeMs, "key").GetMinTryTimeMs(), std::nullopt);
  for (const auto& [stated_ms, expected_ms] :
       std::vector<std::pair<uint64_t, uint64_t>>{{kTimeMs + 1, kTimeMs},
                                                  {kTimeMs, kTimeMs},
                                                  {kTimeMs - 1, kTimeMs - 1},
                                                  {kTimeMs - 600'000, kTimeMs - 602'112},
                                                  {1, 0}}) {
    const std::string text = OperationId::Derive(kTimeMs, "key", stated_ms).ToString();
    EXPECT_EQ(text[14], '8');
    EXPECT_EQ(OperationId::Parse(text)->GetMinTryTimeMs(), expected_ms);
    EXPECT_EQ(OperationId::Parse(text)->GetKeyDigest(),
              OperationId::Derive(1, "key").GetKeyDigest());
  }
}

TEST(NamesTest, NameIsBoundedUtf8WithoutNul) {
  EXPECT_TRUE(ValidateName("name", "é/..", 5).ok());
  EXPECT_EQ(ValidateName("name", "é/..", 4).code(), StatusCode::kTooLarge);
  // The last three are a truncated sequence, an overlong one and a surrogate.
  for (const std::string& name :
       std::vector<std::string>{"", std::string("a\0b", 3), "\xc3", "\xc0\xaf", "\xed\xa0\x80"}) {
    EXPECT_EQ(ValidateName("name", name, 9).code(), StatusCode::kInvalidArgument) << name;
  }
}

TEST(NamesTest, FilePathCannotLeaveItsDirectory) {
  EXPECT_TRUE(ValidateFilePath("a/..b/.c").ok());
  for (const char* path : {"/a", "a/", "a//b", ".", "./a", "..", "a/../b"}) {
    EXPECT_EQ(ValidateFilePath(path).code(), StatusCode::kInvalidArgument) << path;
  }
}

TEST(NamesTest, QuotedTextIsEscapedAndShort) {
  EXPECT_EQ(QuoteText("é\"\n"), R"("é\"\n")");
  EXPECT_EQ(QuoteText("\xff"), R"("\xff")");
  EXPECT_EQ(QuoteText(std::string(1000, 'a')), '"' + std::string(200, 'a') + "...\"");
}

TEST(BytesTest, BigEndianRoundTrips) {
  std::string bytes;
  AppendBigEndian(0x01'80'ff'02, 3, bytes);
  EXPECT_EQ(EncodeHex(bytes), "80ff02");
  EXPECT_EQ(ParseBigEndian(bytes), 0x80'ff'02);
}

}  // namespace
}  // namespace deed
