#include <atomic>
#include <future>
#include <set>
#include <thread>

#include "tests/library/node_fixture.h"

namespace deed {
namespace {

using NodeTest = NodeFixture;

TEST_F(NodeTest, EveryNodeReadsWhatAnotherPublished) {
  const auto leader = OpenNode();
  const auto forwarder = OpenNode();
  const auto reader = OpenNode(NodeMode::kReadOnly);
  const std::vector<TestFiles> parts = {
      {},
      GenerateFiles({0, 100, 3000}),
      GenerateFiles(std::vector<uint64_t>(12, 900 * kKiB)),
      GenerateFiles({10, 9 * kMiB + 1, 20, kMiB}),
  };
  for (size_t index = 0; index < 2 * parts.size(); ++index) {
    const std::string name = std::to_string(index);
    Publish(index % 2 == 0 ? *leader : *forwarder, name, parts[index / 2]);
    for (Node* node : {leader.get(), forwarder.get(), reader.get()}) {
      ExpectFiles(*node, name, parts[index / 2]);
    }
  }
  EXPECT_EQ(forwarder->GetStatus()->counters.at("data.blobs_written"), 0);
  EXPECT_EQ(reader->ListParts(kNamespace)->parts.size(), 2 * parts.size());
  EXPECT_THAT(reader->ListNamespaces()->namespace_names, testing::ElementsAre(kNamespace));
  EXPECT_THAT(Stage(*reader, parts[1]), FailsWith(StatusCode::kPermissionDenied, "kReadOnly"));
}

TEST_F(NodeTest, ReadStreamHonorsTheRangeAndTheSink) {
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({9 * kMiB});
  Publish(*node, "part", files);
  const Part part = *node->Resolve({kNamespace, "part"});
  EXPECT_TRUE(*ReadToString(*node, part, {"file-0", 3 * kMiB + 5, 5 * kMiB}) ==
              files[0].second.substr(3 * kMiB + 5, 5 * kMiB));
  EXPECT_EQ(*ReadToString(*node, part, {"file-0", 10 * kMiB}), "");
  EXPECT_EQ(ReadToString(*node, part, {"absent"}).code(), StatusCode::kNotFound);
  int piece_count = 0;
  const Status status = node->ReadStream(part, {"file-0"}, [&](std::string_view) {
    ++piece_count;
    return Status(StatusCode::kTooLarge, "sink is full");
  });
  EXPECT_EQ(status.message(), "sink is full");
  EXPECT_EQ(piece_count, 1);
}

TEST_F(NodeTest, StreamFilesDeliversEachPathInTheGivenOrder) {
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({10, 9 * kMiB, 0, 3 * kMiB, 20});
  Publish(*node, "part", files);
  const Part part = *node->Resolve({kNamespace, "part"});
  TestFiles streamed;
  const auto append_piece = [&](const FileRange& piece, std::string_view bytes) {
    if (piece.offset == 0) {
      streamed.emplace_back(piece.path, "");
    }
    EXPECT_EQ(piece.offset, streamed.back().second.size());
    EXPECT_EQ(piece.length, bytes.size());
    streamed.back().second += bytes;
    return Status();
  };
  EXPECT_EQ(node->StreamFiles(part, {"file-0", "absent"}, append_piece).code(),
            StatusCode::kNotFound);
  ASSERT_TRUE(node->StreamFiles(part, {}, append_piece).ok());
  ASSERT_TRUE(node->StreamFiles(part, {"file-3", "file-2", "file-1", "file-0"}, append_piece).ok());
  EXPECT_TRUE(streamed == TestFiles(files.rbegin() + 1, files.rend()));
}

TEST_F(NodeTest, StreamsProgressWhileOthersHoldTheWholeReadAhead) {
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({65 * kMiB});
  Publish(*node, "part", files);
  const Part part = *node->Resolve({kNamespace, "part"});
  // Each stream runs inside the first sink call of the previous one.
  const std::function<Status(int)> read_nested = [&](int depth) {
    size_t offset = 0;
    DEED_RETURN_IF_ERROR(node->ReadStream(
        part, {"file-0"},
        [&](std::string_view piece) {
          EXPECT_TRUE(piece == std::string_view(files[0].second).substr(offset, piece.size()));
          const bool is_first_piece = std::exchange(offset, offset + piece.size()) == 0;
          return is_first_piece && depth < 5 ? read_nested(depth + 1) : Status();
        },
        5min));
    EXPECT_EQ(offset, files[0].second.size());
    return Status();
  };
  EXPECT_EQ(read_nested(0).message(), "");
}

TEST_F(NodeTest, OpenAndProbeNameTheCauseOfAFailure) {
  EXPECT_THAT(*ProbeStore(options_.store), testing::Contains(testing::HasSubstr("racing")));
  EXPECT_THAT(Node::Open(options_), FailsWith(StatusCode::kInvalidArgument, "server_id"));
  options_.server_id = "server";
  NodeOptions invalid = options_;
  invalid.store.secret_access_key = "wrong";
  EXPECT_THAT(Node::Open(invalid), FailsWith(StatusCode::kPermissionDenied, "access key"));
  invalid = options_;
  invalid.store.pool_url = "s3://absent/pool";
  EXPECT_THAT(Node::Open(invalid), FailsWith(StatusCode::kMisconfigured, "bucket"));
  invalid = options_;
  invalid.peer_listen = "no port";
  EXPECT_FALSE(Node::Open(invalid).ok());

  const auto unsafe = *Emulator::Start({.model = {.defects = {.lets_racing_creates_win = true}}});
  options_.store.endpoint = unsafe->GetEndpoint();
  EXPECT_THAT(ProbeStore(options_.store), FailsWith(StatusCode::kMisconfigured, "racing"));
  EXPECT_THAT(Node::Open(options_), FailsWith(StatusCode::kMisconfigured, "racing"));
}

TEST_F(NodeTest, AcceptsTheLargestTimeout) {
  const auto node = OpenNode();
  constexpr auto kTimeout = std::chrono::milliseconds::max();
  Transaction transaction = MakePut("part", *Stage(*node, GenerateFiles({5 * kMiB}), kTimeout));
  transaction.timeout = kTimeout;
  EXPECT_EQ(node->Commit(transaction)->kind, OutcomeKind::kCommitted);
  EXPECT_TRUE(
      node->Read(*node->Resolve({kNamespace, "part", {}, kTimeout}), {{"file-0"}}, kTimeout).ok());
}

TEST_F(NodeTest, BlockingCallInACallbackIsAnError) {
  const auto node = OpenNode();
  std::promise<StatusCode> code;
  node->GetStatusAsync(
      [&](const Result<NodeStatus>&) { code.set_value(node->GetStatus().code()); });
  EXPECT_EQ(code.get_future().get(), StatusCode::kInvalidArgument);
}

TEST_F(NodeTest, UploadsAndWritersOutliveTheirNode) {
  auto node = OpenNode();
  const auto other_node = OpenNode();
  const Upload inline_upload = *Stage(*node, GenerateFiles({10}));
  const Upload blob_upload = *Stage(*node, GenerateFiles({3 * kMiB}));
  const auto writer = node->CreatePartWriter();
  ASSERT_TRUE(writer->BeginFile("a").ok());
  ASSERT_TRUE(writer->Append(GenerateContent(5 * kMiB, 1)).ok());
  EXPECT_THAT(other_node->Commit(MakePut("part", inline_upload)),
              FailsWith(StatusCode::kInvalidArgument, "another node"));
  node.reset();
  const Clone derive{.namespace_name = "a", .name = "b", .to_name = "c", .upload = blob_upload};
  EXPECT_THAT(other_node->Commit({.mutations = {derive}}),
              FailsWith(StatusCode::kInvalidArgument, "another node"));
  EXPECT_EQ(writer->Append("x").code(), StatusCode::kUnavailable);
  EXPECT_THAT(writer->Finish(), FailsWith(StatusCode::kUnavailable, "closed"));
}

TEST_F(NodeTest, ShutdownEndsPendingMutationsAsUnresolvedWithTheirIds) {
  auto node = OpenNode();
  Publish(*node, "first", GenerateFiles({10}));
  const Part part = *node->Resolve({kNamespace, "first"});
  emulator_->model().SetFaults({{.error_before_apply = 1, .read_error = 1}});
  std::set<OperationId> operation_ids;
  for (const uint64_t size : {uint64_t{10}, uint64_t{20}, 3 * kMiB}) {
    node->CommitAsync(MakePut(std::to_string(size), *Stage(*node, GenerateFiles({size}))),
                      [&](const Result<Outcome>& outcome) {
                        ASSERT_EQ(outcome.status().message(), "");
                        EXPECT_EQ(outcome->kind, OutcomeKind::kUnresolved);
                        EXPECT_EQ(outcome->home_namespace, kNamespace);
                        EXPECT_GT(outcome->operation_id.GetTimestampMs(), 0);
                        operation_ids.insert(outcome->operation_id);
                      });
  }
  std::vector<StatusCode> read_codes;
  const auto record_code = [&](const auto& result) { read_codes.push_back(result.code()); };
  node->ReadAsync(part, {{"file-0"}}, 5min, record_code);
  node->ResolveAsync({kNamespace, "first", {}, 5min}, record_code);
  node.reset();
  EXPECT_EQ(operation_ids.size(), 3);
  EXPECT_THAT(read_codes, testing::ElementsAre(StatusCode::kUnavailable, StatusCode::kUnavailable));
}

// Publishes the next part from the callback of each commit, until the node refuses a call.
struct ClosedLoop {
  void PublishNext() {
    const std::string name = std::to_string(started_count++);
    const auto writer = node.CreatePartWriter();
    const bool is_staged = writer->BeginFile("name").ok() && writer->Append(name).ok();
    const Put put{"db.table", name, is_staged ? *writer->Finish() : nullptr};
    node.CommitAsync({.mutations = {put}}, [this, name](const Result<Outcome>& outcome) {
      if (outcome.ok() && outcome->kind == OutcomeKind::kCommitted) {
        committed_names.push_back(name);
      }
      ++completed_count;
      completed_count.notify_all();
      if (outcome.ok()) {
        PublishNext();
      }
    });
  }

  Node& node;
  std::atomic<int> started_count = 0;
  std::atomic<int> completed_count = 0;
  std::vector<std::string> committed_names = {};
};

TEST_F(NodeTest, ShutdownUnderLoadCallsEachCallbackOnceAndKeepsCommittedParts) {
  auto node = OpenNode();
  ClosedLoop load{*node};
  for (int index = 0; index < 50; ++index) {
    load.PublishNext();
  }
  for (int count = 0; count < 300; count = load.completed_count) {
    load.completed_count.wait(count);
  }
  node.reset();
  EXPECT_EQ(load.completed_count, load.started_count);
  EXPECT_GE(load.committed_names.size(), 300);
  const auto successor = OpenNode();
  for (const std::string& name : load.committed_names) {
    ExpectFiles(*successor, name, {{"name", name}});
  }
}

}  // namespace
}  // namespace deed
