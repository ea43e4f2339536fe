// The methods of Generator for the operations that the reference workload does not have.
#include <utility>

#include "bench/generator.h"

namespace deed::bench {
namespace {

using history::MutationType;

constexpr size_t kListLimit = 1000;

}  // namespace

// Leaves `part` as it is afterwards; without a version if it no longer exists.
Task<> Generator::ApplyOptionalOperations(Part& part) {
  if (random_.DrawBool(workload_.overwrite_fraction)) {
    co_await Overwrite(part);
  }
  // A clone is not awaited, so that it races with the removal of its source.
  if (random_.DrawBool(workload_.clone_fraction)) {
    operations_.Spawn(Clone(part, /*is_derived=*/false));
  }
  if (part.spec.file_count >= 2 && random_.DrawBool(workload_.derive_fraction)) {
    operations_.Spawn(Clone(part, /*is_derived=*/true));
  }
  if (random_.DrawBool(workload_.move_fraction)) {
    co_await Move(part);
  }
  if (random_.DrawBool(workload_.republish_fraction)) {
    co_await Republish(part);
  }
}

Task<> Generator::Overwrite(Part& part) {
  Part replacement = part;
  replacement.target.node = topology_.DrawOtherWriter(part.target, random_);
  replacement.spec.seed = data_random_();
  Operation operation = co_await CreatePut(replacement);
  if (random_.DrawBool(0.5)) {
    operation.mutations[0].if_version.reset();
    operation.mutations[0].is_overwrite = true;
  }
  if (co_await Commit(std::move(operation), replacement, Latency::kOtherMutation)) {
    part = std::move(replacement);
    SampleReadBack(part);
  }
}

// A plain clone goes to another table. A derived part stays in its table, replaces the first file
// and drops the last.
Task<> Generator::Clone(Part source, bool is_derived) {
  Part copy{.target = is_derived ? source.target : topology_.DrawPrivateTarget(random_),
            .name = CreateName(is_derived ? "derived" : "clone", source.partition),
            .spec = source.spec};
  Operation operation{.node = copy.target.node,
                      .mutations = {CreateTransfer(MutationType::kClone, source, copy)}};
  if (is_derived) {
    const PartSpec replacement{.seed = data_random_(), .size = workload_.part_median_bytes};
    operation.archives = {CreateArchive(replacement).tar};
    operation.removed_paths = {GetFilePath(source.spec.file_count - 1)};
    operation.mutations[0].is_derived = true;
    operation.mutations[0].content = GetDerivedDigest(source.spec, replacement);
  } else if (random_.DrawBool(0.5)) {
    operation.mutations[0].if_version.reset();
  }
  if (co_await Commit(std::move(operation), copy, Latency::kOtherMutation)) {
    SampleReadBack(copy);
    QueueForExpiry(std::move(copy));
  }
}

Task<> Generator::Move(Part& part) {
  Part moved{.target = topology_.DrawPrivateTarget(random_),
             .name = CreateName("moved", part.partition),
             .spec = part.spec,
             .partition = part.partition};
  if (co_await Commit({.node = part.target.node,
                       .mutations = {CreateTransfer(MutationType::kRename, part, moved)}},
                      moved, Latency::kRename)) {
    SampleReadBack(part);
    part = std::move(moved);
    SampleReadBack(part);
  }
}

// Publishes the same bytes while the collector may be reclaiming them.
Task<> Generator::Republish(Part& part) {
  co_await Remove(part);
  const Duration delay = FromSeconds(workload_.max_republish_delay_s * random_.DrawFraction());
  co_await SleepUntil(std::min(loop_.GetTime() + delay, client_.GetSchedule().load_end));
  part.version.clear();
  part.target.node = topology_.DrawOtherWriter(part.target, random_);
  if (co_await Commit(co_await CreatePut(part), part, Latency::kOtherMutation)) {
    SampleReadBack(part);
  }
}

// Half of the pages start among the merge outputs.
Task<> Generator::ListTable(TimePoint scheduled_start) {
  const Target target = topology_.GetTarget(random_.DrawFraction());
  co_await client_.List(topology_.DrawOtherNode(target.node, random_),
                        topology_.GetNamespace(target.table), random_.DrawBool(0.5) ? "" : "merged",
                        kListLimit, kLoadReadTryCount);
  statistics_.RecordLatency(Latency::kList, scheduled_start);
}

// Lists the copy and reads one of its parts. With a lifetime, drops it afterwards.
Task<> Generator::SnapshotTable(TimePoint scheduled_start) {
  const Target target = topology_.DrawPrivateTarget(random_);
  const std::string source = topology_.GetNamespace(target.table);
  const std::string copy = snapshot_namespaces_.emplace_back(source + "." + CreateName("snapshot"));
  co_await client_.Execute(
      {.node = target.node,
       .mutations = {
           {.type = MutationType::kSnapshot, .namespace_name = source, .to_namespace = copy}}});
  statistics_.RecordLatency(Latency::kOtherMutation, scheduled_start);
  const NodeIndex reader = topology_.DrawOtherNode(target.node, random_);
  const auto listing = co_await client_.List(reader, copy, "", kListLimit, kLoadReadTryCount);
  if (listing && !listing->parts.empty()) {
    const history::ObservedPart& part = listing->parts[random_.DrawBelow(listing->parts.size())];
    co_await client_.Read(reader,
                          {.namespace_name = copy, .name = part.name, .version = part.version},
                          kLoadReadTryCount);
  }
  const TimePoint expiry = loop_.GetTime() + FromSeconds(workload_.lifetime_s);
  if (workload_.lifetime_s > 0 && expiry < client_.GetSchedule().load_end) {
    co_await SleepUntil(expiry);
    co_await Drop(reader, copy);
  }
}

// Queued merges and removals of the table's parts are refused afterwards, which the checker
// verifies.
Task<> Generator::DropTable(TimePoint /*scheduled_start*/) {
  const Target target = topology_.DrawPrivateTarget(random_);
  return Drop(target.node, topology_.GetNamespace(target.table));
}

Task<> Generator::Drop(NodeIndex node, std::string namespace_name) {
  const TimePoint start = loop_.GetTime();
  co_await client_.Execute(
      {.node = node,
       .mutations = {{.type = MutationType::kDrop, .namespace_name = std::move(namespace_name)}}});
  statistics_.RecordLatency(Latency::kOtherMutation, start);
}

}  // namespace deed::bench
