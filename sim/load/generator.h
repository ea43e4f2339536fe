#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "bench/topology.h"
#include "sim/load/client.h"
#include "sim/load/payloads.h"

namespace deed::sim::load {

inline constexpr const char* kExtraTablePrefix = "extra";

// The publishes, races, merges, reads and expiry of the workload in docs/benchmark.md.
class Generator {
 public:
  Generator(const Parameters& parameters, Fleet& fleet, Client& client, Measurements& measurements);

  // Has node 0 create, fill and drop the tables that have parts before the load.
  Task<> FillTables();

  // Starts calls until `end_time`, and then waits for them.
  Task<> RunLoad(TimePoint end_time);

  void SetRateFactor(double factor) { rate_factor_ = factor; }
  // Multiplies only the rate of the shared table.
  void SetSharedRateFactor(double factor) { rate_factor_ = shared_rate_factor_ = factor; }
  // No new part arrives at these nodes.
  void SetLostCallers(std::vector<size_t> callers) { lost_callers_ = std::move(callers); }

  // Each starts a call, so that the table's recovery time does not depend on its next arrival.
  void ProbeCommit(const std::string& table, size_t caller);
  void ProbeResolve(const std::string& table, size_t caller);

  // Starts a complete listing of each table that the node `caller` writes.
  void ListWrittenTables(size_t caller);

 private:
  struct GeneratedPart {
    bench::Target target;
    BoundName id;  // The version is empty before the commit.
    const Payload* payload = nullptr;
    std::string partition;    // See DrawPartitionPrefix.
    std::string marker_name;  // Empty unless its insert is guarded.
  };

  struct Schema {
    std::string version;  // The latest that was acknowledged.
    std::map<size_t, std::string> versions_by_caller;
  };

  Task<> FillTable(std::string table, size_t part_count, size_t max_call_count);
  Task<> WriteSchema(bench::Target target);
  Task<> ChangeSchemas();
  Task<> RunArrivals();
  Task<> RunClosedLoop();
  GeneratedPart CreatePart(bench::Target target, const std::string& partition,
                           std::string_view name_prefix, double size);
  static Operation CreatePut(const GeneratedPart& part);
  Task<> PublishNewPart(bench::Target target);
  // Returns the version, which is empty unless the part was committed.
  Task<std::string> PublishPart(GeneratedPart part, bool is_race);
  Task<Outcome> InsertGuarded(Operation operation, const GeneratedPart& part);
  Task<> MergeParts(std::vector<GeneratedPart> sources);
  Task<> MovePart(GeneratedPart part);
  Task<> ExpirePart(GeneratedPart part);
  void SampleReadBack(const GeneratedPart& part);
  Task<> ReadBack(GeneratedPart part);
  Task<> ListTable(bench::Target target);
  void RecordSample(CallKind kind, bench::Target target, TimePoint start_time, bool is_success);

  const Parameters& parameters_;
  const bench::Workload& workload_ = parameters_.workload;
  SimRuntime& runtime_;
  Client& client_;
  Measurements& measurements_;
  const bench::Topology topology_{workload_, parameters_.node_count, "", parameters_.seed};
  // Arrivals have a generator of their own, so that they do not depend on the nodes' answers.
  bench::Random arrival_random_{bench::CombineSeeds(parameters_.seed, 1)};
  bench::Random random_{bench::CombineSeeds(parameters_.seed, 2)};
  PayloadFactory payloads_;
  const Payload marker_payload_ =
      PayloadFactory(/*file_count=*/1, {parameters_.seed, 0}).CreatePayload(bench::kMarkerBytes);
  double rate_factor_ = 1;
  double shared_rate_factor_ = 1;
  std::vector<size_t> lost_callers_;
  TimePoint end_time_;
  uint64_t name_count_ = 0;
  // By table and partition.
  std::map<std::pair<bench::TableIndex, std::string>, std::vector<GeneratedPart>> merge_queues_;
  std::map<bench::TableIndex, Schema> schemas_;
  TaskScope calls_{runtime_};
  TaskScope expirations_{runtime_};
};

}  // namespace deed::sim::load
