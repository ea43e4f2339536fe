// A subscriber that is far behind reads the history in batches of bounded bytes and time.
#include <fmt/core.h>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class LaggingSubscriberTest : public ::testing::Test {
 protected:
  static constexpr size_t kTransactionCount = 40;

  void CommitTransactions(size_t part_count) {
    ASSERT_THAT(Publish(writer_, "t", "first"), IsCommitted());
    revision_ = writer_.Run(writer_.core().ListParts("t", {}, kNoDeadline))->revision;
    for (size_t number = 0; number < kTransactionCount; ++number) {
      Transaction transaction;
      for (size_t index = 0; index < part_count; ++index) {
        transaction.mutations.emplace_back(Put{.namespace_name = "t",
                                               .name = fmt::format("{}_{}", number, index),
                                               .attributes = {{"a", std::string(10'000, 'x')}},
                                               .is_empty = true});
      }
      ASSERT_THAT(Commit(writer_, std::move(transaction)), IsCommitted());
    }
    cluster_.scheduler().RunFor(30s);
  }

  // Returns the most entries of one page.
  size_t ReadAllChanges(size_t part_count) {
    size_t max_entry_count = 0;
    for (size_t entry_count = 0; entry_count < kTransactionCount;) {
      const Result<ChangePage> page = reader_.Run(
          reader_.core().ReadChanges({.namespace_name = "t", .after = revision_, .timeout = 0ms}));
      if (!page.ok() || page->changes.empty()) {
        ADD_FAILURE() << "no entry follows " << entry_count << ": " << page.status().message();
        break;
      }
      for (const ChangeEntry& entry : page->changes) {
        EXPECT_EQ(entry.added.size(), part_count);
        EXPECT_THAT(entry.added[0].name, ::testing::StartsWith(fmt::format("{}_", entry_count++)));
      }
      max_entry_count = std::max(max_entry_count, page->changes.size());
      revision_ = page->revision;
    }
    return max_entry_count;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode& writer_ = cluster_.StartNode("writer");
  sim::SimNode& reader_ = cluster_.StartNode("reader");
  std::string revision_;
};

TEST_F(LaggingSubscriberTest, APageHasAboutOneBatchOfBytes) {
  CommitTransactions(/*part_count=*/30);
  EXPECT_EQ(ReadAllChanges(/*part_count=*/30), 3);
}

TEST_F(LaggingSubscriberTest, EachCallAdvancesOnASlowLink) {
  CommitTransactions(/*part_count=*/1);
  reader_.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    const bool is_segment = event.key.starts_with("logs/") && !event.key.ends_with("head");
    return event.is_reply && event.method == StoreMethod::kGet && is_segment ? 800ms : 0ms;
  });
  EXPECT_LT(ReadAllChanges(/*part_count=*/1), kTransactionCount);
}

}  // namespace
}  // namespace deed
