// The methods of Generator for guarded inserts. Such a transaction binds a part and its
// deduplication marker, and requires the version of the schema that its writer knows.
#include <utility>

#include "bench/generator.h"
#include "runtime/combinators.h"

namespace deed::bench {

using history::MutationType;

// `operation` is the put of `part`. A refusal for a replaced schema causes a new operation.
Task<bool> Generator::InsertGuarded(Operation operation, Part& part) {
  Part marker{
      .target = part.target, .name = part.marker_name, .spec = {data_random_(), kMarkerBytes}};
  Operation marker_put = co_await CreatePut(marker);
  operation.archives.push_back(std::move(marker_put.archives[0]));
  operation.mutations.push_back(std::move(marker_put.mutations[0]));
  operation.mutations.push_back(
      CreateSchemaMutation(MutationType::kRequire, CreateSchema(part.target)));
  OperationResult result;
  std::string schema_version;
  do {
    schema_version = co_await GetSchemaVersion(part.target, schema_version);
    if (schema_version.empty()) {
      statistics_.Count(Counter::kUnresolved);
      co_return false;
    }
    operation.mutations.back().if_version = schema_version;
    result = co_await Execute(operation);
  } while (result.reason == "version_mismatch");
  if (result.versions.size() != operation.archives.size()) {
    co_return false;  // If it has committed, the checker reports that.
  }
  part.version = std::move(result.versions[0]);
  marker.version = std::move(result.versions[1]);
  QueueForExpiry(std::move(marker));
  co_return true;
}

// The inserts of this thread share one version of each table's schema, and load it again if it is
// `stale_version`.
Task<std::string> Generator::GetSchemaVersion(Target target, std::string stale_version) {
  const auto [entry, is_new] = schema_versions_.try_emplace(target.table);
  if (is_new || (entry->second.IsReady() && entry->second.Get() == stale_version)) {
    entry->second = SpawnFuture(operations_, LoadSchemaVersion(target));
  }
  const Future<std::string> version = entry->second;
  co_await version.Wait();
  co_return version.Get();
}

// Creates the schema if it is absent. Returns an empty version once the settlement has ended.
Task<std::string> Generator::LoadSchemaVersion(Target target) {
  Part schema = CreateSchema(target);
  while (schema.version.empty() && loop_.GetTime() < client_.GetSchedule().settle_end) {
    const std::optional<std::string> version = co_await ReadSchemaVersion(schema);
    schema.version = version.value_or("");
    if (version && version->empty()) {
      co_await Commit(co_await CreateSchemaPut(schema), schema, Latency::kOtherMutation);
    }
  }
  co_return schema.version;
}

// The inserts learn of the change only from their refusals, as those of other servers would.
Task<> Generator::ChangeSchema(TimePoint /*scheduled_start*/) {
  Part schema = CreateSchema(topology_.GetTarget(random_.DrawFraction()));
  Operation operation = co_await CreateSchemaPut(schema);
  operation.mutations[0].is_overwrite = true;
  co_await Commit(std::move(operation), schema, Latency::kOtherMutation);
}

// Returns an empty version if the schema is absent, and nullopt after an error.
Task<std::optional<std::string>> Generator::ReadSchemaVersion(const Part& schema) {
  const std::string table = topology_.GetNamespace(schema.target.table);
  if (workload_.uses_properties != 0) {
    co_return co_await client_.GetPropertyVersion(schema.target.node, table, kLoadReadTryCount);
  }
  const std::optional<history::Resolve> resolve =
      co_await client_.Resolve(schema.target.node, table, schema.name, kLoadReadTryCount);
  co_return resolve ? std::optional(resolve->part ? resolve->part->version : "") : std::nullopt;
}

history::Mutation Generator::CreateSchemaMutation(MutationType type, const Part& schema) {
  history::Mutation mutation = CreateMutation(type, schema);
  if (workload_.uses_properties != 0) {
    mutation.namespace_name += history::kPropertyNamespaceSuffix;
  }
  return mutation;
}

Task<Operation> Generator::CreateSchemaPut(Part& schema) {
  if (workload_.uses_properties == 0) {
    co_return co_await CreatePut(schema);
  }
  co_return Operation{.node = schema.target.node,
                      .mutations = {CreateSchemaMutation(MutationType::kPut, schema)}};
}

Generator::Part Generator::CreateSchema(Target target) {
  return {.target = target,
          .name = client_.GetNamePrefix() + std::string(kSchemaName),
          .spec = {data_random_(), kSchemaBytes}};
}

}  // namespace deed::bench
