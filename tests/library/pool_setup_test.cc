#include "pool/pool_setup.h"

#include <deque>
#include <map>

#include "attempt/resolver.h"
#include "attempt/store_controller.h"
#include "emulator/model/model_store.h"
#include "format/keys.h"
#include "log/head_monitor.h"
#include "log/log_tail.h"
#include "pool/condition_verifier.h"
#include "pool/store_probe.h"
#include "pool/store_safety.h"
#include "runtime/combinators.h"
#include "sim/world/scheduler.h"
#include "tests/data/random_faults.h"
#include "tests/store/matchers.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kSeedCount = 50;
constexpr uint64_t kChunkBytes = 1024;

// Adds the defects that the store model lacks.
class DefectiveStore final : public ObjectStore {
 public:
  explicit DefectiveStore(ModelServer& server) : server_(server), store_(server) {}

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override {
    if (!write_error.ok()) {
      co_return write_error;
    }
    if (request.if_match && std::exchange(loses_probes_in_outage, false)) {
      co_await Sleep(*runtime, 6min);
      std::vector<std::string> keys = {request.key};
      EXPECT_TRUE((co_await store_.Delete(std::move(keys), kNoDeadline)).ok());
    }
    const Result<StoredObject> current = server_.objects().Get(request.key);
    if (request.if_match && current.ok() &&
        (ignores_version || (checks_version_early && current->etag == request.if_match->value))) {
      co_await Sleep(*runtime, 50ms);
      EXPECT_TRUE(server_.objects().Overwrite(request.key, request.body).ok());
      co_return VersionToken{server_.objects().Get(request.key)->etag};
    }
    co_return co_await store_.Put(std::move(request), deadline);
  }
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override {
    request.key += hides_writes ? "-absent" : "";
    request.range = ignores_range ? std::nullopt : request.range;
    const auto cache_key = std::pair(request.key, request.range.has_value());
    if (const auto entry = cache_.find(cache_key); entry != cache_.end()) {
      co_return entry->second;
    }
    Result<GetReply> reply = co_await store_.Get(std::move(request), deadline);
    if (reply.ok() && weakens_etags) {
      reply->token.value.insert(0, "W/");
    }
    if (reply.ok() ? (cache_key.second ? caches_ranges : caches_objects) : caches_absence) {
      cache_.emplace(cache_key, reply);
    }
    co_return reply;
  }
  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override {
    return store_.List(std::move(request), deadline);
  }
  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override {
    return store_.Delete(std::move(keys), deadline);
  }
  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    if (denies_versioning_query) {
      co_return Status(StatusCode::kPermissionDenied, "denied");
    }
    co_return co_await store_.IsVersioningEnabled(deadline);
  }
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint /*deadline*/) override {
    co_return lifecycle_rules;
  }

  Runtime* runtime = nullptr;
  Result<std::vector<LifecycleRule>> lifecycle_rules = std::vector<LifecycleRule>();
  bool caches_absence = false;
  bool caches_objects = false;
  bool caches_ranges = false;
  bool weakens_etags = false;
  Status write_error;
  bool ignores_version = false;
  bool checks_version_early = false;
  bool ignores_range = false;
  bool hides_writes = false;
  bool loses_probes_in_outage = false;  // Once, as by the sweep of another node.
  bool denies_versioning_query = false;

 private:
  ModelServer& server_;
  ModelStore store_;
  std::map<std::pair<std::string, bool>, Result<GetReply>> cache_;
};

struct World {
  explicit World(uint64_t seed = 0, StoreDefects defects = {})
      : scheduler(seed),
        server(runtime, {.latency = kS3Latency, .seed = seed, .defects = defects}) {
    store.runtime = &runtime;
  }

  TimePoint GetDeadline() const { return scheduler.GetTime() + kDefaultTimeout; }
  Result<ProbeReport> Probe() {
    return runtime.Run(RunStoreProbe(pool, kChunkBytes, GetDeadline()));
  }
  Result<OpenedPool> Open(NodeOptions options = {}) {
    return runtime.Run(OpenPool(pool, std::move(options), GetDeadline()));
  }

  sim::Scheduler scheduler;
  sim::SimRuntime runtime{scheduler};
  ModelServer server;
  DefectiveStore store{server};
  PoolAccess pool{runtime, store};
};

TEST(ProbeTest, PassesACorrectStoreWithinTwoSecondsAndLeavesNoObject) {
  std::vector<Duration> durations;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    World world(seed);
    const Result<ProbeReport> report = world.Probe();
    ASSERT_EQ(report.status().message(), "");
    EXPECT_EQ(report->passed_checks.size(), 11);
    EXPECT_THAT(report->warnings, IsEmpty());
    EXPECT_THAT(world.server.objects().ListKeys(), IsEmpty());
    durations.push_back(world.scheduler.GetElapsedTime());
  }
  std::ranges::sort(durations);
  EXPECT_LT(durations[durations.size() * 9 / 10], 2s);
  RecordProperty("median_ms", static_cast<int>(durations[durations.size() / 2] / 1ms));
  RecordProperty("max_ms", static_cast<int>(durations.back() / 1ms));
}

TEST(ProbeTest, NamesTheCheckThatADefectFails) {
  const std::vector<std::pair<bool DefectiveStore::*, std::string>> defects = {
      {&DefectiveStore::ignores_version, "overwrite-if-version-matches"},
      {&DefectiveStore::checks_version_early, "overwrite-if-version-matches admits one"},
      {&DefectiveStore::ignores_range, "ranged read"},
      {&DefectiveStore::caches_absence, "404 for an existing key"},
      {&DefectiveStore::caches_objects, "a replaced object"},
      {&DefectiveStore::caches_ranges, "a replaced object"},
      {&DefectiveStore::weakens_etags, "rewrite ETags"},
      {&DefectiveStore::hides_writes, "latest acknowledged write"}};
  for (const auto& [defect, check] : defects) {
    World world;
    world.store.*defect = true;
    EXPECT_THAT(world.Probe(), FailsWith(StatusCode::kMisconfigured, check));
  }
}

TEST(ProbeTest, RefusesABodySizeLimitBelowTheChunkSize) {
  EXPECT_THAT(World(0, {.max_body_bytes = 1 << 20}).Open(),
              FailsWith(StatusCode::kMisconfigured, "a write of one chunk"));
  EXPECT_TRUE(World(0, {.max_body_bytes = 9 << 20}).Open().ok());
}

TEST(ProbeTest, RefusesALifecycleRuleAndWarnsIfRulesAreUnreadable) {
  World world;
  world.store.lifecycle_rules = std::vector<LifecycleRule>{{"old-probes", "probe/", "Expiration"}};
  EXPECT_TRUE(world.Probe().ok());
  world.store.lifecycle_rules->push_back({"old-logs", "logs/", "Expiration"});
  EXPECT_THAT(world.Probe(), FailsWith(StatusCode::kMisconfigured, "old-logs"));
  world.store.lifecycle_rules = Status(StatusCode::kMisconfigured, "method not allowed");
  EXPECT_THAT(world.Probe()->warnings, ElementsAre(HasSubstr("s3:GetLifecycleConfiguration")));
}

TEST(StoreSafetyTest, NoWriterStartsWhileTheQueryOfLifecycleRulesFails) {
  World world;
  ASSERT_TRUE(world.Open().ok());
  world.store.lifecycle_rules = Status(StatusCode::kUnavailable, "internal error");
  const auto is_refused = FailsWith(StatusCode::kUnavailable, "--accept-unreadable-lifecycle");
  EXPECT_THAT(world.Probe(), is_refused);
  EXPECT_THAT(world.Open(), is_refused);
  EXPECT_TRUE(world.Open({.mode = NodeMode::kReadOnly}).ok());
}

TEST(StoreSafetyTest, StartOutlastsAnOutageInWhichItsProbeKeyIsSwept) {
  World world;
  ASSERT_TRUE(world.Open().ok());
  world.store.loses_probes_in_outage = true;
  EXPECT_EQ(world.runtime.Run(OpenPool(world.pool, {}, kNoDeadline)).status().message(), "");
  EXPECT_FALSE(world.store.loses_probes_in_outage);
}

TEST(ProbeTest, WarnsIfVersioningIsUnreadable) {
  World world;
  world.store.denies_versioning_query = true;
  EXPECT_THAT(world.Probe()->warnings, ElementsAre(HasSubstr("versioning cannot be read")));
}

TEST(StoreSafetyTest, OnlyAReaderStartsIfLifecycleRulesAreDenied) {
  World world;
  ASSERT_TRUE(world.Open().ok());
  world.store.lifecycle_rules = Status(StatusCode::kPermissionDenied, "denied");
  const auto is_refused = FailsWith(StatusCode::kPermissionDenied, "--accept-unreadable-lifecycle");
  EXPECT_THAT(world.Probe(), is_refused);
  EXPECT_THAT(world.Open(), is_refused);
  EXPECT_TRUE(world.Open({.mode = NodeMode::kReadOnly}).ok());
}

constexpr std::array kSafetyDefects = {
    &DefectiveStore::ignores_version, &DefectiveStore::caches_absence,
    &DefectiveStore::caches_objects, &DefectiveStore::caches_ranges};

TEST(StoreSafetyTest, EachWriterChecksTheStoreOfAnExistingPool) {
  for (const auto defect : kSafetyDefects) {
    World world;
    ASSERT_TRUE(world.Open().ok());
    world.store.*defect = true;
    for (const NodeMode mode : {NodeMode::kServer, NodeMode::kTransient}) {
      EXPECT_THAT(world.Open({.mode = mode}), FailsWith(StatusCode::kMisconfigured, "unsafe"));
    }
  }
}

TEST(StoreSafetyTest, DeferredCheckPrecedesTheFirstWrite) {
  for (const auto defect : kSafetyDefects) {
    World world;
    ASSERT_TRUE(world.Open().ok());
    world.store.*defect = true;
    const auto open_for_reads = [&] {
      return world.runtime.Run(OpenPool(world.pool, {.mode = NodeMode::kTransient},
                                        world.GetDeadline(), StoreCheckTime::kBeforeFirstWrite));
    };
    const std::vector<std::string> keys = world.server.objects().ListKeys();
    ASSERT_EQ(open_for_reads().status().message(), "");
    const Status status = world.runtime.Run(
        EnsureObject(world.pool, "other", {ObjectKind::kProbe}, world.GetDeadline()));
    EXPECT_THAT(status.message(), HasSubstr("unsafe"));
    EXPECT_EQ(world.server.objects().ListKeys(), keys);
    world.store.write_error = {StatusCode::kPermissionDenied, "denied"};
    EXPECT_THAT(open_for_reads(), FailsWith(StatusCode::kPermissionDenied, "denied"));
  }
}

TEST(StoreSafetyTest, CheckSendsElevenRequestsAndLeavesNoObject) {
  sim::Scheduler scheduler(0);
  sim::SimRuntime runtime(scheduler);
  ModelServer server(runtime);
  ModelStore store(server);
  PoolAccess pool{runtime, store};
  EXPECT_TRUE(runtime.Run(CheckStoreSafety(pool, kNoDeadline)).ok());
  EXPECT_EQ(server.GetCounters().GetRequestCount(StoreMethod::kPut), 4);
  EXPECT_EQ(server.GetCounters().GetRequestCount(StoreMethod::kGet), 6);
  EXPECT_EQ(server.GetCounters().GetRequestCount(StoreMethod::kDelete), 1);
  EXPECT_THAT(server.objects().ListKeys(), IsEmpty());
}

TEST(ConditionVerifierTest, ConcurrentCallersShareOneCheckThatLeavesNoObject) {
  World world;
  ConditionVerifier verifier(world.pool);
  const auto verify = [&](size_t) { return verifier.VerifyConditions(world.GetDeadline()); };
  EXPECT_TRUE(world.runtime.Run(RunInParallel(world.runtime, 3000, 3000, verify)).ok());
  EXPECT_EQ(world.runtime.counters().GetAll().at("probe.condition_checks"), 1);
  world.scheduler.RunFor(1min);
  EXPECT_THAT(world.server.objects().ListKeys(), IsEmpty());
}

TEST(ConditionVerifierTest, StopsTheProcessOnceOnlyVersionsAreIgnored) {
  World world;
  ConditionVerifier verifier(world.pool);
  EXPECT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  world.store.ignores_version = true;
  EXPECT_FALSE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  EXPECT_THAT(world.pool.guard->status().message(), HasSubstr("the store is unsafe"));
}

TEST(ConditionVerifierTest, WritesThatTheStoreDoesNotExecuteAreNoRefusals) {
  for (const FaultSettings& faults : {FaultSettings{.methods = {StoreMethod::kPut}, .throttle = 1},
                                      FaultSettings{.error_before_apply = 1},
                                      FaultSettings{.late_apply = 1, .late_apply_ms = 600'000}}) {
    World world;
    ConditionVerifier verifier(world.pool);
    ASSERT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
    world.server.SetDefects({.ignores_conditions = true});
    world.server.SetFaults({faults});
    EXPECT_EQ(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).code(),
              StatusCode::kUnavailable);
  }
}

TEST(ConditionVerifierTest, PassesOnlyACorrectStoreWhileMostWritesFail) {
  for (const FaultSettings& faults :
       {FaultSettings{.methods = {StoreMethod::kPut}, .throttle = 0.7},
        FaultSettings{.drop_reply = 1}, FaultSettings{.error_after_apply = 1}}) {
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      const bool is_correct = seed % 2 == 0;
      World world(seed, {.ignores_conditions = !is_correct});
      ConditionVerifier verifier(world.pool);
      world.server.SetFaults({faults});
      EXPECT_EQ(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok(), is_correct)
          << seed;
    }
  }
}

TEST(ConditionVerifierTest, KeysAreKeptAfterAThrottledCheck) {
  World world;
  ConditionVerifier verifier(world.pool);
  world.server.SetLimits({.key_writes_per_second = 1});
  verifier.PrepareKey();
  world.scheduler.RunFor(9500ms);
  ASSERT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  world.scheduler.RunFor(5s);
  EXPECT_THAT(world.server.objects().ListKeys(), testing::Not(IsEmpty()));
  world.scheduler.RunFor(10s);
  EXPECT_THAT(world.server.objects().ListKeys(), IsEmpty());
}

TEST(ConditionVerifierTest, AddsKeysAlthoughTheLimitOfOneKeyHasLimitedAllWrites) {
  World world;
  ConditionVerifier verifier(world.pool);
  world.server.SetLimits({.key_writes_per_second = 1});
  while (!world.pool.controller->writes().IsLimited()) {
    world.pool.controller->writes().RecordReply(1, 1);
  }
  ASSERT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  EXPECT_GT(world.server.objects().ListKeys().size(), 4);
}

TEST(ConditionVerifierTest, OnlyTheKeyOfTheGivenLogIsDeleted) {
  World world;
  ConditionVerifier verifier(world.pool, {}, [] { return LogId{7}; });
  ASSERT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  ASSERT_TRUE(world.runtime.Run(DeleteProbeKeys(world.pool, LogId{8})).ok());
  EXPECT_EQ(world.server.objects().ListKeys().size(), 1);
  ASSERT_TRUE(world.runtime.Run(DeleteProbeKeys(world.pool, LogId{7})).ok());
  EXPECT_THAT(world.server.objects().ListKeys(), IsEmpty());
}

TEST(ConditionVerifierTest, DeletedKeyStopsNoProcess) {
  World world;
  ConditionVerifier verifier(world.pool);
  EXPECT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
  ASSERT_TRUE(world.server.objects().Delete(world.server.objects().ListKeys().front()).ok());
  EXPECT_EQ(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).code(),
            StatusCode::kUnavailable);
  EXPECT_TRUE(world.runtime.Run(verifier.VerifyConditions(world.GetDeadline())).ok());
}

TEST(ConditionVerifierTest, SealReplacesNoSegmentOnceTheStoreIgnoresConditions) {
  World world;
  ConditionVerifier verifier(world.pool);
  LogTail tail(world.pool, LogId{7});
  ASSERT_TRUE(world.runtime.Run(tail.Refresh(world.GetDeadline())).ok());
  const std::string key = ObjectId::ForSegment(LogId{7}, 0).ToKey();
  ASSERT_TRUE(world.server.objects().Overwrite(key, Cord("segment")).ok());
  world.server.SetDefects({.ignores_conditions = true});
  EXPECT_EQ(world.runtime.Run(tail.Seal(world.GetDeadline(), verifier.StartSealCheck())).code(),
            StatusCode::kMisconfigured);
  EXPECT_EQ(world.server.objects().Get(key)->body, "segment");
}

// A sealer reads the head and the slot before and after it writes them, so it needs no other check.
TEST(StoreSafetyTest, NoSealSucceedsThroughACache) {
  for (const auto defect : {&DefectiveStore::caches_absence, &DefectiveStore::caches_ranges}) {
    World world;
    ASSERT_TRUE(world.runtime.Run(CreateHead(world.pool, LogId{7}, world.GetDeadline())).ok());
    world.store.*defect = true;
    LogTail tail(world.pool, LogId{7});
    EXPECT_FALSE(world.runtime.Run(tail.Seal(world.GetDeadline())).ok());
  }
}

TEST(StoreSafetyTest, MonitorStopsTheProcessOnceADefectAppears) {
  for (const auto defect : kSafetyDefects) {
    World world;
    TaskScope scope(world.runtime);
    scope.Spawn(MonitorStoreSafety(world.pool, {}));
    world.scheduler.RunFor(5min);
    EXPECT_TRUE(world.pool.guard->status().ok());
    world.store.*defect = true;
    world.scheduler.RunFor(100s);
    EXPECT_THAT(world.pool.guard->status().message(), HasSubstr("the store is unsafe"));
  }
}

TEST(StoreSafetyTest, MonitorStopsTheProcessForANewLifecycleRule) {
  World world;
  TaskScope scope(world.runtime);
  scope.Spawn(MonitorStoreSafety(world.pool, {}));
  world.store.lifecycle_rules->push_back({"daily", "", "Expiration"});
  world.scheduler.RunFor(16min);
  EXPECT_THAT(world.pool.guard->status().message(), HasSubstr("daily"));
}

TEST(ProbeTest, VersioningIsAWarningAndMayBeUnknown) {
  World world(0, {.is_versioned = true});
  EXPECT_THAT(world.Probe()->warnings, ElementsAre(HasSubstr("DELETE frees no space")));
  world.store.denies_versioning_query = true;
  EXPECT_EQ(world.Probe()->passed_checks.size(), 10);
}

class ProbeFaultTest : public testing::TestWithParam<FaultDescription> {
 protected:
  static Result<ProbeReport> Probe(uint64_t seed, double probability, StoreDefects defects) {
    World world(seed, defects);
    FaultSettings faults{.late_apply_ms = seed * 10};
    faults.*GetParam().probability = probability;
    world.server.SetFaults({faults});
    return world.Probe();
  }
};

TEST_P(ProbeFaultTest, NeverRejectsACorrectStore) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_EQ(Probe(seed, 0.3, {}).status().message(), "");
    EXPECT_THAT(Probe(seed, 1, {}).code(),
                testing::AnyOf(StatusCode::kOk, StatusCode::kUnavailable));
  }
}

TEST_P(ProbeFaultTest, MonitorNeverStopsOnACorrectStore) {
  World world;
  FaultSettings faults;
  faults.*GetParam().probability = 0.7;
  world.server.SetFaults({faults});
  TaskScope scope(world.runtime);
  scope.Spawn(MonitorStoreSafety(world.pool, {}));
  world.scheduler.RunFor(60min);
  EXPECT_EQ(world.pool.guard->status().message(), "");
}

TEST_P(ProbeFaultTest, NeverPassesADefectiveStore) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    for (const StoreDefects defects : {StoreDefects{.ignores_conditions = true},
                                       StoreDefects{.lets_racing_creates_win = true}}) {
      EXPECT_EQ(Probe(seed, 0.3, defects).code(), StatusCode::kMisconfigured) << seed;
      EXPECT_FALSE(Probe(seed, 1, defects).ok()) << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EveryFault, ProbeFaultTest, testing::ValuesIn(GetRandomFaults()),
                         GetFaultName);

TEST(OpenPoolTest, ConcurrentCreatorsAdoptOnePool) {
  constexpr uint32_t kNodeCount = 300;
  World world;
  world.server.SetFaults({{.drop_reply = 0.02, .late_apply = 0.02, .duplicate_apply = 0.02}});
  std::deque<PoolAccess> pools;
  std::vector<Future<Result<OpenedPool>>> results;
  TaskScope scope(world.runtime);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    pools.push_back({world.runtime, world.store});
    const NodeOptions options{
        .pool_settings = {.chunk_bytes = kChunkBytes, .member_shard_count = index + 1}};
    results.push_back(SpawnFuture(scope, OpenPool(pools.back(), options, world.GetDeadline())));
  }
  world.runtime.Run(scope.Join());
  const OpenedPool expected = *world.Open();
  EXPECT_EQ(expected.peer_secret.size(), 32);
  for (const auto& result : results) {
    ASSERT_EQ(result.Get().status().message(), "");
    EXPECT_EQ(result.Get()->settings.SerializeAsString(), expected.settings.SerializeAsString());
    EXPECT_EQ(result.Get()->peer_secret, expected.peer_secret);
  }
}

TEST(OpenPoolTest, ReadOnlyModeCreatesNothingAndReadsNoSecret) {
  World world;
  EXPECT_THAT(world.Open({.mode = NodeMode::kReadOnly}),
              FailsWith(StatusCode::kMisconfigured, "does not exist"));
  EXPECT_EQ(world.server.GetCounters().GetRequestCount(StoreMethod::kPut), 0);
  ASSERT_TRUE(world.Open().ok());
  ASSERT_TRUE(world.server.objects().Delete(kPeerSecretKey).ok());
  EXPECT_EQ(world.Open({.mode = NodeMode::kReadOnly})->peer_secret, "");
  EXPECT_THAT(world.Open(), FailsWith(StatusCode::kCorrupt, "secret"));
}

TEST(OpenPoolTest, CreatesNothingOnAnUnsafeStore) {
  World world(0, {.ignores_conditions = true});
  EXPECT_THAT(world.Open(), FailsWith(StatusCode::kMisconfigured, "unsafe"));
  EXPECT_FALSE(world.server.objects().Contains(kPoolKey));
  EXPECT_FALSE(world.server.objects().Contains(kPeerSecretKey));
}

TEST(OpenPoolTest, NamesAnInvalidSetting) {
  const std::vector<std::pair<PoolSettings, std::string>> cases = {
      {{.pack_threshold_bytes = uint64_t{1} << 30}, "pack_threshold_bytes"},
      {{.chunk_bytes = 0}, "chunk_bytes"},
      {{.member_shard_count = 0}, "member_shard_count"},
      {{.receipt_retention = -1ms}, "receipt_retention"}};
  for (const auto& [settings, field] : cases) {
    EXPECT_THAT(World().Open({.pool_settings = settings}),
                FailsWith(StatusCode::kInvalidArgument, field));
  }
}

TEST(OpenPoolTest, FailsLongBeforeTheDeadline) {
  World world;
  world.store.write_error = {StatusCode::kPermissionDenied, "denied"};
  EXPECT_THAT(world.Open(), FailsWith(StatusCode::kPermissionDenied, "denied"));
  ASSERT_TRUE(world.server.objects().Overwrite(kPoolKey, Cord(std::string(99, 'x'))).ok());
  EXPECT_THAT(world.Open(), FailsWith(StatusCode::kCorrupt, "pool"));
  world.server.SetFaults({{.read_error = 1}});
  EXPECT_THAT(world.Open({.mode = NodeMode::kTransient}),
              FailsWith(StatusCode::kUnavailable, "cannot read from the store"));
  EXPECT_LT(world.scheduler.GetElapsedTime(), 5s);
}

TEST(OpenPoolTest, ServerWaitsForAnOutageUntilTheDeadline) {
  World world;
  world.server.SetFaults({{.read_error = 1}});
  EXPECT_THAT(world.Open(), FailsWith(StatusCode::kUnavailable, "cannot read from the store"));

  TaskScope scope(world.runtime);
  const auto opened = SpawnFuture(scope, OpenPool(world.pool, {}, world.GetDeadline()));
  world.scheduler.RunFor(20s);
  world.server.SetFaults({});
  world.scheduler.RunFor(10s);
  EXPECT_EQ(opened.Get().status().message(), "");
}

}  // namespace
}  // namespace deed
