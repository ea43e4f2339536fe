#include <set>

#include "s3_server/checksum.h"
#include "tests/s3_server/s3_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BucketTest : public S3Fixture {
 protected:
  // Lists one entry per page, and returns the keys and common prefixes in order.
  std::vector<std::string> ListAllPages(const std::string& target, const char* next_xpath,
                                        std::string_view parameter_name) {
    std::vector<std::string> entries;
    TestResponse page = Send("GET", target + "&max-keys=1");
    while (true) {
      entries.push_back(page.SelectText("//Contents/Key | //CommonPrefixes/Prefix"));
      if (page.SelectText("//IsTruncated") != "true" || entries.size() > 100) {
        return entries;
      }
      page = Send("GET", fmt::format("{}&max-keys=1&{}={}", target, parameter_name,
                                     PercentEncode(page.SelectText(next_xpath))));
    }
  }

  TestResponse DeleteObjects(const std::string& elements) {
    const std::string body = "<Delete>" + elements + "</Delete>";
    const auto md5 = Checksum::CreateForHeader("content-md5");
    md5->Update(body);
    return Send("POST", "/deed?delete", {{"Content-MD5", absl::Base64Escape(md5->Finish())}}, body);
  }
};

TEST_F(BucketTest, CreatesListsAndDeletesBuckets) {
  EXPECT_EQ(Send("PUT", "/..").GetError(), "400 InvalidBucketName");
  EXPECT_EQ(Send("HEAD", "/second").status, 404);
  EXPECT_EQ(Send("PUT", "/second").status, 200);
  EXPECT_EQ(Send("PUT", "/second").GetError(), "409 BucketAlreadyOwnedByYou");
  EXPECT_EQ(Send("HEAD", "/second/").status, 200);
  EXPECT_THAT(Send("GET", "/").SelectTexts("//Bucket/Name"), ElementsAre("deed", "second"));
  EXPECT_THAT(Send("GET", "/second?location").SelectTexts("/LocationConstraint"), ElementsAre(""));
  EXPECT_THAT(Send("GET", "/second?versioning").SelectTexts("//Status"), IsEmpty());
  PutObject("key");
  EXPECT_EQ(Send("GET", "/second/key").GetError(), "404 NoSuchKey");
  EXPECT_EQ(Send("DELETE", "/deed").GetError(), "409 BucketNotEmpty");
  EXPECT_EQ(Send("DELETE", "/second").status, 204);
  EXPECT_EQ(Send("DELETE", "/second").GetError(), "404 NoSuchBucket");
}

TEST_F(BucketTest, PaginatesBothListVersionsWithADelimiter) {
  for (const char* key : {"p/a", "p/b/1", "p/b/2", "p/b0", "p/c/d/1", "q"}) {
    PutObject(key);
  }
  const auto expected = ElementsAre("p/a", "p/b/", "p/b0", "p/c/");
  EXPECT_THAT(ListAllPages("/deed?prefix=p/&delimiter=/", "//NextMarker", "marker"), expected);
  EXPECT_THAT(ListAllPages("/deed?list-type=2&prefix=p/&delimiter=/", "//NextContinuationToken",
                           "continuation-token"),
              expected);
  EXPECT_THAT(Send("GET", "/deed?list-type=2&start-after=p/b0").SelectTexts("//Key"),
              ElementsAre("p/c/d/1", "q"));
  EXPECT_EQ(Send("GET", "/deed?list-type=2&max-keys=0").SelectText("//IsTruncated"), "false");
}

TEST_F(BucketTest, EmptyPagesDoNotRepeatAPosition) {
  PutObject("key");
  emulator->model().SetFaults({{.short_list = 1}});
  std::set<std::string> tokens;
  for (int count = 0; count < 20; ++count) {
    tokens.insert(Send("GET", "/deed?list-type=2").SelectText("//NextContinuationToken"));
    EXPECT_EQ(Send("GET", "/deed").SelectText("//NextMarker"), "key");
  }
  EXPECT_EQ(tokens.size(), 20);
}

TEST_F(BucketTest, EncodesListedKeys) {
  PutObject("a <&\r+\xc3\xa9");
  EXPECT_EQ(Send("GET", "/deed").SelectText("//Key"), "a <&\r+\xc3\xa9");
  EXPECT_EQ(Send("GET", "/deed?encoding-type=url").SelectText("//Key"), "a%20%3C%26%0D%2B%C3%A9");
}

TEST_F(BucketTest, RejectsInvalidListParameters) {
  for (const std::string query : {"max-keys=-1", "encoding-type=x", "continuation-token=x"}) {
    EXPECT_EQ(Send("GET", "/deed?list-type=2&" + query).GetError(), "400 InvalidArgument");
  }
}

TEST_F(BucketTest, DeletesObjectsAndReportsEachKey) {
  for (const char* key : {" ", "a&b", "failing", "kept"}) {
    PutObject(key);
  }
  emulator->model().SetFaults({{.key_prefix = "failing", .delete_key_error = 1}});
  const std::string objects =
      "<Object><Key> </Key></Object><Object><Key>a&amp;b</Key></Object>"
      "<Object><Key>failing</Key></Object><Object><Key>missing</Key></Object>";
  const TestResponse response = DeleteObjects(objects);
  EXPECT_EQ(response.status, 200);
  EXPECT_THAT(response.SelectTexts("//Deleted/Key"), ElementsAre(" ", "a&b", "missing"));
  EXPECT_THAT(response.SelectTexts("//Error[Code='InternalError']/Key"), ElementsAre("failing"));
  EXPECT_THAT(DeleteObjects("<Quiet>true</Quiet>" + objects).SelectTexts("//Key"),
              ElementsAre("failing"));
  EXPECT_THAT(Send("GET", "/deed").SelectTexts("//Key"), ElementsAre("failing", "kept"));
}

TEST_F(BucketTest, RejectsInvalidDeleteRequests) {
  PutObject("key");
  const std::string object = "<Object><Key>key</Key></Object>";
  EXPECT_EQ(Send("POST", "/deed?delete", {}, "<Delete>" + object + "</Delete>").GetError(),
            "400 InvalidRequest");
  std::string too_many_objects;
  for (size_t count = 0; count <= kMaxKeysPerDelete; ++count) {
    too_many_objects += object;
  }
  for (const std::string& elements : {std::string(), object + "<Object>", too_many_objects}) {
    EXPECT_EQ(DeleteObjects(elements).GetError(), "400 MalformedXML");
  }
  EXPECT_EQ(Send("GET", "/deed/key").status, 200);
}

}  // namespace
}  // namespace deed
