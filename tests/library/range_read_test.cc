#include <future>
#include <thread>

#include "deed/admin.h"
#include "deed/limits.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RangeReadTest : public NodeFixture {
 protected:
  static Part PublishPart(Node& node, const std::string& name, const TestFiles& files) {
    Publish(node, name, files);
    return *node.Resolve({kNamespace, name});
  }

  static uint64_t GetReadRequestCount(Node& node) {
    return node.GetStatus()->counters.at("data.client_read_requests");
  }
};

TEST_F(RangeReadTest, ReadsManyPartsColdAndCached) {
  const auto node = OpenNode();
  const TestFiles large_files = GenerateFiles({3 * kMiB});
  const Part small = PublishPart(*node, "small", {{"a", "0123456789"}, {"empty", ""}});
  const Part large = PublishPart(*node, "large", large_files);
  const std::vector<PartRanges> reads = {
      {&small, {{"a", 8, 5}, {"empty"}, {"a", 11}}}, {&large, {}}, {&large, {{"file-0", kMiB}}}};
  const PartContents expected = {{"89", "", ""}, {}, {large_files[0].second.substr(kMiB)}};
  EXPECT_TRUE(*node->ReadParts(reads) == expected);
  const uint64_t request_count = GetReadRequestCount(*node);
  EXPECT_TRUE(*node->ReadParts(reads) == expected);
  EXPECT_THAT(*node->Read(small, {{"a", 1, 2}}), ElementsAre("12"));
  EXPECT_EQ(GetReadRequestCount(*node), request_count);
  EXPECT_EQ(node->GetStatus()->counters.at("cache.hit_bytes"), 2 * kMiB + 4);
  EXPECT_GT(node->GetStatus()->cached_bytes, 2 * kMiB);
  EXPECT_THAT(*node->ReadParts({}), IsEmpty());
}

TEST_F(RangeReadTest, RejectsBadRequestsEvenIfTheirBytesAreCached) {
  const auto node = OpenNode();
  const Part part = PublishPart(*node, "part", GenerateFiles({kMiB}));
  const Part unresolved_part;
  const PartRanges whole{&part, {{"file-0"}}};
  ASSERT_TRUE(node->ReadParts({whole}).ok());
  EXPECT_THAT(node->ReadParts({whole, {}}), FailsWith(StatusCode::kInvalidArgument, "parts[1]"));
  EXPECT_THAT(node->ReadParts({whole, {&unresolved_part, {{"file-0"}}}}),
              FailsWith(StatusCode::kInvalidArgument, "Resolve"));
  EXPECT_THAT(node->ReadParts({whole, {&part, {{"absent"}}}}),
              FailsWith(StatusCode::kNotFound, "absent"));
  EXPECT_THAT(node->ReadParts(std::vector(kMaxReadBytes / kMiB + 1, whole)),
              FailsWith(StatusCode::kTooLarge, "limit"));
  std::promise<StatusCode> code;
  node->GetStatusAsync(
      [&](const Result<NodeStatus>&) { code.set_value(node->ReadParts({whole}).code()); });
  EXPECT_EQ(code.get_future().get(), StatusCode::kInvalidArgument);
}

TEST_F(RangeReadTest, ZeroLimitDisablesTheCache) {
  options_.cache_limit_bytes = 0;
  const auto node = OpenNode();
  const Part part = PublishPart(*node, "part", {{"a", "bytes"}});
  for (const uint64_t expected_count : {1, 2}) {
    EXPECT_THAT(*node->Read(part, {{"a"}}), ElementsAre("bytes"));
    EXPECT_EQ(GetReadRequestCount(*node), expected_count);
  }
}

TEST_F(RangeReadTest, ThreadsShareACacheThatIsSmallerThanTheirFile) {
  const TestFiles files = GenerateFiles({4 * kMiB});
  const Part part = PublishPart(*OpenNode(), "part", files);
  options_.buffer_limit_bytes = 3 * kMiB;
  const auto node = OpenNode();
  std::vector<std::jthread> readers;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    readers.emplace_back([&, seed] {
      SeededRandom random(seed, 0);
      for (int count = 0; count < 100; ++count) {
        const FileRange range{"file-0", random.GenerateBelow(4 * kMiB),
                              random.GenerateBelow(500 * kKiB)};
        EXPECT_TRUE(node->Read(part, {range})->front() ==
                    files[0].second.substr(range.offset, range.length));
      }
    });
  }
  readers.clear();
  EXPECT_GT(node->GetStatus()->counters.at("cache.hit_bytes"), 0);
  EXPECT_LE(node->GetStatus()->cached_bytes, options_.buffer_limit_bytes);
}

TEST_F(RangeReadTest, ErasureEmptiesTheCache) {
  options_.collector.interval = 200ms;
  const auto node = OpenNode();
  const Part part = PublishPart(*node, "part", {{"a", "secret"}});
  ASSERT_TRUE(node->Read(part, {{"a"}}).ok());
  ASSERT_EQ(node->Commit({{Remove{kNamespace, "part"}}})->kind, OutcomeKind::kCommitted);
  options_.server_id = "admin";
  ASSERT_EQ((*Admin::Open(options_))->EraseGarbage({}).status().message(), "");
  // This ends long before the block's maximum age.
  const auto deadline = std::chrono::steady_clock::now() + 2min;
  while (node->Read(part, {{"a"}}).ok() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(node->Read(part, {{"a"}}).code(), StatusCode::kExpired);
}

}  // namespace
}  // namespace deed
