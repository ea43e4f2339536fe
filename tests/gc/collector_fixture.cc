#include "tests/gc/collector_fixture.h"

#include <algorithm>

#include "gc/tier_merger.h"
#include "log/members.h"

namespace deed {
namespace {

constexpr size_t kChunkBytes = 4096;

std::string RepeatText(const std::string& text, size_t size) {
  std::string result;
  while (result.size() < size) {
    result += text + ";";
  }
  return result.substr(0, size);
}

}  // namespace

Result<std::vector<IndexEntry>> ScanIndex(sim::StoreClient& client, const pb::IndexRoot& root) {
  RunCache cache(client.pool, 0);
  TierMerger merger(cache, 1024);
  merger.AddTier(0, root.base());
  for (const pb::Tier& tier : root.tiers()) {
    merger.AddTier(0, tier);
  }
  std::vector<IndexEntry> entries;
  while (true) {
    DEED_ASSIGN_OR_RETURN(const auto batch, client.runtime.Run(merger.ReadBatch(kNoDeadline)));
    if (batch.empty()) {
      return entries;
    }
    for (const MergedEntry& entry : batch) {
      entries.push_back({entry.object_id, entry.sums[0].value_or(IndexValue())});
    }
  }
}

CollectorFixture::CollectorFixture(uint64_t seed)
    : cluster_({.latency = kS3Latency, .seed = seed}) {
  options().collector = {.is_enabled = false, .interval = 1s, .retention = 0s, .undo_period = 0s};
  options().pool_settings.pack_threshold_bytes = 1024;
  options().pool_settings.chunk_bytes = kChunkBytes;
  // Records that advance the receipt horizon would add segments to a drained pool.
  options().pool_settings.receipt_retention = std::chrono::days(7);
  options().pool_settings.member_shard_count = 2;
  cluster_.default_config().encoder.max_inline_bytes = 512;
  tuning().index = kSmallIndexTuning;
  // The tests expect an idle pool to write nothing, and its objects to keep their parts.
  cluster_.default_config().tuning.unload.idle_timeout = std::chrono::days(365);
}

sim::FileMap CollectorFixture::MakeInlineFiles(const std::string& tag) {
  return {{"small", RepeatText(tag, 100)}};
}

sim::FileMap CollectorFixture::MakeBlobFiles(const std::string& tag) {
  return {{"large", RepeatText(tag, kChunkBytes)}};
}

sim::FileMap CollectorFixture::MakeMixedFiles(const std::string& tag) {
  return {{"large", RepeatText(tag, kChunkBytes + 2000)}, {"packed", RepeatText(tag, 900)}};
}

void CollectorFixture::Publish(sim::SimNode& node, const std::string& name,
                               const sim::FileMap& files) {
  const Result<Outcome> outcome = node.Run(node.Publish({"table", name, {}}, files));
  ASSERT_TRUE(outcome.ok()) << outcome.status().message();
  ASSERT_EQ(outcome->kind, OutcomeKind::kCommitted) << outcome->message;
}

void CollectorFixture::Commit(sim::SimNode& node, Mutation mutation) {
  const Result<Outcome> outcome = node.Run(node.core().Commit({{std::move(mutation)}}));
  ASSERT_TRUE(outcome.ok()) << outcome.status().message();
  ASSERT_EQ(outcome->kind, OutcomeKind::kCommitted) << outcome->message;
}

void CollectorFixture::ExpectFiles(sim::SimNode& node, const std::string& name,
                                   const sim::FileMap& files, const std::string& namespace_name) {
  const Result<sim::FileMap> fetched = node.Run(node.Fetch({namespace_name, name}));
  ASSERT_TRUE(fetched.ok()) << name << ": " << fetched.status().message();
  EXPECT_TRUE(*fetched == files) << name;
}

Result<CollectorRunReport> CollectorFixture::TryRound(sim::SimNode& node,
                                                      CollectorRunOptions run_options) {
  return node.Run(node.core().RunCollector(run_options, GetDeadline()));
}

void CollectorFixture::RunRounds(sim::SimNode& node, int round_count) {
  for (int index = 0; index < round_count; ++index) {
    const Result<CollectorRunReport> report = TryRound(node);
    ASSERT_TRUE(report.ok()) << report.status().message();
  }
}

CommittedIndex CollectorFixture::ReadIndex() {
  return *operator_.runtime.Run(ReadCommittedIndex(operator_.pool, GetDeadline()));
}

CollectorStatus CollectorFixture::ReadStatus() {
  return *operator_.runtime.Run(ReadCollectorStatus(operator_.pool, GetDeadline()));
}

std::vector<std::string> CollectorFixture::ListDataKeys() {
  std::vector<std::string> keys = objects().ListKeys();
  std::erase_if(keys, [&](const std::string& key) {
    const std::optional<ObjectId> object = ObjectId::ParseKey(key);
    return !object || object->kind() == ObjectId::Kind::kCheckpoint ||
           DecodeTrailer(objects().Get(key)->body)->kind == ObjectKind::kSeal;
  });
  return keys;
}

void CollectorFixture::ExpectDrained(size_t open_log_count) {
  EXPECT_THAT(ListDataKeys(), testing::IsEmpty());
  const CollectorStatus status = ReadStatus();
  EXPECT_EQ(status.logical_bytes, 0);
  EXPECT_EQ(status.backlog_object_count, 0);
  EXPECT_EQ(status.blocker, "");
  EXPECT_EQ(ReadIndex().root->cut_size(), open_log_count);
  EXPECT_EQ(operator_.runtime.Run(ReadMembers(operator_.pool, 2, GetDeadline()))->size(),
            open_log_count);
  // What remains in the index are the checkpoints that open logs retain.
  const auto checkpoint_count = std::ranges::count_if(
      objects().ListKeys("logs/"), [](const std::string& key) { return key.contains("checkp"); });
  EXPECT_EQ(status.live_object_count, checkpoint_count);
  // The state, the last two roots, a root that is being committed, and the runs.
  EXPECT_LE(objects().ListKeys("gc/").size(), 4 + status.index_run_count);
  EXPECT_LE(status.index_run_count, 6);
}

}  // namespace deed
