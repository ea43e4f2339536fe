#include "sim/race_scenario.h"

#include <string>
#include <tuple>
#include <vector>

#include "fsck/fsck.h"
#include "log/log_tail.h"
#include "node/node_components.h"
#include "runtime/combinators.h"
#include "sim/attempt_oracle.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/world/store_client.h"

namespace deed::sim {
namespace {

bool HasCommitted(const Result<Outcome>& outcome) {
  return outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
}

// Selects store requests or replies of one node.
struct StoreEventFilter {
  bool Matches(const StoreEvent& event) const {
    return event.key.contains(key_fragment) && event.is_reply == selects_replies &&
           (IsWrite(event.method) ? selects_writes : selects_reads);
  }

  std::string key_fragment;
  bool selects_replies = false;
  bool selects_reads = true;
  bool selects_writes = true;
};

// A cluster whose collector completes several rounds in each second.
class RaceCluster {
 public:
  RaceCluster(uint64_t seed, bool is_tracing)
      : random(SeededRandom(seed, 15)),
        cluster({.latency = kExpressLatency, .seed = seed}),
        reporter(cluster.scheduler(), is_tracing) {
    NodeConfig& config = cluster.default_config();
    config.options.collector = {.interval = 60ms, .retention = 1ms};
    config.options.collector.undo_period = {};
    config.options.pool_settings.pack_threshold_bytes = 0;
    config.options.pool_settings.member_shard_count = 1;
    config.tuning.collector.max_idle_interval_factor = 1;
    config.tuning.leader.maintenance_interval = 20ms;
    config.tuning.leader.log.min_overlap_count = random.DrawOneOf({0, 4});
    cluster.server().SetObserver([this](const AppliedChange& change) {
      reporter.Trace("{} store {} {}", change.client, change.is_delete ? "deleted" : "wrote",
                     change.key);
      reporter.AddToDigest(change.body);
    });
  }
  ~RaceCluster() { cluster.server().SetObserver(nullptr); }

  TimePoint GetTime() { return cluster.scheduler().GetTime(); }
  void RunForAtMost(Duration max) {
    cluster.scheduler().RunFor(random.DrawDuration(max / 30, max));
  }

  // Delays each event that matches one of `filters` by `delay`, but not beyond `end_time`.
  void DelayStoreEvents(SimNode& node, std::vector<StoreEventFilter> filters, Duration delay,
                        TimePoint end_time) {
    for (const StoreEventFilter& filter : filters) {
      reporter.Trace("{} has a delay of {} ms: keys='{}' replies={} reads={} writes={}",
                     node.address(), delay / 1ms, filter.key_fragment, filter.selects_replies,
                     filter.selects_reads, filter.selects_writes);
    }
    node.store().SetInterceptor([=, this](const StoreEvent& event) {
      const bool is_delayed =
          GetTime() < end_time &&
          std::ranges::any_of(filters, [&](auto& filter) { return filter.Matches(event); });
      return is_delayed ? std::min(delay, end_time - GetTime()) : Duration::zero();
    });
  }

  void PublishWithoutFaults(SimNode& node, Put put, FileMap files) {
    reporter.Check(HasCommitted(node.Run(node.Publish(std::move(put), std::move(files)))),
                   "liveness: {} cannot publish without faults", node.address());
  }

  SeedResult GetResult() {
    return {.violations = reporter.violations(),
            .digest = reporter.digest(),
            .virtual_seconds =
                std::chrono::duration<double>(cluster.scheduler().GetElapsedTime()).count(),
            .counters = cluster.GetCounters()};
  }

  RandomSource random;
  Cluster cluster;
  Reporter reporter;
};

class StaleReadScenario : private RaceCluster {
 public:
  using RaceCluster::RaceCluster;

  SeedResult Run() {
    const bool has_slow_reader = random.DrawBool(0.25);
    NodeConfig& config = cluster.default_config();
    config.options.collector.is_enabled = has_slow_reader;
    config.tuning.leader.log.checkpoint_segment_count = random.DrawSize(1, 8);
    config.tuning.leader.release_delay = random.DrawDuration(1ms, 200ms);
    config.tuning.placement.seal_grace = random.DrawDuration(10ms, 3s);
    config.tuning.routing.store_read_delay = 2s;  // Otherwise the store answers before a leader.
    SimNode& leader = cluster.StartNode("leader");
    SimNode& successor = cluster.StartNode("successor");
    SimNode& victim = has_slow_reader ? cluster.StartNode("reader", NodeMode::kReadOnly) : leader;
    PublishWithoutFaults(leader, {"table", "first", {}}, {});
    PublishWithoutFaults(leader, {"other", "first", {}}, {});
    const TimePoint end_time = GetTime() + 3s;
    successor.tasks().Spawn(PublishAndRead(successor, victim, end_time));
    if (random.DrawBool(0.5)) {
      leader.tasks().Spawn(KeepLogBusy(leader, end_time));
    }
    RunForAtMost(300ms);
    if (has_slow_reader) {
      DelayStoreEvents(victim, {{.key_fragment = "/0000"}}, random.DrawDuration(200ms, 2s),
                       end_time);
    } else {
      DeposeLeader(leader, end_time);
    }
    cluster.scheduler().RunFor(end_time - GetTime() + 1s);
    return GetResult();
  }

 private:
  // The leader learns late of its seal or of the effect of its release.
  void DeposeLeader(SimNode& leader, TimePoint end_time) {
    DelayStoreEvents(leader, {{.selects_replies = true, .selects_reads = random.DrawBool(0.5)}},
                     random.DrawDuration(100ms, 1500ms), end_time);
    cluster.network().SetAllLinks(leader.address(),
                                  random.DrawOneOf({LinkState::kRefusing, LinkState::kDropping}));
  }

  Task<> PublishAndRead(SimNode& writer, SimNode& reader, TimePoint end_time) {
    for (size_t index = 0; GetTime() < end_time; ++index) {
      const std::string name = fmt::format("part-{}", index);
      if (const Result<Outcome> outcome = co_await writer.Publish({"table", name, {}}, {});
          HasCommitted(outcome)) {
        reader.tasks().Spawn(CheckPartIsVisible(reader, {"table", name}));
        reader.tasks().Spawn(CheckPartIsVisible(
            reader, {.namespace_name = "table", .name = name, .min_revision = outcome->revision}));
      }
      co_await Sleep(writer.runtime(), random.DrawDuration(20ms, 200ms));
    }
  }

  Task<> KeepLogBusy(SimNode& node, TimePoint end_time) {
    for (size_t index = 0; GetTime() < end_time; ++index) {
      node.tasks().Spawn(PublishToOtherTable(node, fmt::format("part-{}", index)));
      co_await Sleep(node.runtime(), random.DrawDuration(20ms, 300ms));
    }
  }

  static Task<> PublishToOtherTable(SimNode& node, std::string name) {
    std::ignore = co_await node.Publish({"other", std::move(name), {}}, {});
  }

  Task<> CheckPartIsVisible(SimNode& node, PartRequest request) {
    const Result<Part> part = co_await node.core().Resolve(request);
    reporter.Check(part.ok() || part.code() == StatusCode::kUnavailable,
                   "promise 5: {} does not resolve the acknowledged {}: {}", node.address(),
                   request.name, part.status().message());
  }
};

class LateReferenceScenario : private RaceCluster {
 public:
  using RaceCluster::RaceCluster;

  SeedResult Run() {
    NodeConfig& config = cluster.default_config();
    const uint64_t variant = random.DrawInteger(0, 9);
    reporter.Trace("late reference: variant={}", variant);
    config.tuning.leader.catalog.flush_bytes = variant == 2 ? 1 : CatalogTuning().flush_bytes;
    // A condemned blob exists until its retention period ends, and so can still be found.
    config.options.collector.retention = random.DrawOneOf({1ms, 1000ms});
    config.tuning.collector.unreachable_seal_delay = 10ms;
    config.tuning.peer.ping_timeout = config.tuning.peer.stall_threshold = 1min;
    config.tuning.routing.store_read_delay = random.DrawOneOf<Duration>({100ms, 1min});
    SimNode& leader = cluster.StartNode("leader");
    config.options.collector.is_enabled = false;
    SimNode& writer = cluster.StartNode(
        "writer", random.DrawOneOf({NodeMode::kServer, NodeMode::kServer, NodeMode::kTransient}));
    PublishWithoutFaults(leader, {"source", "part", {}}, files_);
    PublishWithoutFaults(random.DrawBool(0.7) ? leader : writer, {"target", "first", {}}, {});
    cluster.scheduler().RunFor(random.DrawDuration(20ms, 1s));
    if (random.DrawBool(0.7)) {  // The writer loads an index.
      PublishWithoutFaults(writer, {"target", "second", {}}, {{"data", "other"}});
    }
    if (variant == 0) {
      RaceWithUnwrittenBlob(writer, leader);
    } else if (variant == 1) {
      RaceWithUnnoticedSeal(writer, leader);
    } else if (variant == 2) {
      RaceWithSlowRunCopy(leader);
    } else {
      RaceWithRandomStall(writer, leader);
    }
    return GetResult();
  }

 private:
  void RaceWithRandomStall(SimNode& writer, SimNode& leader) {
    const Duration removal_delay = random.DrawOneOf<Duration>({0ms, 0ms, 100ms, 300ms, 600ms});
    leader.tasks().Spawn(RemoveSource(leader));
    cluster.scheduler().RunFor(removal_delay);
    const Future<Result<Outcome>> outcome = SpawnFuture(writer.tasks(), AddReference(writer));
    // The stall begins before the call, during it, or once the upload has a logged hold.
    const auto max_stall_delay = random.DrawOneOf<Duration>({0ms, 30ms, 30ms, 600ms});
    cluster.scheduler().RunFor(Duration(random.DrawInteger(0, max_stall_delay.count())));
    StallWriter(writer, leader, GetTime() + random.DrawDuration(500ms, 3s));
    CheckPart(leader, {"target", "copy"}, files_, HasCommitted(writer.Run(outcome.Take())));
  }

  Task<> RemoveSource(SimNode& leader) {
    co_await Sleep(leader.runtime(), random.DrawDuration(5ms, 100ms));
    std::ignore = co_await leader.core().Commit({{Remove{"source", "part"}}});
  }

  Task<Result<Outcome>> AddReference(SimNode& writer) {
    co_await Sleep(writer.runtime(), 1ms);
    if (random.DrawBool(0.25)) {
      co_return co_await writer.core().Commit({{Clone{"source", "part", "copy", "target"}}});
    }
    DEED_CO_ASSIGN_OR_RETURN(const Upload upload, co_await writer.StageFiles(files_));
    if (random.DrawBool(0.4)) {
      co_await Sleep(writer.runtime(), random.DrawDuration(300ms, 2s));
    }
    co_return co_await writer.core().Commit({{Put{"target", "copy", upload}}});
  }

  // Runs the simulation until `end_time`.
  void StallWriter(SimNode& writer, SimNode& leader, TimePoint end_time) {
    std::vector<StoreEventFilter> filters;
    for (uint64_t count = random.DrawInteger(0, 2); count > 0; --count) {
      const char* key_fragment = random.DrawOneOf(
          {"blobs/", "blobs/", "gc/", "logs/", "/head", "members/", "namespaces/"});
      filters.push_back({.key_fragment = key_fragment,
                         .selects_replies = random.DrawBool(0.5),
                         .selects_reads = random.DrawBool(0.7)});
    }
    DelayStoreEvents(writer, filters, end_time - GetTime(), end_time);
    if (filters.empty() || random.DrawBool(0.2)) {
      const bool delays_requests = random.DrawBool(0.7);
      reporter.Trace("the writer's peer messages wait: requests={}", delays_requests);
      cluster.network().SetLink((delays_requests ? writer : leader).address(),
                                (delays_requests ? leader : writer).address(),
                                LinkState::kRetransmitting);
    }
    // The collector waits for each open log, so it passes a stalled one only after a seal.
    RunForAtMost((end_time - GetTime()) / 2);
    if (random.DrawBool(0.5)) {
      const bool is_paused = random.DrawBool(0.5);
      reporter.Trace("the writer's log is sealed: paused={}", is_paused);
      if (is_paused) {
        writer.runtime().Pause();
      }
      SealLog(writer, leader, end_time);
    }
    cluster.scheduler().RunFor(std::max(end_time - GetTime(), Duration::zero()));
    writer.runtime().Resume();
    cluster.network().RestoreLinks();
  }

  // The index has the hold of a blob that the writer has yet to write.
  void RaceWithUnwrittenBlob(SimNode& writer, SimNode& leader) {
    const FileMap files = {{"data", "new"}};
    DelayStoreEvents(writer, {{.key_fragment = "blobs/", .selects_reads = false}}, 5s,
                     GetTime() + 5s);
    SpawnFuture(writer.tasks(), writer.Publish({"target", "copy", {}}, files));
    RunForAtMost(1s);
    PublishWithoutFaults(leader, {"source", "again", {}}, files);
    CheckPart(leader, {"source", "again"}, files, /*is_committed=*/true);
  }

  // The writer commits a staged upload before it has noticed that its holds have ended.
  void RaceWithUnnoticedSeal(SimNode& writer, SimNode& leader) {
    const Upload upload = *writer.Run(writer.StageFiles(files_));
    leader.tasks().Spawn(RemoveSource(leader));
    RunForAtMost(1s);
    writer.runtime().Pause();
    DelayStoreEvents(writer, {{.key_fragment = "logs/"}}, 3s, GetTime() + 3s);
    SealLog(writer, leader, kNoDeadline);
    RunForAtMost(2s);
    writer.runtime().Resume();
    const Result<Outcome> outcome =
        writer.Run(writer.core().Commit({{Put{"target", "copy", upload}}}));
    CheckPart(leader, {"target", "copy"}, files_, HasCommitted(outcome));
  }

  // One copy of a catalog run waits several rounds for the other one.
  void RaceWithSlowRunCopy(SimNode& leader) {
    const TimePoint end_time = GetTime() + random.DrawDuration(300ms, 2s);
    leader.store().SetInterceptor(
        [=, this, slow_key = std::string()](const StoreEvent& event) mutable {
          slow_key = slow_key.empty() && event.key.starts_with("packs/") ? event.key : slow_key;
          return event.key == slow_key ? std::max(end_time - GetTime(), Duration::zero()) : 0s;
        });
    PublishWithoutFaults(leader, {"source", "flushed", {}}, {});
    cluster.scheduler().RunFor(end_time - GetTime() + 1500ms);
    const Result<FsckReport> report = leader.Run(CheckPool(leader.pool(), 1, {}, 30s));
    reporter.Check(report.ok() && report->problems.empty(), "S113: fsck reports: {}",
                   !report.ok() || report->problems.empty() ? report.status().message()
                                                            : report->problems.front().message);
  }

  static void SealLog(SimNode& writer, SimNode& sealer, TimePoint deadline) {
    if (const SessionPointer session = writer.core().components().own_log.GetSession()) {
      LogTail tail(sealer.pool(), session->log());
      std::ignore = sealer.Run(tail.Seal(deadline));
    }
  }

  // An unresolved commit may have left the name absent.
  void CheckPart(SimNode& node, PartRequest request, const FileMap& expected, bool is_committed) {
    cluster.scheduler().RunFor(2s);
    const Result<FileMap> files = node.Run(node.Fetch(std::move(request)));
    reporter.Check(
        files.ok() ? *files == expected : !is_committed && files.code() == StatusCode::kNotFound,
        "promise 4: the late reference is unreadable: {}", files.status().message());
  }

  const FileMap files_ = {{"data", "shared"}};
};

class ContendedRegisterScenario : private RaceCluster {
 public:
  using RaceCluster::RaceCluster;

  SeedResult Run() {
    AttemptOracle oracle(reporter, random);
    cluster.server().SetObserver([&](const AppliedChange& change) { oracle.Observe(change); });
    cluster.server().SetFaults({{.client = "slow", .reset_after_apply = 0.7}});
    StoreClient fast(cluster.scheduler(), cluster.server(), "fast");
    StoreClient slow(cluster.scheduler(), cluster.server(), "slow");
    const TimePoint end_time = GetTime() + 4s;
    TaskScope fast_tasks(fast.runtime);
    TaskScope slow_tasks(slow.runtime);
    fast_tasks.Spawn(oracle.RunWriter(fast.pool, random.DrawDuration(5ms, 30ms), end_time));
    slow_tasks.Spawn(oracle.RunWriter(slow.pool, 1ms, end_time));
    while (GetTime() < end_time) {
      RunForAtMost(100ms);
      slow.runtime.Pause();
      RunForAtMost(1s);
      slow.runtime.Resume();
    }
    return GetResult();
  }
};

}  // namespace

SeedResult RunContendedRegisterScenario(uint64_t seed, bool is_tracing) {
  return ContendedRegisterScenario(seed, is_tracing).Run();
}

SeedResult RunStaleReadScenario(uint64_t seed, bool is_tracing) {
  return StaleReadScenario(seed, is_tracing).Run();
}

SeedResult RunLateReferenceScenario(uint64_t seed, bool is_tracing) {
  return LateReferenceScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
