#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "gc/control.h"
#include "gc/index_root.h"
#include "sim/cluster/cluster.h"
#include "sim/world/store_client.h"

namespace deed {

// Reaches many runs and many blocks with few entries.
inline constexpr IndexTuning kSmallIndexTuning{
    .block_bytes = 128, .max_run_entry_count = 40, .cache_bytes = 8192};

// Returns the sum of the entries of each object in the base and the tiers of `root`.
Result<std::vector<IndexEntry>> ScanIndex(sim::StoreClient& client, const pb::IndexRoot& root);

// A cluster with one-second rounds and no retention or undo. Nodes run no background actor unless a
// test enables it.
class CollectorFixture : public testing::Test {
 protected:
  explicit CollectorFixture(uint64_t seed = 1);

  NodeOptions& options() { return cluster_.default_config().options; }
  CollectorTuning& tuning() { return cluster_.default_config().tuning.collector; }
  ObjectTable& objects() { return cluster_.server().objects(); }
  TimePoint GetDeadline(Duration timeout = 5min) {
    return cluster_.scheduler().GetTime() + timeout;
  }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters().at(name); }

  // Return files whose contents depend on `tag`: stored in a segment, as one blob, and in a
  // pack and two blobs.
  static sim::FileMap MakeInlineFiles(const std::string& tag);
  static sim::FileMap MakeBlobFiles(const std::string& tag);
  static sim::FileMap MakeMixedFiles(const std::string& tag);

  static void Publish(sim::SimNode& node, const std::string& name, const sim::FileMap& files);
  static void Commit(sim::SimNode& node, Mutation mutation);
  static void ExpectFiles(sim::SimNode& node, const std::string& name, const sim::FileMap& files,
                          const std::string& namespace_name = "table");

  // Runs a new actor on `node` for each round.
  Result<CollectorRunReport> TryRound(sim::SimNode& node, CollectorRunOptions run_options = {});
  void RunRounds(sim::SimNode& node, int round_count);

  CommittedIndex ReadIndex();
  CollectorStatus ReadStatus();

  // Returns the keys of the packs, the blobs and the segments that are not seals.
  std::vector<std::string> ListDataKeys();

  // Expects that only control objects remain, with `open_log_count` logs that are not retired.
  void ExpectDrained(size_t open_log_count);

  sim::Cluster cluster_;
  sim::StoreClient operator_{cluster_.scheduler(), cluster_.server(), "operator"};
};

}  // namespace deed
