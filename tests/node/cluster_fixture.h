#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"

namespace deed {

inline Outcome ExpectOutcome(Result<Outcome> outcome) {
  EXPECT_TRUE(outcome.ok()) << outcome.status().message();
  return outcome.ok() ? *std::move(outcome) : Outcome();
}

MATCHER(IsCommitted, "") {
  *result_listener << GetOutcomeName(arg.kind) << ": " << arg.message;
  return arg.kind == OutcomeKind::kCommitted;
}

MATCHER_P(IsRefused, reason, "") {
  *result_listener << GetOutcomeName(arg.kind) << ": " << arg.message;
  return arg.kind == OutcomeKind::kRefused && arg.reason == reason;
}

inline Put CreatePut(sim::SimNode& node, std::string namespace_name, std::string name,
                     std::string content = "content") {
  return {std::move(namespace_name), std::move(name),
          *node.Run(node.StageFiles({{"data.bin", std::move(content)}}))};
}

inline Outcome Commit(sim::SimNode& node, Transaction transaction) {
  return ExpectOutcome(node.Run(node.core().Commit(std::move(transaction))));
}

inline Outcome Publish(sim::SimNode& node, std::string namespace_name, std::string name,
                       std::string content = "content") {
  return Commit(
      node, {{CreatePut(node, std::move(namespace_name), std::move(name), std::move(content))}});
}

inline std::vector<std::string> ListNames(sim::SimNode& node, std::string namespace_name) {
  const Result<PartPage> page = node.Run(node.core().ListParts(
      std::move(namespace_name), {.limit = 10'000}, node.runtime().GetTime() + 30s));
  EXPECT_TRUE(page.ok()) << page.status().message();
  std::vector<std::string> names;
  for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
    names.push_back(part.name);
  }
  return names;
}

// Publishes 100 parts a second into one namespace until it is destroyed.
class BackgroundLoad {
 public:
  BackgroundLoad(sim::SimNode& node, std::string namespace_name) : node_(node) {
    node.tasks().Spawn(Run(std::move(namespace_name), statistics_));
  }
  ~BackgroundLoad() { statistics_->is_stopped = true; }

  size_t committed_count() const { return statistics_->committed_count; }
  size_t failed_count() const { return statistics_->failed_count; }
  Duration max_latency() const { return statistics_->max_latency; }

 private:
  struct Statistics {
    bool is_stopped = false;
    size_t committed_count = 0;
    size_t failed_count = 0;
    Duration max_latency{};
  };

  static Task<> PublishPart(sim::SimNode& node, std::string namespace_name,
                            std::shared_ptr<Statistics> statistics) {
    const TimePoint start_time = node.runtime().GetTime();
    const Result<Outcome> outcome =
        co_await node.Publish({namespace_name, node.core().CreateOperationId().ToString(), {}},
                              {{"data.bin", "x"}}, 2min);
    ++(outcome.ok() && outcome->kind == OutcomeKind::kCommitted ? statistics->committed_count
                                                                : statistics->failed_count);
    statistics->max_latency =
        std::max(statistics->max_latency, node.runtime().GetTime() - start_time);
  }

  Task<> Run(std::string namespace_name, std::shared_ptr<Statistics> statistics) {
    sim::SimNode& node = node_;
    while (!statistics->is_stopped) {
      node.tasks().Spawn(PublishPart(node, namespace_name, statistics));
      co_await Sleep(node.runtime(), node.runtime().AddJitter(10ms));
    }
  }

  sim::SimNode& node_;
  std::shared_ptr<Statistics> statistics_ = std::make_shared<Statistics>();
};

}  // namespace deed
