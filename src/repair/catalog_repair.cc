#include "repair/catalog_repair.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <ranges>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"
#include "fsck/fsck_catalog.h"
#include "repair/run_salvage.h"
#include "repair/salvage_edit.h"

namespace deed {
namespace {

// Both packs have the same payload. The target keeps its other bytes, since the other pack may have
// a damaged copy of another run.
Task<Status> WriteRunCopy(RepairContext& context, const pb::CatalogRun& run, int copy_index,
                          std::string bytes) {
  const pb::Span& span = run.copies(copy_index);
  const Result<GetReply> target =
      co_await ReadWholeObject(context.pool, GetCopyKey(run, copy_index), context.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(target.code() == StatusCode::kMissingObject ? Status() : target.status());
  Cord base = target.ok() ? target->body : Cord();
  for (int index = 0; index < run.copies_size() && base.size() < span.object_size(); ++index) {
    if (index != copy_index) {
      DEED_CO_ASSIGN_OR_RETURN(
          const GetReply other,
          co_await ReadWholeObject(context.pool, GetCopyKey(run, index), context.GetDeadline()));
      base.Append(other.body.Subcord(base.size(), span.object_size()));
    }
  }
  base.Append(std::string(span.object_size() - std::min(span.object_size(), base.size()), '\0'));
  const uint64_t end_offset = span.offset() + span.size();
  Cord payload = base.Subcord(0, span.offset());
  payload.Append(std::move(bytes));
  payload.Append(base.Subcord(end_offset, span.object_size() - end_offset));
  co_return co_await ReplaceObject(context.pool, GetCopyKey(run, copy_index),
                                   target.ok() ? std::optional(target->token) : std::nullopt,
                                   {.kind = ObjectKind::kPack, .payload = std::move(payload)},
                                   context.GetDeadline());
}

void AddRunLosses(std::vector<RepairLoss> losses, Salvage& salvage) {
  if (salvage.losses.empty()) {
    salvage.exact_index = salvage.replica.state().last_index();
  }
  for (RepairLoss& loss : losses) {
    loss.namespace_name = salvage.replica.id().namespace_name();
    salvage.losses.push_back(std::move(loss));
  }
}

Task<Result<std::vector<RepairLoss>>> FindRunLosses(FsckContext& context, pb::RunSet runs) {
  std::vector<RepairLoss> losses;
  for (const pb::CatalogRun& run : runs.runs()) {
    DEED_CO_ASSIGN_OR_RETURN(SalvagedRun salvaged, co_await SalvageRun(context, run));
    std::ranges::move(salvaged.losses, std::back_inserter(losses));
  }
  co_return losses;
}

Task<Status> AddLossesOfControlParts(FsckContext& context, Salvage& salvage) {
  for (const PartPointer& part : ListSalvagedParts(salvage, kIntentPrefix)) {
    pb::Intent intent;
    ParseControlPart(*part, intent);
    DEED_CO_ASSIGN_OR_RETURN(std::vector<RepairLoss> losses,
                             co_await FindRunLosses(context, intent.inherited()));
    AddRunLosses(std::move(losses), salvage);
  }
  for (const PartPointer& part : ListSalvagedParts(salvage, kFormerRunsPrefix)) {
    pb::FormerRuns former;
    ParseControlPart(*part, former);
    DEED_CO_ASSIGN_OR_RETURN(std::vector<RepairLoss> losses,
                             co_await FindRunLosses(context, former.run_set()));
    for (RepairLoss& loss : losses) {
      loss.message = "the revisions and the views before a split, a join or a transfer" +
                     (former.run_set().drop_list().drops().empty()
                          ? ""
                          : ", and for the undo of a drop " + loss.message);
    }
    AddRunLosses(std::move(losses), salvage);
  }
  co_return Status();
}

Task<Status> ReplaceRunsAfterLoss(FsckContext& context, Salvage& salvage) {
  const PartTable table = salvage.replica.state().part_table();
  if (table.runs().empty()) {
    co_return Status();
  }
  if (salvage.losses.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_lost_run,
                             co_await HasLostRun(context, table.runs().GetRuns()));
    if (!has_lost_run) {
      co_return Status();
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(SalvagedTable salvaged, co_await SalvageStoredParts(context, table));
  if (!salvaged.losses.empty()) {
    salvage.exact_time_ms = 0;
    salvage.has_incomplete_delta = true;
    AddRunLosses(std::move(salvaged.losses), salvage);
  }
  // A removal after a lost flush has left no shadow.
  std::erase_if(salvaged.stored_parts,
                [&](const PartPointer& part) { return salvage.replica.HasRemoved(*part); });
  co_return salvage.losses.empty() ? Status()
                                   : salvage.replica.ReplaceRuns(std::move(salvaged.stored_parts));
}

// Ends the former runs that have a loss, and with them the earlier revisions (S117). It retains the
// dropped parts that no purge will reach: those of such runs, and those that a detached purge has
// passed, since a lost record may have had their retained copies.
Task<Status> SalvageFormerRuns(FsckContext& context, Salvage& salvage) {
  for (const PartPointer& control_part : ListSalvagedParts(salvage, kFormerRunsPrefix)) {
    pb::FormerRuns former;
    ParseControlPart(*control_part, former);
    const PartTable former_table = LoadRunSet(former.run_set());
    DEED_CO_ASSIGN_OR_RETURN(const bool is_lost,
                             co_await HasLostRun(context, former_table.runs().GetRuns()));
    if (former_table.has_drops()) {
      DEED_CO_ASSIGN_OR_RETURN(SalvagedTable salvaged,
                               co_await SalvageStoredParts(context, former_table));
      const PartTable& table = salvage.replica.state().part_table();
      std::erase_if(salvaged.stored_parts, [&](const PartPointer& part) {
        const pb::DropList::Drop* drop = table.FindDrop(*part);
        return drop == nullptr || drop->position() != former_table.FindDropPosition(*part) ||
               (!is_lost && drop->former_position() != 0 && part->name() >= drop->next_name());
      });
      DEED_CO_RETURN_IF_ERROR(AddRetainedCopies(salvage, std::move(salvaged.stored_parts)));
    }
    if (is_lost) {
      std::vector<PartPointer> views;  // They would list only their other parts.
      VisitViews(salvage.replica.state().part_table(),
                 [&](const PartPointer& part, const pb::View& view) {
                   if (!view.has_drop() && !view.has_inheritance() &&
                       view.position().index() < former.position()) {
                     views.push_back(part);
                   }
                 });
      DEED_CO_RETURN_IF_ERROR(
          EditSalvage(salvage, views, {CreateControlPart(control_part->name(), pb::FormerRuns())}));
    }
  }
  co_return Status();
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

Task<Result<bool>> RestoreRunCopies(RepairContext& context, const FsckProblem& problem) {
  ReplicaLoader loader(context.pool, context.fsck.tails, ShardId(problem.namespace_name));
  if (const Status status = co_await loader.Refresh(context.GetDeadline()); !status.ok()) {
    DEED_CO_RETURN_IF_ERROR(context.fsck.IsDamage(status) ? Status() : status);
    co_return true;  // Its salvage reads the runs.
  }
  bool is_restored = true;
  for (const CatalogRunPointer& run : ListReferencedRuns(loader.state())) {
    for (int index = 0; index < run->copies_size(); ++index) {
      if (GetCopyKey(*run, index) != problem.object_key ||
          (co_await VerifyRunCopy(context.fsck, *run, index)).ok()) {
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(SalvagedRun salvaged, co_await SalvageRun(context.fsck, *run));
      if (!salvaged.bytes) {
        is_restored = false;
        continue;
      }
      const Status status = co_await context.RunAction(
          problem.object_key, "restore a catalog run from the intact blocks of its copies",
          WriteRunCopy(context, *run, index, *std::move(salvaged.bytes)));
      // A compaction may have replaced the run meanwhile.
      DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kMissingObject ? Status() : status);
    }
  }
  co_return is_restored;
}

Task<Result<bool>> HasLostRun(FsckContext& context, std::vector<CatalogRunPointer> runs) {
  for (const CatalogRunPointer& run : runs) {
    DEED_CO_ASSIGN_OR_RETURN(const SalvagedRun salvaged, co_await SalvageRun(context, *run));
    if (!salvaged.bytes) {
      co_return true;
    }
  }
  co_return false;
}

Task<Status> SalvageCatalogRuns(FsckContext& context, Salvage& salvage) {
  DEED_CO_RETURN_IF_ERROR(salvage.replica.RestoreEndedDrops());
  DEED_CO_RETURN_IF_ERROR(co_await AddLossesOfControlParts(context, salvage));
  DEED_CO_RETURN_IF_ERROR(co_await ReplaceRunsAfterLoss(context, salvage));
  co_return salvage.losses.empty() ? Status() : co_await SalvageFormerRuns(context, salvage);
}

}  // namespace deed
