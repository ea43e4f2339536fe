// The ObjectStore contract against a running S3 server with an empty bucket named "deed".
// test_conformance.py starts the server and sets the DEED_TEST_* variables.
#include <gtest/gtest.h>

#include <limits>

#include "tests/store/blocking_store.h"
#include "tests/store/matchers.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

StoreOptions GetOptions() {
  const std::string test_name = testing::UnitTest::GetInstance()->current_test_info()->name();
  StoreOptions options{.pool_url = "s3://deed/a pool/" + test_name,
                       .endpoint = ReadProcessEnvironment("DEED_TEST_ENDPOINT"),
                       .access_key_id = ReadProcessEnvironment("DEED_TEST_ACCESS_KEY_ID"),
                       .secret_access_key = ReadProcessEnvironment("DEED_TEST_SECRET_ACCESS_KEY"),
                       .ca_file = ReadProcessEnvironment("DEED_TEST_CA_FILE")};
  DEED_CHECK(options.endpoint.contains("://127.0.0.1:"));
  return options;
}

class ConformanceTest : public testing::Test {
 protected:
  VersionToken CreateObject(const std::string& key, const char* body) {
    return GetValue(store_.Put({.key = key, .body = Cord(body)}));
  }

  // Returns "BODY/OBJECT_SIZE".
  std::string GetRange(const std::string& key, ByteRange range) {
    const GetReply reply = GetValue(store_.Get({.key = key, .range = range}));
    return fmt::format("{}/{}", std::string(reply.body), reply.object_size);
  }

  std::vector<std::string> ListKeys(ListRequest request) {
    std::vector<std::string> keys;
    do {
      const ListReply page = GetValue(store_.List(request));
      for (const ListedObject& object : page.objects) {
        keys.push_back(object.key);
      }
      request.continuation_token = page.continuation_token;
    } while (!request.continuation_token.empty() && keys.size() < 10'000);
    return keys;
  }

  // Sends the requests concurrently, and returns the indexes of those that succeed.
  std::vector<size_t> PutConcurrently(const std::vector<PutRequest>& requests) {
    std::vector<size_t> indexes;
    store_.Run([&](EventLoop& loop, ObjectStore& store, TimePoint deadline) -> Task<> {
      std::ignore =
          co_await RunInParallel(loop, requests.size(), 8, [&](size_t index) -> Task<Status> {
            if ((co_await store.Put(requests[index], deadline)).ok()) {
              indexes.push_back(index);
            }
            co_return Status();
          });
    });
    return indexes;
  }

  BlockingStore store_{GetOptions()};
};

TEST_F(ConformanceTest, CreatesOnlyIfAbsent) {
  EXPECT_EQ(store_.Get({.key = "a"}).code(), StatusCode::kMissingObject);
  const VersionToken token = CreateObject("a", "first");
  EXPECT_EQ(store_.Put({.key = "a", .body = Cord("second")}).code(),
            StatusCode::kPreconditionFailed);
  const GetReply reply = GetValue(store_.Get({.key = "a"}));
  EXPECT_EQ(reply.body, "first");
  EXPECT_EQ(reply.token, token);
  EXPECT_EQ(reply.object_size, 5);
}

TEST_F(ConformanceTest, OverwritesOnlyIfVersionMatches) {
  const VersionToken first = CreateObject("a", "first");
  const VersionToken second = GetValue(store_.Put({"a", Cord("second"), first}));
  EXPECT_NE(first, second);
  EXPECT_EQ(store_.Put({"a", Cord("third"), first}).code(), StatusCode::kPreconditionFailed);
  EXPECT_EQ(GetValue(store_.Get({.key = "a"})).token, second);
}

TEST_F(ConformanceTest, RacingCreatesHaveOneWinner) {
  std::vector<PutRequest> requests(8, {.key = "a"});
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index].body = std::to_string(index);
  }
  const std::vector<size_t> winners = PutConcurrently(requests);
  ASSERT_EQ(winners.size(), 1);
  EXPECT_EQ(GetValue(store_.Get({.key = "a"})).body, requests[winners[0]].body);
}

TEST_F(ConformanceTest, ReadsRanges) {
  constexpr uint64_t kMaximum = std::numeric_limits<uint64_t>::max();
  CreateObject("a", "0123456789");
  EXPECT_EQ(GetRange("a", {2, 3}), "234/10");
  EXPECT_EQ(GetRange("a", {8, kMaximum}), "89/10");
  EXPECT_EQ(GetRange("a", {{}, 4}), "6789/10");
  EXPECT_EQ(GetRange("a", {{}, kMaximum}), "0123456789/10");
  EXPECT_EQ(GetRange("a", {10, 1}), "/10");
  EXPECT_EQ(GetRange("a", {kMaximum, kMaximum}), "/10");
  CreateObject("empty", "");
  EXPECT_EQ(GetRange("empty", {0, 1}), "/0");
  EXPECT_EQ(GetRange("empty", {{}, 1}), "/0");
  EXPECT_EQ(store_.Get({.key = "absent", .range = ByteRange{0, 1}}).code(),
            StatusCode::kMissingObject);
}

TEST_F(ConformanceTest, TransfersLargeFragmentedBody) {
  Cord body;
  for (size_t size = 1; size < 6'000; ++size) {
    body.Append(CreatePattern(size));
  }
  ASSERT_TRUE(store_.Put({.key = "a", .body = body, .traffic_class = TrafficClass::kBulk}).ok());
  EXPECT_TRUE(GetValue(store_.Get({.key = "a", .traffic_class = TrafficClass::kBulk})).body ==
              body);
}

TEST_F(ConformanceTest, KeysStayText) {
  const std::vector<std::string> keys = {"a b",    "a+b",       "a%2Fb",    "a%",
                                         "é/日本", "a?b=c&d#e", "<a>\"'",   "a~*:;,@$!()",
                                         "a\rb",   "a\nb",      "trailing "};
  for (const std::string& key : keys) {
    CreateObject(key, key.c_str());
    EXPECT_EQ(GetValue(store_.Get({.key = key})).body, key);
  }
  EXPECT_THAT(ListKeys({}), UnorderedElementsAreArray(keys));
  EXPECT_THAT(ListKeys({.prefix = "a+"}), ElementsAre("a+b"));
  EXPECT_THAT(GetValue(store_.Delete(keys)), IsEmpty());
  EXPECT_THAT(ListKeys({}), IsEmpty());
}

TEST_F(ConformanceTest, ListsPagesAndDeletesFullBatch) {
  std::vector<PutRequest> requests;
  std::vector<std::string> keys;
  for (size_t index = 0; index < kMaxKeysPerDelete + 2; ++index) {
    keys.push_back(fmt::format("p/{:04} +", index));
    requests.push_back({.key = keys.back()});
  }
  ASSERT_EQ(PutConcurrently(requests).size(), keys.size());
  CreateObject("q", "abc");
  EXPECT_EQ(ListKeys({.prefix = "p/"}), keys);
  EXPECT_THAT(ListKeys({.start_after = "p/1000 +"}), ElementsAre("p/1001 +", "q"));
  EXPECT_EQ(GetValue(store_.List({.prefix = "q"})).objects.at(0).size, 3);
  keys.resize(kMaxKeysPerDelete);
  EXPECT_THAT(GetValue(store_.Delete(keys)), IsEmpty());
  EXPECT_THAT(GetValue(store_.Delete({"absent", "q"})), IsEmpty());
  EXPECT_THAT(ListKeys({}), ElementsAre("p/1000 +", "p/1001 +"));
}

TEST_F(ConformanceTest, BucketIsNotVersioned) {
  EXPECT_FALSE(GetValue(store_.IsVersioningEnabled()));
}

TEST_F(ConformanceTest, ExplainsWrongCredentials) {
  for (const auto field : {&StoreOptions::access_key_id, &StoreOptions::secret_access_key}) {
    StoreOptions options = GetOptions();
    options.*field = "incorrect";
    EXPECT_THAT(BlockingStore(options).Get({.key = "a"}),
                FailsWith(StatusCode::kPermissionDenied, "check the access key id"));
  }
}

TEST_F(ConformanceTest, MissingBucketIsNotMissingKey) {
  StoreOptions options = GetOptions();
  options.pool_url = "s3://absent/pool";
  EXPECT_THAT(BlockingStore(options).Get({.key = "a"}),
              FailsWith(StatusCode::kMisconfigured, "create the bucket"));
}

TEST(RegionTest, ExplainsWrongRegion) {
  StoreOptions options = GetOptions();
  options.region = "eu-west-1";
  EXPECT_THAT(BlockingStore(options).Get({.key = "a"}),
              FailsWith(StatusCode::kMisconfigured, "AWS_REGION"));
}

TEST(TlsTest, RejectsUntrustedCertificate) {
  StoreOptions options = GetOptions();
  options.ca_file.clear();
  EXPECT_THAT(BlockingStore(options).Get({.key = "a"}),
              FailsWith(StatusCode::kMisconfigured, "certificate"));
}

}  // namespace
}  // namespace deed
