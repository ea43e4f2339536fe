// The open-loop load of one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "bench/client.h"
#include "bench/topology.h"
#include "bench/workload.h"
#include "runtime/condition.h"

namespace deed::bench {

struct GeneratorOptions {
  Workload workload;
  // The limits and the rate are those of all threads together.
  double parts_per_second = 0;
  size_t max_pending_count = 0;
  uint64_t max_pending_bytes = 0;
  size_t thread_count = 1;
  uint64_t seed = 0;  // Of arrival times, sizes and choices.
  bool records_calls = false;
  uint64_t data_seed = 0;  // Differs in each run, so that all bytes are new to the pool.
  std::vector<RateChange> rate_changes;
  std::vector<size_t> affected_nodes;
};

// Returns the greatest factor, and at least 1.
double GetPeakFactor(const std::vector<RateChange>& rate_changes);

// Arrivals are a Poisson process that does not depend on the cluster's answers. Merges, reads and
// the other operations on a part are scheduled at the time of its commit.
class Generator {
 public:
  Generator(Client& client, const Topology& topology, const GeneratorOptions& options,
            size_t thread_index);

  // Generates the load, then waits for every operation that it started.
  Task<> Run();

  const std::vector<std::string>& GetSnapshotNamespaces() const { return snapshot_namespaces_; }

 private:
  // A committed part.
  struct Part {
    Target target;
    std::string name;
    std::string version;
    PartSpec spec;
    std::string partition;    // See DrawPartitionPrefix.
    std::string marker_name;  // Empty unless its insert is guarded.
  };

  // generator.cc
  Task<> RunArrivals(double total_per_second, Task<> (Generator::*run_arrival)(TimePoint));
  double GetRateFactor(TimePoint time) const;
  Task<> PublishNewPart(TimePoint scheduled_start);
  Task<std::optional<Part>> PublishAndMeasure(Part part, TimePoint scheduled_start);
  Task<std::optional<Part>> PublishOnNode(Part part, Operation operation,
                                          TimePoint scheduled_start);
  Task<Operation> CreatePut(const Part& part);
  Task<OperationResult> Execute(Operation operation);
  Task<bool> Commit(Operation operation, Part& bound_part, std::optional<Latency> latency);
  void SampleReadBack(const Part& part);
  Task<> ReadBack(Part part);
  PartSpec DrawSmallSpec();
  PartSpec DrawLargeSpec();
  std::string CreateName(std::string_view prefix, std::string_view partition = "");
  history::Mutation CreateMutation(history::MutationType type, const Part& part) const;
  history::Mutation CreateTransfer(history::MutationType type, const Part& source,
                                   const Part& destination) const;

  // guarded_insert.cc
  Task<bool> InsertGuarded(Operation operation, Part& part);
  Task<std::string> GetSchemaVersion(Target target, std::string stale_version);
  Task<std::string> LoadSchemaVersion(Target target);
  Task<> ChangeSchema(TimePoint scheduled_start);
  Part CreateSchema(Target target);
  history::Mutation CreateSchemaMutation(history::MutationType type, const Part& schema);
  Task<Operation> CreateSchemaPut(Part& schema);
  Task<std::optional<std::string>> ReadSchemaVersion(const Part& schema);

  // part_removal.cc: merges and expiry.
  void QueueForMerge(Part part);
  Task<> Merge(std::vector<Part> sources);
  void QueueForExpiry(Part part);
  Task<> RemoveExpiredParts();
  Task<> Remove(Part part);

  // optional_traffic.cc: the operations that the reference workload does not have.
  Task<> ApplyOptionalOperations(Part& part);
  Task<> Overwrite(Part& part);
  Task<> Clone(Part source, bool is_derived);
  Task<> Move(Part& part);
  Task<> Republish(Part& part);
  Task<> ListTable(TimePoint scheduled_start);
  Task<> SnapshotTable(TimePoint scheduled_start);
  Task<> DropTable(TimePoint scheduled_start);
  Task<> Drop(NodeIndex node, std::string namespace_name);

  Client& client_;
  EventLoop& loop_;
  Statistics& statistics_;
  const Topology& topology_;
  const GeneratorOptions& options_;
  const Workload& workload_;
  const size_t thread_index_;
  Random random_;
  Random data_random_;
  uint64_t name_count_ = 0;
  uint64_t pending_bytes_ = 0;
  // By table and partition.
  absl::flat_hash_map<std::pair<TableIndex, std::string>, std::vector<Part>> merge_queues_;
  absl::flat_hash_map<TableIndex, Future<std::string>> schema_versions_;
  std::deque<std::pair<TimePoint, Part>> expiry_queue_;
  std::deque<PartSpec> recent_large_specs_;
  std::vector<std::string> snapshot_namespaces_;
  TaskScope operations_;
};

// A read during the load gives up after this many tries.
inline constexpr int kLoadReadTryCount = 3;

}  // namespace deed::bench
