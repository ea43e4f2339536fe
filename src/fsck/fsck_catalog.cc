#include "fsck/fsck_catalog.h"

#include <algorithm>
#include <set>
#include <utility>

#include "attempt/reader.h"
#include "catalog/internal_parts.h"
#include "catalog/listing.h"
#include "catalog/run_inheritance.h"
#include "format/keys.h"
#include "fsck/traced_transfers.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentCatalogRunCount = 4;

// Returns true if `other`, which began as a copy of `table`, has replaced its runs.
bool HasOtherRuns(const PartTable& table, const PartTable& other) {
  return table.runs().GetRuns() != other.runs().GetRuns();
}

// Visits the unpurged parts of `drop` in `table`.
Task<Status> ScanDrop(FsckContext& context, const PartTable& table, const pb::DropList::Drop& drop,
                      const CatalogReader::BatchVisitor& visit) {
  const auto visit_dropped = [&](std::vector<PartPointer> parts) {
    std::erase_if(parts, [&](const PartPointer& part) {
      return part->name() < drop.next_name() || table.FindDropPosition(*part) != drop.position();
    });
    return visit(std::move(parts));
  };
  co_return co_await context.catalog.ScanParts(
      table, {.prefix = drop.prefix(), .includes_dropped = true}, visit_dropped, kNoDeadline,
      GetPrecedingName(drop.next_name()));
}

// Visits the stored dropped parts of the loaded state that `scanned_table` lacks: those of the
// detached drops, and those of the others if that table is from after a pending move.
Task<Status> ScanDetachedParts(FsckContext& context, ReplicaLoader& loader,
                               const PartTable& scanned_table,
                               const CatalogReader::BatchVisitor& visit) {
  const PartTable table = loader.state().part_table();
  const PartTable departing_table = table.has_drops() && HasOtherRuns(table, scanned_table)
                                        ? LoadRunSet(GetVisibleRuns(table))
                                        : PartTable();
  for (const pb::DropList::Drop& drop : table.drop_list().drops()) {
    const PartTable* source =
        drop.former_position() == 0 ? &departing_table : table.FindFormerTable(drop);
    const Status status =
        source == nullptr ? Status() : co_await ScanDrop(context, *source, drop, visit);
    if (!context.IsDamage(status)) {
      DEED_CO_RETURN_IF_ERROR(status);
      continue;
    }
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
    co_return std::ranges::count(loader.state().part_table().drop_list().drops(), drop.position(),
                                 &pb::DropList::Drop::position) > 0
        ? MakeError(StatusCode::kCorrupt, "a catalog run is lost: {}", status.message())
        : MakeError(StatusCode::kUnavailable, "a purge has ended while its catalog runs were read")
              .WithDetail(DividedTrace{});
  }
  co_return Status();
}

}  // namespace

Task<Status> ScanShardParts(FsckContext& context, ReplicaLoader& loader, bool includes_dropped,
                            CatalogReader::BatchVisitor visit, TableSelector select_table,
                            std::function<void(std::string_view)> on_shadow) {
  std::string last_name;
  const auto visit_batch = [&](std::vector<PartPointer> parts) {
    last_name = parts.back()->name();
    return visit(std::move(parts));
  };
  for (std::set<std::string> failed_keys;;) {
    DEED_CO_ASSIGN_OR_RETURN(PartTable table, select_table
                                                  ? select_table(last_name)
                                                  : Result<PartTable>(loader.state().part_table()));
    const Status status = co_await context.catalog.ScanParts(
        table,
        {.includes_dropped = includes_dropped, .includes_internal = true, .on_shadow = on_shadow},
        visit_batch, kNoDeadline, last_name);
    if (status.ok() && includes_dropped) {
      co_return co_await ScanDetachedParts(context, loader, table, visit);
    }
    if (!context.IsDamage(status)) {
      co_return status;
    }
    if (!failed_keys.emplace(FindObjectKey(status.message())).second) {
      co_return MakeError(StatusCode::kCorrupt, "a catalog run is lost: {}", status.message());
    }
    context.pool.runtime.Count<"fsck.reloaded_namespaces">();
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  }
}

Task<Result<PartPointer>> ReadCurrentPart(FsckContext& context, ReplicaLoader& loader,
                                          std::string name) {
  BlockSet blocks(&context.catalog.cache());
  for (bool needs_refresh = true;;) {
    if (needs_refresh) {
      DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
    }
    if (PartPointer part = loader.state().FindPart(name, blocks); blocks.is_complete()) {
      co_return part;
    }
    const Status status = co_await context.catalog.ReadMissingBlocks(blocks, context.GetDeadline());
    needs_refresh = status.code() == StatusCode::kMissingObject;
    DEED_CO_RETURN_IF_ERROR(needs_refresh ? Status() : status);
  }
}

std::vector<CatalogRunPointer> ListReferencedRuns(const NamespaceState& state) {
  std::vector<CatalogRunPointer> runs = state.part_table().runs().GetRuns();
  const auto add_runs = [&](const pb::RunSet& run_set) {
    for (const pb::CatalogRun& run : run_set.runs()) {
      runs.push_back(std::make_shared<pb::CatalogRun>(run));
    }
  };
  for (auto entry = state.parts().begin();
       entry != state.parts().end() && IsControlName(entry->second->name()); ++entry) {
    const SerializedPart& part = *entry->second;
    if (pb::Intent intent; part.name().starts_with(kIntentPrefix)) {
      ParseControlPart(part, intent);
      add_runs(intent.inherited());
    } else if (pb::FormerRuns former; part.name().starts_with(kFormerRunsPrefix)) {
      ParseControlPart(part, former);
      add_runs(former.run_set());
    }
  }
  return runs;
}

Task<Status> VerifyRunCopy(FsckContext& context, const pb::CatalogRun& run, int copy_index) {
  const auto decode = [&](const GetReply& reply) {
    return DecodeSortedRun(GetIndexRange(run), std::string(reply.body)).status();
  };
  const pb::Span& copy = run.copies(copy_index);
  GetRequest request{.key = GetCopyKey(run, copy_index),
                     .range = ByteRange{copy.offset(), copy.size()},
                     .traffic_class = TrafficClass::kBulk};
  co_return (co_await ReadVerified(context.pool, std::move(request), decode, context.GetDeadline()))
      .status();
}

FsckProblem DescribeDamagedCopy(const std::string& namespace_name, const std::string& object_key,
                                const std::string& cause) {
  return {.kind = FsckProblemKind::kDamagedCopy,
          .message = "one of the two copies of a catalog run is damaged: " + cause,
          .object_key = object_key,
          .namespace_name = namespace_name};
}

Task<Result<std::vector<FsckProblem>>> VerifyCatalogRuns(FsckContext& context,
                                                         std::vector<CatalogRunPointer> runs,
                                                         std::string namespace_name) {
  std::vector<FsckProblem> problems;
  const auto verify_run = [&](size_t index) -> Task<Status> {
    for (int copy_index = 0; copy_index < runs[index]->copies_size(); ++copy_index) {
      const std::string key = GetCopyKey(*runs[index], copy_index);
      if (!context.IsVerified(key)) {
        continue;
      }
      const Status status = co_await VerifyRunCopy(context, *runs[index], copy_index);
      DEED_CO_RETURN_IF_ERROR(context.IsDamage(status) ? Status() : status);
      if (status.code() == StatusCode::kCorrupt) {
        problems.push_back(DescribeDamagedCopy(namespace_name, key, status.message()));
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context.pool.runtime, runs.size(),
                                                 kConcurrentCatalogRunCount, verify_run));
  co_return problems;
}

}  // namespace deed
