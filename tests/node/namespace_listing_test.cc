// Listings of namespaces after damage, and on a store that lists like a file system.
#include "pool/namespace_listing.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "format/keys.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using Names = std::vector<std::string>;

Result<NamespacePage> ListNamespaces(sim::SimNode& node) {
  return node.Run(node.core().ListNamespaces({}, node.runtime().GetTime() + 30s));
}

TEST(NamespaceListingTest, HasANamespaceWhoseBindingOrMarkerIsLost) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("node");
  for (const char* name : {"a", "b", "c"}) {
    ASSERT_THAT(Publish(node, name, "part"), IsCommitted());
  }
  ASSERT_TRUE(cluster.server().objects().Delete(GetBindingKey("a")).ok());
  ASSERT_TRUE(cluster.server().objects().Delete(GetBindingMarkerKey("b")).ok());
  EXPECT_THAT(ListNamespaces(node)->namespace_names, ElementsAre("a", "b", "c"));
}

TEST(NamespaceListingTest, OmitsTheNamespacesThatHaveOnlyReceipts) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"a", "b"}}}), IsRefused(Reason::kNotFound));
  ASSERT_THAT(Commit(node, {{Remove{"c", "part"}}}), IsRefused(Reason::kNotFound));
  ASSERT_THAT(Commit(node, {{Drop{"d"}}}), IsCommitted());
  ASSERT_THAT(
      ExpectOutcome(node.Run(node.core().AbortOperation({"e", node.core().CreateOperationId()}))),
      IsRefused(Reason::kAborted));
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  EXPECT_THAT(ListNamespaces(reader)->namespace_names, ElementsAre("table"));
  EXPECT_THAT(node.Run(node.core().ListNamespaces({.limit = 1}, kNoDeadline))->namespace_names,
              ElementsAre("table"));

  ASSERT_THAT(Publish(node, "a", "part"), IsCommitted());
  ASSERT_THAT(Commit(node, {{SetProperties{"b", {}}}}), IsCommitted());
  for (sim::SimNode* lister : {&reader, &node}) {
    EXPECT_EQ(cluster.server().objects().ListKeys("unwritten/").size(), 5);
    EXPECT_THAT(ListNamespaces(*lister)->namespace_names, ElementsAre("a", "b", "table"));
  }
  EXPECT_EQ(cluster.server().objects().ListKeys("unwritten/").size(), 3);
}

TEST(NamespaceListingTest, HasANamespaceWhoseFirstCommitIsNotYetResolved) {
  sim::Cluster cluster({.latency = kS3Latency});
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& first = cluster.StartNode("first");
  sim::SimNode& second = cluster.StartNode("second");
  ASSERT_THAT(Publish(first, "a", "part"), IsCommitted());
  ASSERT_THAT(Commit(second, {{Remove{"b", "part"}}}), IsRefused(Reason::kNotFound));
  cluster.scheduler().RunFor(1s);
  ASSERT_THAT(cluster.server().objects().ListKeys("unwritten/"), testing::SizeIs(1));
  SpawnFuture(first.tasks(), first.core().Commit({{Rename{"a", "part", "part", "b"}}}));
  cluster.scheduler().RunUntil([&] { return cluster.GetCounters()["shard.commits"] > 0; });
  cluster.CrashNode(second);  // Before it has logged the resolution of its intent.
  cluster.scheduler().RunFor(300ms);
  cluster.CrashNode(first);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  ASSERT_THAT(ListNames(reader, "b"), ElementsAre("part"));
  EXPECT_THAT(ListNamespaces(reader)->namespace_names, ElementsAre("a", "b"));
}

TEST(NamespaceListingTest, HasANamespaceWhoseFirstPropertiesAreNotYetResolved) {
  int committed_count = 0;
  // Some of these crashes are between the decision and the resolution of the intent of "b".
  for (Duration crash_delay = 0ms; crash_delay < 500ms; crash_delay += 10ms) {
    sim::Cluster cluster({.latency = kS3Latency});
    cluster.default_config().tuning.placement.min_tenure = 60min;
    sim::SimNode& first = cluster.StartNode("first");
    sim::SimNode& second = cluster.StartNode("second");
    ASSERT_THAT(Publish(first, "a", "part"), IsCommitted());
    ASSERT_THAT(Commit(second, {{Remove{"b", "part"}}}), IsRefused(Reason::kNotFound));
    cluster.scheduler().RunFor(1s);
    SpawnFuture(first.tasks(),
                first.core().Commit({{Remove{"a", "part"}, SetProperties{"b", {}}}}));
    cluster.scheduler().RunFor(crash_delay);
    cluster.CrashNode(first);
    cluster.scheduler().RunFor(300ms);
    cluster.CrashNode(second);
    sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
    if (reader.Run(reader.core().GetProperties("b", reader.runtime().GetTime() + 30s)).ok()) {
      ++committed_count;
      EXPECT_THAT(ListNamespaces(reader)->namespace_names, ElementsAre("a", "b"));
    }
  }
  EXPECT_GT(committed_count, 0);
}

TEST(NamespaceListingTest, ALeaderMarksAnUnwrittenNamespaceThatLacksItsMarker) {
  sim::Cluster cluster;
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(first, {{Remove{"a", "part"}}}), IsRefused(Reason::kNotFound));
  cluster.CrashNode(first);
  // The pool is then that of a crash before the marker, or of an earlier release.
  ASSERT_TRUE(cluster.server()
                  .objects()
                  .Delete(std::string(kUnwrittenMarkerPrefix) + GetBindingKey("a"))
                  .ok());
  sim::SimNode& second = cluster.StartNode("second");
  cluster.scheduler().RunFor(10min);
  EXPECT_THAT(ListNamespaces(second)->namespace_names, ElementsAre("table"));
}

TEST(NamespaceListingTest, APageChecksAtMostAThousandUnwrittenNamespaces) {
  // At the latency of S3, these reads take about as long as the page's time budget.
  sim::Cluster cluster{{.latency = kExpressLatency}};
  sim::SimNode& node = cluster.StartNode("node");
  for (int index = 0; index < 1002; ++index) {
    ASSERT_THAT(Commit(node, {{Drop{fmt::format("t{:04}", index)}}}), IsCommitted());
  }
  EXPECT_THAT(node.Run(node.core().ListNamespaces({.limit = 10}, kNoDeadline))->namespace_names,
              ElementsAre("t1000", "t1001"));
}

TEST(NamespaceListingTest, APageDoesNotWaitForManySlowPositionReads) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& leader = cluster.StartNode("leader");
  for (int index = 0; index < 300; ++index) {
    ASSERT_THAT(Commit(leader, {{Drop{fmt::format("t{:04}", index)}}}), IsCommitted());
  }
  sim::SimNode& node = cluster.StartNode("node");
  cluster.network().SetOptions({.min_latency = 700ms, .max_latency = 700ms});
  const TimePoint start_time = cluster.scheduler().GetTime();
  EXPECT_TRUE(node.Run(node.core().ListNamespaces({.limit = 10}, start_time + 30s)).ok());
  EXPECT_LT(cluster.scheduler().GetTime() - start_time, 4s);
}

TEST(NamespaceListingTest, ACommitLeavesNoMarkerInTheNamespacesThatItCreates) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Commit(node, {{CreatePut(node, "a", "part"), SetProperties{"b", {}}}}),
              IsCommitted());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"a", "c"}}}), IsCommitted());
  EXPECT_THAT(cluster.server().objects().ListKeys("unwritten/"), ::testing::IsEmpty());
}

TEST(NamespaceListingTest, FailsAtAReadOnlyNodeWhosePoolIsDeleted) {
  sim::Cluster cluster;
  sim::SimNode& writer = cluster.StartNode("writer");
  ASSERT_THAT(Publish(writer, "table", "part"), IsCommitted());
  cluster.CloseNode(writer);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  for (const std::string& key : cluster.server().objects().ListKeys()) {
    ASSERT_TRUE(cluster.server().objects().Delete(key).ok());
  }
  EXPECT_EQ(ListNamespaces(reader).code(), StatusCode::kCorrupt);
}

// Like SeaweedFS, it sorts keys by path component, and fails for a `start_after` without the
// prefix.
class FileSystemStore final : public ObjectStore {
 public:
  explicit FileSystemStore(Names keys) : keys_(std::move(keys)) {
    std::ranges::sort(keys_, {}, SplitKey);
  }

  Task<Result<ListReply>> List(ListRequest request, TimePoint /*deadline*/) override {
    if (!request.start_after.empty() && !request.start_after.starts_with(request.prefix)) {
      co_return Status(StatusCode::kMisconfigured, "start_after lacks the prefix");
    }
    const Names start = SplitKey(request.continuation_token.empty() ? request.start_after
                                                                    : request.continuation_token);
    ListReply reply;
    for (const std::string& key : keys_) {
      if (key.starts_with(request.prefix) && SplitKey(key) > start) {
        if (reply.objects.size() == 2) {
          reply.continuation_token = reply.objects.back().key;
          break;
        }
        reply.objects.push_back({key});
      }
    }
    co_return reply;
  }

  Task<Result<VersionToken>> Put(PutRequest /*request*/, TimePoint /*deadline*/) override {
    co_return kRefusal;
  }
  Task<Result<GetReply>> Get(GetRequest /*request*/, TimePoint /*deadline*/) override {
    co_return kRefusal;
  }
  Task<Result<std::vector<DeleteFailure>>> Delete(Names /*keys*/, TimePoint /*deadline*/) override {
    co_return kRefusal;
  }
  Task<Result<bool>> IsVersioningEnabled(TimePoint /*deadline*/) override { co_return false; }
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint /*deadline*/) override {
    co_return kRefusal;
  }

 private:
  static Names SplitKey(const std::string& key) { return absl::StrSplit(key, '/'); }

  static inline const Status kRefusal{StatusCode::kPermissionDenied, "the store only lists"};
  Names keys_;
};

TEST(NamespaceListingTest, PagesAreInByteOrderOnAStoreThatListsDirectoriesFirst) {
  const std::string outer(kBindingComponentBytes, 'm');
  const std::string inner = outer + outer;
  Names names = {"a",         "b",         outer.substr(1), outer,       outer + "a",
                 outer + "b", outer + "c", inner,           inner + "a", inner + "b",
                 inner + "c", inner + "d", outer + "x",     outer + "y", "z"};
  Names keys;
  std::ranges::transform(names, std::back_inserter(keys), GetBindingKey);
  FileSystemStore store(keys);
  sim::Scheduler scheduler(1);
  sim::SimRuntime runtime(scheduler);
  PoolAccess pool{runtime, store};
  for (const std::string& prefix : Names{"", "a", "m", outer, outer + "m", inner, "z"}) {
    for (const std::string& start_after : names) {
      for (const size_t limit : {1, 2, 3, 100}) {
        Names expected;
        std::ranges::copy_if(names, std::back_inserter(expected), [&](const std::string& name) {
          return name.starts_with(prefix) && name > start_after;
        });
        const Result<NamespacePage> page = runtime.Run(ListBoundNamespaces(
            pool, {.prefix = prefix, .start_after = start_after, .limit = limit}, kNoDeadline));
        ASSERT_TRUE(page.ok()) << page.status().message();
        EXPECT_EQ(page->is_truncated, expected.size() > limit);
        expected.resize(std::min(expected.size(), limit));
        ASSERT_EQ(page->namespace_names, expected);
      }
    }
  }
}

}  // namespace
}  // namespace deed
