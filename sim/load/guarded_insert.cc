// The methods of Generator for the guarded inserts of docs/benchmark.md.
#include <random>
#include <utility>

#include "sim/load/generator.h"

namespace deed::sim::load {

// `operation` is the put of `part`. A caller learns of a new schema only from a refusal.
Task<Outcome> Generator::InsertGuarded(Operation operation, const GeneratedPart& part) {
  const std::string& table = part.id.namespace_name;
  operation.mutations.emplace_back(Put{table, part.marker_name, marker_payload_.upload});
  operation.mutations.emplace_back();
  operation.payload_bytes += marker_payload_.size;
  Schema& schema = schemas_.at(part.target.table);
  std::string& known_version =
      schema.versions_by_caller.try_emplace(operation.caller, schema.version).first->second;
  while (true) {
    operation.mutations.back() =
        workload_.uses_properties != 0
            ? Mutation(RequireProperties{table, known_version})
            : Require{table, std::string(bench::kSchemaName), known_version};
    Outcome outcome = co_await client_.Commit(operation);
    if (outcome.reason != Reason::kVersionMismatch || runtime_.GetTime() >= end_time_) {
      co_return outcome;
    }
    known_version = schema.version;
  }
}

Task<> Generator::WriteSchema(bench::Target target) {
  Schema& schema = schemas_[target.table];
  const Put put{topology_.GetNamespace(target.table), std::string(bench::kSchemaName),
                payloads_.GetSharedPayload(bench::kSchemaBytes).upload,
                schema.version.empty() ? std::nullopt : std::optional(schema.version)};
  const SetProperties set{
      put.namespace_name,
      {.attributes = {{put.name, std::string(bench::kSchemaBytes, 's')}},
       .shard_key_delimiter = std::string(bench::GetPartitionDelimiter(workload_))},
      put.if_version};
  const Outcome outcome = co_await client_.Commit(
      {.caller = std::to_underlying(target.node),
       .mutations = {workload_.uses_properties != 0 ? Mutation(set) : put}});
  if (outcome.kind == OutcomeKind::kCommitted) {
    schema.version = outcome.parts.at(0).version;
  }
}

// One change runs at a time, as the Ledger requires.
Task<> Generator::ChangeSchemas() {
  std::exponential_distribution gaps_s(workload_.schema_changes_per_second);
  for (TimePoint time = runtime_.GetTime();;) {
    time += duration_cast<Duration>(1s * gaps_s(random_));
    if (time >= end_time_) {
      co_return;
    }
    co_await SleepUntil(time);
    co_await WriteSchema(topology_.GetTarget(random_.DrawFraction()));
  }
}

}  // namespace deed::sim::load
