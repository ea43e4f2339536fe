// What a host program may do to its process without a crash or a hang.
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <mutex>
#include <thread>

#include "deed/admin.h"
#include "tests/library/node_fixture.h"
#include "tests/library/restricted_provider.h"

namespace deed {
namespace {

using testing::ExitedWithCode;

// It is constructed before main, so it is destroyed after every function that main gives to atexit.
struct GlobalNode {
  GlobalNode() = default;
  GlobalNode(const GlobalNode&) = delete;
  GlobalNode& operator=(const GlobalNode&) = delete;
  ~GlobalNode() {
    if (node != nullptr && !node->ListNamespaces().ok()) {
      std::_Exit(1);
    }
  }

  std::unique_ptr<Node> node;
} global_node;

class EmbeddingTest : public NodeFixture {
 protected:
  // Runs `body` in a new process, which then exits normally.
  static void RunInNewProcess(const std::function<void()>& body, const char* expected_log = "") {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    const auto run_and_exit = [&] {
      body();
      std::exit(HasFailure() ? 1 : 0);  // NOLINT(concurrency-mt-unsafe)
    };
    EXPECT_EXIT(run_and_exit(), ExitedWithCode(0), expected_log);
  }

  // No stack of this size can be mapped, so pthread_create fails as it does at a thread limit.
  static void RefuseNewThreads() {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  }
};

TEST_F(EmbeddingTest, GlobalNodeWorksUntilItsDestructorRuns) {
  RunInNewProcess([this] {
    global_node.node = OpenNode();
    Publish(*global_node.node, "part", GenerateFiles({10}));
  });
}

TEST_F(EmbeddingTest, ThreadLimitFailsOpenAndOnlySlowsAnOpenNode) {
  RunInNewProcess(
      [this] {
        const auto node = OpenNode();
        std::this_thread::sleep_for(1500ms);  // Idle workers end.
        RefuseNewThreads();
        const TestFiles files = GenerateFiles({5 * kMiB});
        Publish(*node, "part", files);
        ExpectFiles(*node, "part", files);
        EXPECT_THAT(Node::Open(options_), FailsWith(StatusCode::kOverloaded, "thread"));
      },
      "cannot start a worker thread");
}

TEST_F(EmbeddingTest, DescriptorLimitFailsOpenAndProbe) {
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  // The sanitizers need a pipe, and a node more than two descriptors.
  std::array<int, 2> free_descriptors{};
  ASSERT_EQ(pipe(free_descriptors.data()), 0);
  std::ranges::for_each(free_descriptors, close);
  const rlimit low_limit{static_cast<rlim_t>(free_descriptors[1] + 1), original_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low_limit);
  options_.mode = NodeMode::kReadOnly;
  options_.open_timeout = 100ms;
  const Status open_status = Node::Open(options_).status();
  const Status probe_status = ProbeStore(options_.store, 100ms).status();
  setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_THAT(open_status.message(), testing::HasSubstr("Too many open files"));
  EXPECT_THAT(probe_status.message(), testing::HasSubstr("Too many open files"));
}

// Each callback starts the next call, and holds a mutex meanwhile.
struct CallChain {
  void StartNextCall() {
    const std::scoped_lock lock(mutex);
    node.GetStatusAsync([this](const Result<NodeStatus>& status) {
      if (status.ok() || ++error_count < max_error_count) {
        StartNextCall();
      }
    });
  }

  Node& node;
  uint64_t max_error_count = 0;
  uint64_t error_count = 0;
  std::mutex mutex = {};
};

TEST_F(EmbeddingTest, CallbackStartsCallsDuringTheDestructor) {
  auto node = OpenNode();
  CallChain chain{*node, 20'000};
  chain.StartNextCall();
  node.reset();
  EXPECT_EQ(chain.error_count, chain.max_error_count);
}

TEST_F(EmbeddingTest, EndlessChainOfCallbacksDoesNotBlockTheDestructor) {
  auto node = OpenNode();
  CallChain chain{*node, std::numeric_limits<uint64_t>::max()};
  chain.StartNextCall();
  node.reset();
  EXPECT_GT(chain.error_count, 0);
}

TEST_F(EmbeddingTest, CallbackDestroysItsNode) {
  auto node = OpenNode();
  Publish(*node, "part", GenerateFiles({10}));
  std::promise<void> thread_exit;
  const std::future<void> thread_exit_future = thread_exit.get_future();
  std::promise<void> pending_call_end;
  node->GetStatusAsync([&](const Result<NodeStatus>& /*status*/) {
    thread_exit.set_value_at_thread_exit();
    node->ResolveAsync({kNamespace, "part"},
                       [&](const Result<Part>& /*part*/) { pending_call_end.set_value(); });
    node.reset();
  });
  ASSERT_EQ(thread_exit_future.wait_for(60s), std::future_status::ready);
  EXPECT_EQ(pending_call_end.get_future().wait_for(0s), std::future_status::ready);
  EXPECT_TRUE(OpenNode()->Resolve({kNamespace, "part"}).ok());
}

int CountSockets() {
  int socket_count = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    struct stat status{};
    socket_count += fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? 1 : 0;
  }
  return socket_count;
}

// Returns the result of CountSockets in a forked child.
int CountInheritedSockets() {
  const pid_t child_pid = fork();
  if (child_pid == 0) {
    std::_Exit(CountSockets());
  }
  int wait_status = -1;
  waitpid(child_pid, &wait_status, 0);
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : -1;
}

TEST_F(EmbeddingTest, ForkedChildHasNoSocketOfTheNode) {
  const int initial_socket_count = CountInheritedSockets();
  ASSERT_GE(initial_socket_count, 0);
  const auto node = OpenNode();
  Publish(*node, "first", GenerateFiles({10}));
  EXPECT_EQ(CountInheritedSockets(), initial_socket_count);
  Publish(*node, "second", GenerateFiles({10}));
}

TEST_F(EmbeddingTest, AdminLeavesTheCacheDirectoryToTheNode) {
  const auto node = OpenNode();
  options_.cache_directory = testing::TempDir() + "admin-cache-" + std::to_string(getpid());
  const std::unique_ptr<Admin> admin = *Admin::Open(options_);
  ASSERT_EQ(admin->RunCollector({}).status().message(), "");
  EXPECT_EQ(std::filesystem::remove_all(options_.cache_directory), 0);
}

TEST_F(EmbeddingTest, ForkedChildGetsErrorsAndLeavesTheParentIntact) {
  auto node = OpenNode();
  const TestFiles files = GenerateFiles({3 * kMiB});
  Publish(*node, "first", files);
  const Part part = *node->Resolve({kNamespace, "first"});
  Upload upload = *Stage(*node, files);
  const pid_t child_pid = fork();
  if (child_pid == 0) {
    alarm(60);
    const auto is_fork_error = FailsWith(StatusCode::kInvalidArgument, "fork()");
    EXPECT_THAT(node->Commit(MakePut("child", upload)), is_fork_error);
    EXPECT_THAT(Stage(*node, files), is_fork_error);
    EXPECT_THAT(ReadToString(*node, part, {"file-0"}), is_fork_error);
    EXPECT_NE(node->CreateOperationId(), node->CreateOperationId());
    upload.reset();
    node.reset();
    std::_Exit(HasFailure() ? 1 : 0);
  }
  int wait_status = -1;
  waitpid(child_pid, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
  EXPECT_EQ(node->Commit(MakePut("second", upload))->kind, OutcomeKind::kCommitted);
}

TEST_F(EmbeddingTest, PeersAndDeletesWorkWithoutMd5AndX25519) {
  RunInNewProcess([this] {
    OpenNode();  // The emulator fetches its own MD5 at its first write.
    ASSERT_NO_FATAL_FAILURE(HideMd5AndX25519());
    const size_t object_count = emulator_->model().statistics().GetTotal().object_count;
    EXPECT_EQ(ProbeStore(options_.store).status().message(), "");
    EXPECT_EQ(emulator_->model().statistics().GetTotal().object_count, object_count);
    const auto leader = OpenNode();
    const auto forwarder = OpenNode();
    Publish(*leader, "first", GenerateFiles({10}));
    Publish(*forwarder, "second", GenerateFiles({10}));
    EXPECT_GT(forwarder->GetStatus()->counters.at("net.peer_connection_opened"), 0);
  });
}

TEST_F(EmbeddingTest, OptionOutOfRangeIsRejectedByName) {
  OpenNode();
  const auto expect_rejection = [&](const char* field, const auto& change_options) {
    NodeOptions options = options_;
    change_options(options);
    EXPECT_THAT(Node::Open(options), FailsWith(StatusCode::kInvalidArgument, field));
  };
  for (const std::chrono::milliseconds value : {-1ms, std::chrono::milliseconds::max()}) {
    expect_rejection("retention", [&](auto& options) { options.collector.retention = value; });
    expect_rejection("interval", [&](auto& options) { options.collector.interval = value; });
    expect_rejection("receipt_retention",
                     [&](auto& options) { options.pool_settings.receipt_retention = value; });
    EXPECT_THAT((*Admin::Open(options_))->RunCollector({.retention = value}),
                FailsWith(StatusCode::kInvalidArgument, "retention"));
  }
  expect_rejection("open_timeout", [](auto& options) { options.open_timeout = -1ms; });
  expect_rejection("buffer_limit_bytes", [](auto& options) { options.buffer_limit_bytes = 0; });
  expect_rejection("buffer_limit_bytes", [](auto& options) { options.buffer_limit_bytes = -1; });
  expect_rejection("mode", [](auto& options) { options.mode = NodeMode{3}; });
  expect_rejection("addressing_style",
                   [](auto& options) { options.store.addressing_style = AddressingStyle{-1}; });
}

}  // namespace
}  // namespace deed
