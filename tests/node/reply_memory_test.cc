// Replies whose size depends on the stored data wait for their memory, on virtual time.
#include <fmt/core.h>

#include <memory>
#include <string>

#include "cluster_fixture.h"
#include "runtime/memory_budget.h"
#include "runtime/runtime_handle.h"

namespace deed {
namespace {

using testing::SizeIs;

constexpr uint64_t kLimitBytes = uint64_t{8} << 20;

struct ReplyMemoryTest : testing::Test {
  // Expects that `call` ends only after another request has freed its memory.
  template <typename T>
  T RunAfterRelease(Task<Result<T>> call) {
    MemoryReservation other(account);
    EXPECT_TRUE(other.TryResize(MemoryClass::kBulkReply, kLimitBytes / 3));
    const Future<Result<T>> result = SpawnFuture(node.tasks(), std::move(call));
    cluster.scheduler().RunFor(1s);
    EXPECT_FALSE(result.IsReady());
    EXPECT_TRUE(
        MemoryReservation(account).TryResize(MemoryClass::kMessage, 1 << 20));  // A listing.
    other.SetSize(0);
    Result<T> value = node.Run(result.Take());
    EXPECT_GT(memory.size(), kMaxSmallReservationBytes);
    EXPECT_TRUE(value.ok()) << value.status().message();
    return value.ok() ? *std::move(value) : T();
  }

  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("node");
  const std::shared_ptr<MemoryAccount> account = std::make_shared<MemoryAccount>(
      std::make_shared<MemoryBudget>(kLimitBytes, std::make_shared<RuntimeHandle>()));
  MemoryReservation memory{account};
};

TEST_F(ReplyMemoryTest, FeedWaitsForTheMemoryOfItsPage) {
  ASSERT_THAT(Publish(node, "t", "first"), IsCommitted());
  const std::string revision = node.Run(node.core().ReadChanges({"t", "", 0ms}))->revision;
  Transaction clones;
  for (int index = 0; index < 1000; ++index) {
    clones.mutations.emplace_back(Clone{"t", "first", fmt::format("clone_{}", index)});
  }
  ASSERT_THAT(Commit(node, std::move(clones)), IsCommitted());
  EXPECT_THAT(RunAfterRelease(node.core().ReadChanges({"t", revision}, &memory)).changes,
              SizeIs(1));
}

TEST_F(ReplyMemoryTest, ResolvesWaitForTheMemoryOfWideParts) {
  sim::FileMap files;
  for (int index = 0; index < 1000; ++index) {
    files[fmt::format("column_{}", index)] = std::to_string(index);
  }
  ResolveRequest request{.namespace_name = "t"};
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_THAT(ExpectOutcome(node.Run(node.Publish({"t", name, {}}, files))), IsCommitted());
    request.parts.push_back({name});
  }
  EXPECT_THAT(RunAfterRelease(node.core().ResolveParts(request, &memory)), SizeIs(3));
}

}  // namespace
}  // namespace deed
