#include "repair/catalog_repair.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "base/names.h"
#include "fsck/fsck_catalog.h"

namespace deed {
namespace {

Task<Result<std::optional<int>>> FindIntactCopy(FsckContext& context, const pb::CatalogRun& run) {
  for (int index = 0; index < run.copies_size(); ++index) {
    const Status status = co_await VerifyRunCopy(context, run, index);
    if (!context.IsDamage(status)) {
      DEED_CO_RETURN_IF_ERROR(status);
      co_return std::optional(index);
    }
  }
  co_return std::optional<int>();
}

// Both packs have the same payload. The target keeps its other bytes, since the source may have a
// damaged copy of another run.
Task<Status> CopyRun(RepairContext& context, const pb::CatalogRun& run, int source_index,
                     std::string target_key) {
  const pb::Span& span = run.copies(source_index);
  DEED_CO_ASSIGN_OR_RETURN(
      const GetReply source,
      co_await ReadWholeObject(context.pool, GetCopyKey(run, source_index), context.GetDeadline()));
  const Result<GetReply> target =
      co_await ReadWholeObject(context.pool, target_key, context.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(target.code() == StatusCode::kMissingObject ? Status() : target.status());
  Cord base = target.ok() ? target->body : Cord();
  base.Append(source.body.Subcord(base.size(), span.object_size()));
  const uint64_t end_offset = span.offset() + span.size();
  Cord payload = base.Subcord(0, span.offset());
  payload.Append(source.body.Subcord(span.offset(), span.size()));
  payload.Append(base.Subcord(end_offset, span.object_size() - end_offset));
  co_return co_await ReplaceObject(context.pool, std::move(target_key),
                                   target.ok() ? std::optional(target->token) : std::nullopt,
                                   {.kind = ObjectKind::kPack, .payload = std::move(payload)},
                                   context.GetDeadline());
}

RepairLoss DescribeLostRun(const ShardId& shard, const pb::CatalogRun& run) {
  return {.namespace_name = shard.namespace_name(),
          .object_key = GetCopyKey(run, 0),
          .message = fmt::format("{} parts and {} removals in a catalog run, among {}",
                                 run.part_count(), run.shadow_count(),
                                 HasRetainedNames(run) ? "the versions that views retain"
                                                       : fmt::format("the names from {} to {}",
                                                                     QuoteText(run.first_name()),
                                                                     QuoteText(run.last_name())))};
}

}  // namespace

Task<Result<GetReply>> ReadWholeObject(PoolAccess& pool, std::string key, TimePoint deadline) {
  std::optional<Cord> previous_body;
  const auto verify = [&](const GetReply& reply) {
    return std::exchange(previous_body, reply.body) == reply.body
               ? Status()
               : MakeError(StatusCode::kUnavailable, "no two consecutive replies are equal");
  };
  co_return co_await ReadVerified(
      pool, {.key = std::move(key), .traffic_class = TrafficClass::kBulk}, verify, deadline);
}

Task<Status> RestoreRunCopies(RepairContext& context, const FsckProblem& problem) {
  ReplicaLoader loader(context.pool, context.fsck.tails, ShardId(problem.namespace_name));
  if (const Status status = co_await loader.Refresh(context.GetDeadline()); !status.ok()) {
    co_return context.fsck.IsDamage(status) ? Status() : status;
  }
  for (const CatalogRunPointer& run : ListReferencedRuns(loader.state())) {
    for (int index = 0; index < run->copies_size(); ++index) {
      if (GetCopyKey(*run, index) != problem.object_key ||
          (co_await VerifyRunCopy(context.fsck, *run, index)).ok()) {
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<int> source_index,
                               co_await FindIntactCopy(context.fsck, *run));
      if (!source_index) {
        continue;
      }
      const Status status = co_await context.RunAction(
          problem.object_key, "restore a catalog run from " + GetCopyKey(*run, *source_index),
          CopyRun(context, *run, *source_index, problem.object_key));
      // A compaction may have replaced the run meanwhile.
      DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kMissingObject ? Status() : status);
    }
  }
  co_return Status();
}

Task<Status> SalvageCatalogRuns(FsckContext& context, Salvage& salvage) {
  PartTable table = salvage.replica.state().part_table();
  if (table.runs().empty()) {
    co_return Status();
  }
  pb::CatalogEdit removal;
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::optional<int> index,
                             co_await FindIntactCopy(context, *run));
    if (!index) {
      salvage.losses.push_back(DescribeLostRun(salvage.replica.id(), *run));
      salvage.exact_time_ms = 0;
      salvage.has_incomplete_delta = true;
      *removal.add_removed_runs() = *run;
    }
  }
  if (salvage.losses.empty()) {
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(table.ApplyEdit(removal, [](const SerializedPart& /*part*/) {}));
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<PartPointer> parts,
      co_await context.catalog.ReadParts(
          std::move(table), {.includes_dropped = true, .includes_internal = true}, kNoDeadline));
  co_return salvage.replica.ReplaceRuns(std::move(parts));
}

}  // namespace deed
