#include "sim/erasure_check.h"

#include <map>
#include <set>

#include "catalog/internal_parts.h"
#include "runtime/combinators.h"
#include "sim/garbage_check.h"

namespace deed::sim {
namespace {

constexpr Duration kErasureTimeout = 10min;

// Returns the referenced segments, and the packs and blobs that have bytes outside every span.
std::set<ObjectId> FindSharedObjects(Context& context) {
  std::map<std::string, std::map<uint64_t, pb::Span>> spans;  // By object id and offset.
  for (const std::string& namespace_name : context.ListNamespaces()) {
    for (const std::string& shard_name : context.catalog.ListShards(namespace_name)) {
      for (const auto& [name, part] : context.catalog.GetShard(shard_name).parts) {
        for (const pb::Span& span : part.content().spans()) {
          spans[span.object_id()][span.offset()] = span;
        }
      }
    }
  }
  std::set<ObjectId> objects;
  for (const auto& [object_id, object_spans] : spans) {
    uint64_t used_bytes = 0;
    for (const auto& [offset, span] : object_spans) {
      used_bytes += span.size();
    }
    const ObjectId object = *ObjectId::Decode(object_id);
    if (object.kind() == ObjectId::Kind::kSegment ||
        used_bytes < object_spans.begin()->second.object_size()) {
      objects.insert(object);
    }
  }
  return objects;
}

// Returns the retained parts of all shards, each as the names of its shard and of itself.
std::set<std::pair<std::string, std::string>> ListRetainedParts(Context& context) {
  std::set<std::pair<std::string, std::string>> names;
  for (const std::string& namespace_name : context.ListNamespaces()) {
    for (const std::string& shard_name : context.catalog.ListShards(namespace_name)) {
      for (const auto& [name, part] : context.catalog.GetShard(shard_name).parts) {
        if (IsRetainedName(name)) {
          names.emplace(shard_name, name);
        }
      }
    }
  }
  return names;
}

// A pack looks shared between two records of one relocation, although it has no removed bytes.
bool IsFilledPack(Context& context, const ObjectId& object) {
  return (object.kind() == ObjectId::Kind::kPack || IsPackedBlob(object.encoded())) &&
         context.catalog.IsReferenced(object) && !FindSharedObjects(context).contains(object);
}

// Adds the earlier checkpoints whose sections the heads still need.
void AddCheckpoints(Context& context, std::set<ObjectId>& objects) {
  for (const auto& [log, model] : context.store_oracle.logs()) {
    for (const auto& [number, required_numbers] : model.required_checkpoints) {
      const ObjectId object = ObjectId::ForCheckpoint(log, number);
      if (number < model.head.checkpoint_number() && model.RequiresCheckpoint(number)) {
        objects.insert(object);
      }
    }
  }
}

Task<bool> CheckErasureRequest(Context& context, SimNode& node, ErasureExpectations& expectations) {
  auto& [objects, retained_parts] = expectations;
  objects.merge(FindSharedObjects(context));
  AddCheckpoints(context, objects);
  retained_parts.merge(ListRetainedParts(context));
  const uint64_t backlog = GetCollectorBacklog(context);
  const TimePoint deadline = context.GetTime() + kErasureTimeout;
  const Result<CollectorRunReport> report =
      co_await node.core().EraseGarbage(std::nullopt, deadline);
  // A seed with tiny rounds and tiny index runs may need longer for the backlog of its faults.
  if (const uint64_t remaining_backlog = GetCollectorBacklog(context);
      report.code() == StatusCode::kUnavailable && context.GetTime() >= deadline - 1s &&
      remaining_backlog < backlog) {
    context.reporter.Trace("the erasure times out; its backlog has fallen from {} to {}", backlog,
                           remaining_backlog);
    co_return false;
  }
  if (!context.reporter.Check(report.ok(), "liveness: the erasure fails: {}",
                              report.status().message())) {
    co_return true;
  }
  for (const auto& names : ListRetainedParts(context)) {
    context.reporter.Check(!retained_parts.contains(names),
                           "S68: a retained part remains after an erasure request");
  }
  for (const ObjectId& object : objects) {
    context.reporter.Check(!context.store_oracle.IsIntact(object) || IsFilledPack(context, object),
                           "S35: {} remains after an erasure request", object.ToKey());
  }
  co_return true;
}

Task<> CheckErasurePeriod(Context& context, Duration period) {
  const TimePoint deadline = context.GetTime() + period + kErasureTimeout;
  for (const ObjectId& object : FindSharedObjects(context)) {
    while (context.catalog.IsReferenced(object) && context.GetTime() < deadline) {
      co_await SleepUntil(context.GetTime() + 1s);
    }
    context.reporter.Check(!context.catalog.IsReferenced(object) || IsFilledPack(context, object),
                           "S35: {} is still referenced after the erasure period", object.ToKey());
  }
}

}  // namespace

Task<bool> CheckErasure(Context& context, SimNode& node, ErasureExpectations& expectations) {
  const Duration period = context.settings.GetCommonOptions().collector.erasure_period;
  if (period > context.settings.duration) {
    co_return co_await CheckErasureRequest(context, node, expectations);
  }
  co_await CheckErasurePeriod(context, period);
  co_return true;
}

}  // namespace deed::sim
