// Gives ThreadSanitizer the I/O threads, the disk cache's threads and the callers' threads at once.
#include <filesystem>
#include <thread>
#include <vector>

#include "library/server_host.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

class IoThreadsUnderFaultsTest : public NodeFixture {
 protected:
  ~IoThreadsUnderFaultsTest() override { std::filesystem::remove_all(cache_root_); }

  std::unique_ptr<Node> OpenBusyNode(const std::string& cache_name) {
    options_.cache_limit_bytes = 0;  // So every repeated read needs the disk.
    options_.cache_directory = cache_root_ / cache_name;
    options_.cache_directory_limit_bytes = 16 * kMiB;  // Less than the parts, so it evicts.
    std::unique_ptr<Node> node = OpenNode();
    EventLoop& loop = GetServerHost(*node).loop;
    loop.Invoke([&] { loop.SetIoOptions({.busy_percent = 0}); });
    return node;
  }

  // Each caller publishes through one node, and reads twice through both.
  static void RunCallers(Node& first, Node& second, const std::string& name_prefix) {
    constexpr uint64_t kCallerCount = 4;
    std::vector<std::jthread> callers;
    callers.reserve(kCallerCount);
    for (uint64_t index = 0; index < kCallerCount; ++index) {
      callers.emplace_back([&, index] {
        for (const uint64_t size : {1000 + index, 300'000 + index, 3 * kMiB + index}) {
          const std::string name = name_prefix + std::to_string(size);
          const TestFiles files = GenerateFiles({size, 100});
          Publish(index % 2 == 0 ? first : second, name, files);
          for (Node* reader : {&first, &first, &second, &second}) {
            ExpectFiles(*reader, name, files);
          }
        }
      });
    }
  }

  const std::filesystem::path cache_root_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("deed-disk-caches-{}", getpid());
};

TEST_F(IoThreadsUnderFaultsTest, PartsStayIntactWhileTheStoreFailsAndTheLeaderRestarts) {
  std::unique_ptr<Node> leader = OpenBusyNode("leader");
  const std::unique_ptr<Node> forwarder = OpenBusyNode("forwarder");
  Publish(*leader, "first", GenerateFiles({10}));
  emulator_->model().SetFaults({{.reset_after_apply = 0.05,
                                 .error_before_apply = 0.05,
                                 .read_error = 0.03,
                                 .corrupt_read = 0.01,
                                 .truncated_read = 0.03}});
  RunCallers(*leader, *forwarder, "before-");
  leader.reset();
  leader = OpenBusyNode("leader");
  RunCallers(*leader, *forwarder, "after-");
  const std::map<std::string, uint64_t> counters = forwarder->GetStatus()->counters;
  for (const char* name : {"net.io_jobs", "store.errors", "disk_cache.hit_bytes"}) {
    EXPECT_GT(counters.at(name), 0) << name;
  }
}

}  // namespace
}  // namespace deed
