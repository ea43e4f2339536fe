// The views of all namespaces (S85), on virtual time.
#include "node/pool_views.h"

#include <fmt/core.h>

#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

constexpr size_t kViewedPartCount = 6;

// The parameter is true if the tables have different leaders.
class PoolViewsTest : public ::testing::TestWithParam<bool> {
 protected:
  PoolViewsTest() {
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
    for (size_t index = 0; index < kViewedPartCount; ++index) {
      EXPECT_THAT(Publish(*nodes_[0], "a", fmt::format("p{}", index)), IsCommitted());
    }
    EXPECT_THAT(Publish(*nodes_[GetParam() ? 1 : 0], "z", "fixed"), IsCommitted());
  }

  // Moves a part from `source` to each further namespace that `get_target` returns.
  Task<> MovePart(std::string name, std::function<std::string(size_t)> get_target, bool is_atomic) {
    std::string source = "a";
    for (size_t count = 0;; ++count, ++move_count_) {
      const std::string target = get_target(count);
      if (is_atomic) {
        co_await CommitMutation(Rename{source, name, name, target});
      } else {
        co_await CommitMutation(Clone{source, name, name, target});
        co_await CommitMutation(Remove{source, name});
      }
      source = target;
    }
  }

  Task<> CommitMutation(Mutation mutation) {
    Transaction transaction{{std::move(mutation)}, {}, 5min};
    EXPECT_THAT(ExpectOutcome(co_await GetNode().core().Commit(std::move(transaction))),
                IsCommitted());
  }

  void StartMoves(bool is_atomic = true) {
    for (size_t index = 0; index < kViewedPartCount; ++index) {
      const auto get_target = [](size_t count) { return count % 2 == 0 ? "z" : "a"; };
      GetNode().tasks().Spawn(MovePart(fmt::format("p{}", index), get_target, is_atomic));
    }
  }

  // Returns the number of the views that have each moved part.
  std::map<std::string, size_t> CountPartsInViews() {
    cluster_.scheduler().RunFor(GetNode().runtime().AddJitter(500ms));
    const Result<std::vector<View>> views =
        GetNode().Run(OpenPoolViews(GetNode().core(), {.lease = 10min, .concurrency = 1}));
    EXPECT_TRUE(views.ok()) << views.status().message();
    std::map<std::string, size_t> counts;
    for (const View& view : views.ok() ? *views : std::vector<View>()) {
      const Result<PartPage> page = GetNode().Run(GetNode().core().ListParts(
          view.namespace_name, {.prefix = "p", .revision = view.revision},
          GetNode().runtime().GetTime() + 30s));
      for (const PartInfo& part : page->parts) {
        ++counts[part.name];
      }
    }
    return counts;
  }

  void ExpectEachPartOnce() {
    EXPECT_THAT(CountPartsInViews(),
                ::testing::AllOf(::testing::SizeIs(kViewedPartCount),
                                 ::testing::Each(::testing::Pair(::testing::_, 1))));
  }

  sim::SimNode& AddCommandNode(std::string server_id) {
    sim::NodeConfig config = cluster_.default_config();
    config.options.server_id = std::move(server_id);
    config.options.mode = NodeMode::kTransient;
    return cluster_.AddNode(std::move(config));
  }

  sim::SimNode& GetNode() { return *nodes_.back(); }
  uint64_t GetRepeatedRoundCount() { return cluster_.GetCounters()["view.repeated_pool_rounds"]; }

  size_t move_count_ = 0;
  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_P(PoolViewsTest, RenamedPartIsInExactlyOneView) {
  StartMoves();
  for (int run = 0; run < 10; ++run) {
    const size_t initial_count = move_count_;
    ExpectEachPartOnce();
    EXPECT_GT(move_count_, initial_count);  // The previous fences have ended.
  }
  EXPECT_EQ(GetRepeatedRoundCount(), 0);
}

TEST_P(PoolViewsTest, PartThatIsClonedAndThenRemovedIsInSomeView) {
  StartMoves(/*is_atomic=*/false);
  for (int run = 0; run < 10; ++run) {
    EXPECT_THAT(CountPartsInViews(), ::testing::SizeIs(kViewedPartCount));
  }
}

TEST_P(PoolViewsTest, PartThatMovesToNewNamespacesIsInExactlyOneView) {
  const auto get_target = [](size_t count) {
    return count % 4 == 3 ? "a" : fmt::format("new{}", count);
  };
  GetNode().tasks().Spawn(MovePart("p0", get_target, /*is_atomic=*/true));
  for (int run = 0; run < 3; ++run) {
    ExpectEachPartOnce();
  }
}

TEST_P(PoolViewsTest, ViewIsOpenedAgainAfterItsFenceHasExpired) {
  for (int index = 0; index < 600; ++index) {
    ASSERT_THAT(Publish(*nodes_[0], fmt::format("m{}", index), "fixed"), IsCommitted());
  }
  StartMoves();
  ExpectEachPartOnce();
  EXPECT_GT(GetRepeatedRoundCount(), 0);
}

// A clone leaves no trace in its source, so "z" stays isolated.
TEST_P(PoolViewsTest, NamespacesAreListedAfterAViewIsOpenedAgain) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_THAT(Publish(*nodes_[0], fmt::format("m{}", index), "fixed"), IsCommitted());
  }
  const auto move_part = [&]() -> Task<> {
    co_await CommitMutation(Clone{"z", "fixed", "moved", "copy"});
    co_await CommitMutation(Remove{"z", "fixed"});
    ++move_count_;
  };
  // The first listing has only "z", and the part moves after the second.
  int listing_count = 0;
  const auto is_excluded = [&](std::string_view name) {
    if (name == "z" && ++listing_count == 2) {
      GetNode().tasks().Spawn(move_part());
    }
    return listing_count == 0;
  };
  const Result<std::vector<View>> views = GetNode().Run(OpenPoolViews(
      GetNode().core(), {.is_excluded = is_excluded, .lease = 10min, .concurrency = 1}));
  ASSERT_TRUE(views.ok());
  ASSERT_EQ(move_count_, 1);
  EXPECT_THAT(*views, ::testing::Contains(::testing::Field(&View::namespace_name, "copy")));
}

TEST_P(PoolViewsTest, SteadyCreationOfNamespacesDoesNotPreventTheViews) {
  const auto create_namespaces = [](sim::SimNode& node) -> Task<> {
    for (int index = 0;; ++index) {
      std::ignore = co_await node.Publish({fmt::format("new{}", index), "fixed", {}},
                                          {{"data.bin", "x"}}, 1min);
    }
  };
  nodes_[1]->tasks().Spawn(create_namespaces(*nodes_[1]));
  ExpectEachPartOnce();
}

// The second namespace of each pair is first mutated by a put or only gets properties.
TEST_P(PoolViewsTest, SteadyCreationOfPairsDividesNone) {
  const auto create_pair = [](sim::SimNode& node, int index) -> Task<> {
    const auto create_put = [&](char kind) {
      return Put{
          .namespace_name = fmt::format("{}-{}", kind, index), .name = "x", .is_empty = true};
    };
    const Mutation second =
        index % 2 == 0 ? Mutation(create_put('v')) : SetProperties{fmt::format("v-{}", index), {}};
    Transaction transaction{{create_put('t'), second}, {}, 5min};
    std::ignore = co_await node.core().Commit(std::move(transaction));
  };
  const auto create_pairs = [&](sim::SimNode& node) -> Task<> {
    for (int index = 0;; ++index) {
      node.tasks().Spawn(create_pair(node, index));
      co_await Sleep(node.runtime(), 10ms);
    }
  };
  nodes_[1]->tasks().Spawn(create_pairs(*nodes_[1]));
  for (int run = 0; run < 3; ++run) {
    cluster_.scheduler().RunFor(GetNode().runtime().AddJitter(200ms));
    const Result<std::vector<View>> views =
        GetNode().Run(OpenPoolViews(GetNode().core(), {.lease = 10min}));
    ASSERT_TRUE(views.ok()) << views.status().message();
    std::map<std::string, size_t> counts;  // By the suffix of the pair.
    for (const View& view : *views) {
      const Result<PartPage> page = GetNode().Run(GetNode().core().ListParts(
          view.namespace_name, {.prefix = "x", .revision = view.revision},
          GetNode().runtime().GetTime() + 30s));
      ASSERT_TRUE(page.ok());
      if (!page->parts.empty() || view.properties) {
        ++counts[view.namespace_name.substr(1)];
      }
    }
    EXPECT_THAT(counts, ::testing::AllOf(::testing::Not(::testing::IsEmpty()),
                                         ::testing::Each(::testing::Pair(::testing::_, 2))));
  }
}

// A command leads the namespace that it creates, and seals its log when it exits.
TEST_P(PoolViewsTest, NamespacesThatCommandsCreateNeedNoFurtherListing) {
  const auto run_command = [](sim::SimNode& node) -> Task<> {
    EXPECT_TRUE((co_await node.Start()).ok());
    const Put put{node.config().options.server_id, "fixed", {}};
    EXPECT_THAT(ExpectOutcome(co_await node.Publish(put, {{"data.bin", "x"}}, 1min)),
                IsCommitted());
    co_await node.core().Close(node.runtime().GetTime() + 1min);
  };
  const auto start_commands = [&]() -> Task<> {
    for (int index = 0; index < 200; ++index) {
      sim::SimNode& node = AddCommandNode(fmt::format("new{}", index));
      node.tasks().Spawn(run_command(node));
      co_await Sleep(GetNode().runtime(), 30ms);
    }
  };
  GetNode().tasks().Spawn(start_commands());
  cluster_.scheduler().RunFor(1s);
  ExpectEachPartOnce();
  EXPECT_EQ(GetRepeatedRoundCount(), 1);
}

TEST_P(PoolViewsTest, LaterTermKnowsOfTransactionAcrossNamespaces) {
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  for (const char* name : {"isolated", "source", "target"}) {
    ASSERT_THAT(Publish(command, name, "first"), IsCommitted());
  }
  const Transaction rename{{Rename{"source", "first", "moved", "target"}}, {}, 1min};
  ASSERT_THAT(ExpectOutcome(command.Run(command.core().Commit(rename))), IsCommitted());
  cluster_.CloseNode(command);
  for (const std::string name : {"isolated", "source", "target"}) {
    ASSERT_THAT(Publish(GetNode(), name, "second"), IsCommitted());
    PeerRequest request = CreateShardRequest(ShardId(name), 0);
    request.message.mutable_shard()->mutable_fence()->set_action(pb::FenceStep::VERIFY);
    const Result<pb::Reply> reply = GetNode().Run(GetNode().core().components().shard_caller.Call(
        request, GetNode().runtime().GetTime() + 1min));
    ASSERT_TRUE(reply.ok());
    EXPECT_EQ(reply->shard().is_isolated(), name == "isolated") << name;
  }
}

TEST_P(PoolViewsTest, LaterTermKnowsOfALostPart) {
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  const std::vector<std::string> names{"complete", "removed", "replaced", "dropped", "moved"};
  for (const std::string& name : names) {
    ASSERT_THAT(Publish(command, name, "first"), IsCommitted());
  }
  for (const Mutation& mutation : std::vector<Mutation>{
           Remove{"removed", "first"},
           Put{.namespace_name = "replaced", .name = "first", .overwrite = true, .is_empty = true},
           Drop{"dropped"}, Rename{"moved", "first", "first", "z"},
           Rename{"z", "fixed", "second", "complete"}}) {
    ASSERT_THAT(ExpectOutcome(command.Run(command.core().Commit({{mutation}, {}, 1min}))),
                IsCommitted());
  }
  cluster_.CloseNode(command);
  for (const std::string& name : names) {
    ASSERT_THAT(Publish(GetNode(), name, "last"), IsCommitted());
    cluster_.scheduler().RunFor(10s);
    PeerRequest request = CreateShardRequest(ShardId(name), 0);
    request.message.mutable_shard()->mutable_fence()->set_action(pb::FenceStep::VERIFY);
    const Result<pb::Reply> reply = GetNode().Run(GetNode().core().components().shard_caller.Call(
        request, GetNode().runtime().GetTime() + 1min));
    ASSERT_TRUE(reply.ok());
    EXPECT_EQ(reply->shard().has_only_additions(), name == "complete") << name;
    EXPECT_EQ(reply->shard().partner_ids_size(), name == "complete" ? 1 : 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Leaders, PoolViewsTest, ::testing::Bool());

}  // namespace
}  // namespace deed
