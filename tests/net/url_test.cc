#include "net/url.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace deed {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(UrlTest, EncodingRoundTripsEveryByte) {
  EXPECT_EQ(PercentEncode("a/b +~é"), "a%2Fb%20%2B~%C3%A9");
  EXPECT_EQ(PercentEncodePath("a/b c"), "a/b%20c");
  std::string bytes;
  for (int value = 0; value < 256; ++value) {
    bytes.push_back(static_cast<char>(value));
  }
  EXPECT_EQ(*PercentDecode(PercentEncode(bytes)), bytes);
}

TEST(UrlTest, TargetIsDecodedWithoutNormalization) {
  const auto target = ParseRequestTarget("/./a%2Fb/..//c+d/?x=1+%2B=?&acl&&x=2");
  ASSERT_TRUE(target.ok());
  EXPECT_THAT(target->segments, ElementsAre(".", "a/b", "..", "", "c+d", ""));
  EXPECT_THAT(target->parameters, ElementsAre(Pair("x", "1 +=?"), Pair("acl", ""), Pair("x", "2")));
  EXPECT_EQ(target->FindParameter("x"), "1 +=?");
  EXPECT_EQ(target->FindParameter("y"), std::nullopt);
  EXPECT_THAT(ParseRequestTarget("/")->segments, ElementsAre(""));
}

TEST(UrlTest, MalformedTargetIsRejected) {
  for (const char* target : {"", "a", "/%", "/a%4", "/%zz", "/?a=%", "/%41%4", "/%%41"}) {
    EXPECT_EQ(ParseRequestTarget(target).code(), StatusCode::kInvalidArgument) << target;
  }
}

TEST(UrlTest, HostPortSupportsIpv6AndDefaultPort) {
  for (const char* address : {"[::1]:80", "127.0.0.1:0", "node-1.example:65535", "1.2.3.4.a:1"}) {
    const auto parsed = ParseHostPort(address);
    ASSERT_TRUE(parsed.ok()) << address;
    EXPECT_EQ(FormatHostPort(*parsed), address);
  }
  EXPECT_EQ(ParseHostPort("[::1]", 7)->host, "::1");
  EXPECT_EQ(ParseHostPort("host", 7)->port, 7);
  for (const char* address : {"", "host", "host:", ":80", "h:65536", "h:-1", "::1:80", "u@h:1"}) {
    EXPECT_EQ(ParseHostPort(address).code(), StatusCode::kInvalidArgument) << address;
  }
}

}  // namespace
}  // namespace deed
