#include "repair/lost_data.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/purge_plan.h"
#include "catalog/receipt_run.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"
#include "format/shard_name.h"
#include "fsck/fsck_data.h"
#include "fsck/fsck_receipts.h"
#include "node/node_components.h"
#include "node/node_core.h"
#include "repair/loss_lists.h"
#include "repair/part_ledger.h"
#include "replica/receipt_reader.h"

namespace deed {
namespace {

constexpr size_t kRemovalsPerRecord = 256;
constexpr Duration kPollInterval = 250ms;

// The problems of one part version.
using PartProblems = std::vector<FsckProblem>;

class ShardDiscarder {
 public:
  ShardDiscarder(RepairContext& context, NodeCore& node, std::string shard)
      : context_(context.fsck),
        repair_(context),
        node_(node),
        shard_(std::move(shard)),
        discarded_(context.report.losses) {}

  Task<Status> Run() {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<PartProblems> parts, co_await FindLostParts());
    const auto is_bound = [](const PartProblems& part) {
      return !IsInternalName(part[0].part_name);
    };
    if (std::ranges::any_of(parts, is_bound)) {
      std::erase_if(parts, std::not_fn(is_bound));
      DEED_CO_RETURN_IF_ERROR(co_await RemoveBoundParts(std::move(parts)));
      // A view retains the parts that were just removed (S65).
      DEED_CO_ASSIGN_OR_RETURN(parts, co_await FindLostParts());
      std::erase_if(parts, is_bound);
    }
    DEED_CO_RETURN_IF_ERROR(co_await AnnounceParts(parts));
    for (const PartProblems& part : parts) {
      DEED_CO_RETURN_IF_ERROR(co_await RemoveInternalPart(part));
    }
    DEED_CO_RETURN_IF_ERROR(co_await RemoveLostRuns());
    co_return session_ == nullptr
        ? Status()
        : co_await session_->writer().WaitUntilEffective(position_, context_.GetDeadline());
  }

 private:
  Task<Result<std::vector<PartProblems>>> FindLostParts() {
    context_.report = {};
    DEED_CO_RETURN_IF_ERROR(
        co_await VerifyData(context_, {shard_.namespace_name()}, SweepScope::kNamedShards));
    std::map<std::pair<std::string, std::string>, PartProblems> versions;
    for (FsckProblem& problem : context_.report.problems) {
      if (IsLostPart(problem)) {
        PartProblems& part = versions[{problem.part_name, problem.part_version}];
        part.push_back(std::move(problem));
      }
    }
    const auto parts = std::views::values(versions);
    co_return std::vector(parts.begin(), parts.end());
  }

  Task<Status> AnnounceParts(const std::vector<PartProblems>& parts) {
    std::vector<RepairLoss> losses;
    for (const FsckProblem& problem : parts | std::views::join) {
      if (!problem.part_name.starts_with(kStagedPrefix)) {  // It is discarded once it is bound.
        losses.push_back(DescribeLoss(problem));
      }
    }
    return AnnounceDiscards(repair_, std::move(losses));
  }

  void ListDiscarded(const PartProblems& part) {
    for (const FsckProblem& problem : part) {
      discarded_.push_back(DescribeLoss(problem));
    }
  }

  Task<Status> RemoveBoundParts(std::vector<PartProblems> parts) {
    DEED_CO_RETURN_IF_ERROR(co_await AnnounceParts(parts));
    while (!parts.empty()) {
      const auto first = parts.end() - std::ssize(parts | std::views::take(kRemovalsPerRecord));
      Transaction transaction;
      for (const PartProblems& part : std::ranges::subrange(first, parts.end())) {
        transaction.mutations.emplace_back(
            Remove{std::string(GetNamespaceOfShard(shard_.namespace_name())), part[0].part_name,
                   part[0].part_version});
      }
      DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                               co_await node_.Commit(std::move(transaction)));
      if (outcome.kind == OutcomeKind::kCommitted) {
        std::for_each(first, parts.end(),
                      [this](const PartProblems& part) { ListDiscarded(part); });
        parts.erase(first, parts.end());
      } else if (outcome.kind == OutcomeKind::kRefused && outcome.mutation_index) {
        parts.erase(first + static_cast<ptrdiff_t>(*outcome.mutation_index));
      } else {
        co_return MakeError(StatusCode::kUnavailable,
                            "the removal of lost parts is {}: {}; repeat the repair",
                            GetOutcomeName(outcome.kind), outcome.message);
      }
    }
    co_return Status();
  }

  // Returns once this node leads the shard, knows all its parts, and can append.
  Task<Result<ShardLeaderPointer>> AcquireShard() {
    NodeComponents& node = node_.components();
    const TimePoint deadline = context_.GetDeadline();
    while (true) {
      const ShardLeaderPointer leader = node.own_log.Find(shard_);
      if (leader == nullptr) {
        DEED_CO_RETURN_IF_ERROR(co_await node.directory.Establish(
            shard_, LeaderDirectory::Goal::kLocalLeader, deadline));
        continue;
      }
      const SessionPointer session = node.own_log.GetSession();
      if (session_ != nullptr && session_ != session) {
        co_return MakeError(StatusCode::kUnavailable, "log {} was sealed; repeat the repair",
                            session_->log().ToString());
      }
      session_ = session;
      if (!session->CanAppend(shard_)) {
        DEED_CO_RETURN_IF_ERROR(co_await session->WaitUntilIdle(deadline));
      } else {
        co_return leader;
      }
    }
  }

  Task<Status> RemoveInternalPart(const PartProblems& problems) {
    const std::string& name = problems[0].part_name;
    DEED_CO_ASSIGN_OR_RETURN(ShardLeaderPointer leader, co_await AcquireShard());
    if (!IsRetainedName(name)) {
      // The leader resolves the intent of a staged part, which the next check finds by its name.
      const TimePoint deadline = context_.GetDeadline();
      while (session_->Find(shard_) == leader && leader->state().FindPart(name) != nullptr &&
             context_.pool.runtime.GetTime() < deadline) {
        co_await Sleep(context_.pool.runtime, kPollInterval);
      }
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(
        co_await PurgeDroppedPart(RetainedName::Parse(name), problems[0].part_version));
    const auto find_retained = [&](const PartTable& table, BlockSet& blocks) {
      return table.Find(name, blocks);
    };
    DEED_CO_ASSIGN_OR_RETURN(PartPointer part, co_await FindPart(find_retained, leader));
    if (part != nullptr) {  // Once it is removed, no check finds the copies in these runs.
      DEED_CO_RETURN_IF_ERROR(co_await HideInSources(part));
      DEED_CO_ASSIGN_OR_RETURN(part, co_await FindPart(find_retained, leader));
    }
    if (part == nullptr) {
      co_return Status();
    }
    Change change = leader->CreateChange();
    change.header.set_is_relocation(true);
    ReviseViews(leader->state().part_table(), part->GetFields().GetBoundIndex(),
                RetainedName::Parse(name).removal_position, change);
    change.removed.push_back(part);
    position_ = session_->Append({.changes = {std::move(change)}});
    ListDiscarded(problems);
    co_return Status();
  }

  // Returns the result of `find` for the current state of `leader`, which it sets, and which can
  // append.
  Task<Result<PartPointer>> FindPart(std::function<PartPointer(const PartTable&, BlockSet&)> find,
                                     ShardLeaderPointer& leader) {
    for (BlockSet blocks;;) {
      DEED_CO_ASSIGN_OR_RETURN(leader, co_await AcquireShard());
      if (PartPointer part = find(leader->state().part_table(), blocks); blocks.is_complete()) {
        co_return part;
      }
      DEED_CO_RETURN_IF_ERROR(
          co_await session_->ReadMissingBlocks(*leader, blocks, context_.GetDeadline()));
    }
  }

  // Gives a new revision to the views from `min_index` to before `end_index`.
  void ReviseViews(const PartTable& table, uint64_t min_index, uint64_t end_index, Change& change) {
    VisitViews(table, [&](const PartPointer& stored, const pb::View& view) {
      if (!view.has_drop() && view.position().index() >= min_index &&
          view.position().index() < end_index) {
        change.removed.push_back(stored);
        change.added.push_back(ReplaceViewRevision(view, session_->log()));
      }
    });
  }

  // The purge makes the retained part, under whose name the check has reported the dropped one.
  Task<Status> PurgeDroppedPart(RetainedName retained, std::string version) {
    bool is_detached = false;
    const auto find_dropped = [&](const PartTable& table, BlockSet& blocks) {
      PartPointer part = table.FindDetached(retained.name, version, blocks);
      is_detached = part != nullptr;
      return is_detached ? part : table.FindDropped(retained.name, blocks);
    };
    ShardLeaderPointer leader;
    DEED_CO_ASSIGN_OR_RETURN(const PartPointer part, co_await FindPart(find_dropped, leader));
    const PartTable& table = leader->state().part_table();
    if (part == nullptr || table.FindDropPosition(*part) != retained.removal_position) {
      co_return Status();
    }
    const pb::DropList::Drop& drop = *table.FindDrop(*part);
    Record record{.changes = {leader->CreateChange()}};
    MarkAsPurge(drop, record.changes[0].header);
    record.changes[0].header.set_is_former_purge(is_detached);
    record.changes[0].removed.push_back(part);
    if (is_detached) {
      record.changes.push_back(PlanFormerShadow(
          *leader, table.FindResident(GetTryPartName(kFormerRunsPrefix, drop.former_position())),
          *part));
    }
    position_ = session_->Append(std::move(record));
    co_return Status();
  }

  // Returns the change that hides `part` in the former runs of `control_part`.
  static Change PlanFormerShadow(ShardLeader& leader, const PartPointer& control_part,
                                 const SerializedPart& part) {
    pb::FormerRuns former;
    ParseControlPart(*control_part, former);
    *former.mutable_run_set()->add_shadows() = Shadow::Describe(part).Encode(part.name());
    Change change = leader.CreateChange();
    change.header.set_is_relocation(true);
    change.removed.push_back(control_part);
    change.added.push_back(CreateControlPart(control_part->name(), former, former.run_set()));
    return change;
  }

  // S117: the views of the shards from which this one has inherited runs list `lost` from their
  // former runs, which hold no reference to its bytes. So does the undo of its own detached drop.
  Task<Status> HideInSources(PartPointer lost) {
    std::set<std::string> visited_shards;
    std::set<std::string> sources = {shard_.namespace_name()};
    const auto add_sources = [&](const PartTable& heir) {
      VisitViews(heir, [&](const PartPointer& /*part*/, const pb::View& view) {
        sources.insert(view.inheritance().source_shards().begin(),
                       view.inheritance().source_shards().end());
      });
    };
    while (!sources.empty()) {
      const std::string shard = sources.extract(sources.begin()).value();
      if (visited_shards.insert(shard).second) {
        ShardDiscarder source(repair_, node_, shard);
        DEED_CO_ASSIGN_OR_RETURN(const PartTable source_table,
                                 co_await source.HideInFormerRuns(*lost));
        add_sources(source_table);
      }
    }
    co_return Status();
  }

  // `lost` is a retained part. Returns the table of the shard.
  Task<Result<PartTable>> HideInFormerRuns(const SerializedPart& lost) {
    const std::string name(RetainedName::Parse(lost.name()).name);
    PartPointer control_part;
    pb::FormerRuns former;
    const auto find_former = [&](const PartTable& table, BlockSet& blocks) -> PartPointer {
      for (auto entry = table.map().lower_bound(kFormerRunsPrefix);
           entry != table.map().end() && entry->second->name().starts_with(kFormerRunsPrefix);
           ++entry) {
        ParseControlPart(*(control_part = entry->second), former);
        if (PartPointer part = LoadRunSet(former.run_set()).FindBoundOrDropped(name, blocks);
            part != nullptr && GetPartIdentity(*part, name) == GetPartIdentity(lost, name)) {
          return part;
        }
      }
      return nullptr;
    };
    ShardLeaderPointer leader;
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(const PartPointer part, co_await FindPart(find_former, leader));
      if (part == nullptr) {
        break;
      }
      Change change = PlanFormerShadow(*leader, control_part, *part);
      ReviseViews(leader->state().part_table(), part->GetFields().GetBoundIndex(),
                  former.position(), change);
      position_ = session_->Append({.changes = {std::move(change)}});
    }
    const PartTable table = leader->state().part_table();
    DEED_CO_RETURN_IF_ERROR(
        co_await session_->writer().WaitUntilEffective(position_, context_.GetDeadline()));
    co_return table;
  }

  // S14: an operation whose receipt such a run may have held stays unresolved.
  Task<Status> RemoveLostRuns() {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<ReceiptRunPointer> lost_runs,
                             co_await FindLostRuns());
    for (const ReceiptRunPointer& run : lost_runs) {
      const RepairLoss loss = DescribeLoss(
          DescribeLostReceipts(shard_.namespace_name(), *run, "their pack is damaged"));
      DEED_CO_RETURN_IF_ERROR(co_await AnnounceDiscards(repair_, {loss}));
      DEED_CO_ASSIGN_OR_RETURN(const ShardLeaderPointer leader, co_await AcquireShard());
      const auto is_same_run = [&](const ReceiptRunPointer& listed) {
        return listed->span().object_id() == run->span().object_id() &&
               listed->span().offset() == run->span().offset();
      };
      if (std::ranges::none_of(leader->state().receipts().runs().entries(), is_same_run)) {
        continue;  // It has expired.
      }
      Change change = leader->CreateChange();
      *change.header.mutable_receipt_edit()->add_removed_runs() = *run;
      pb::Horizon& horizon = *change.header.mutable_horizon() = leader->state().horizon();
      horizon.set_horizon_ms(std::max(horizon.horizon_ms(), run->max_time_ms() + 1));
      discarded_.push_back(loss);
      position_ = session_->Append({.changes = {std::move(change)}});
    }
    co_return Status();
  }

  Task<Result<std::vector<ReceiptRunPointer>>> FindLostRuns() {
    ReplicaLoader loader(context_.pool, context_.tails, shard_);
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context_.GetDeadline()));
    std::vector<ReceiptRunPointer> lost_runs;
    for (const ReceiptRunPointer& run : loader.state().receipts().runs().entries()) {
      if (!context_.IsVerified(GetRunKey(*run))) {
        continue;
      }
      const Status status =
          (co_await ReadReceiptRun(context_.pool, *run, context_.GetDeadline())).status();
      if (context_.IsDamage(status)) {
        lost_runs.push_back(run);
      } else {
        DEED_CO_RETURN_IF_ERROR(status);
      }
    }
    co_return lost_runs;
  }

  FsckContext& context_;
  RepairContext& repair_;
  NodeCore& node_;
  const ShardId shard_;
  std::vector<RepairLoss>& discarded_;
  SessionPointer session_;  // Null until this node has led the shard.
  uint64_t position_ = 0;   // Of the last record that was appended to it.
};

}  // namespace

bool IsLostPart(const FsckProblem& problem) {
  return problem.kind == FsckProblemKind::kMissingObject ||
         problem.kind == FsckProblemKind::kCorruptData ||
         problem.kind == FsckProblemKind::kCorruptManifest;
}

bool IsLostData(const FsckProblem& problem) {
  return IsLostPart(problem) || problem.kind == FsckProblemKind::kLostReceipts;
}

RepairLoss DescribeLoss(RepairLoss loss) {
  loss.namespace_name.resize(GetNamespaceOfShard(loss.namespace_name).size());
  if (IsRetainedName(loss.part_name)) {
    loss.part_name = std::string(RetainedName::Parse(loss.part_name).name);
    loss.message += "; a view or the undo of a drop retains this version";
  } else if (loss.part_name.starts_with(kStagedPrefix)) {
    loss.part_name.erase(0, GetTryPartName(kStagedPrefix, 0).size());
    loss.message += "; an unresolved transaction has staged this part";
  }
  return loss;
}

RepairLoss DescribeLoss(const FsckProblem& problem) {
  return DescribeLoss(RepairLoss{problem.namespace_name, problem.part_name, problem.part_version,
                                 problem.object_key, problem.message});
}

PartPointer ReplaceViewRevision(pb::View view, LogId log) {
  view.mutable_position()->set_log_id(log.value);
  return CreateViewPart(view);
}

Task<Status> DiscardLostDataOfShard(RepairContext& context, NodeCore& node, std::string shard) {
  ShardDiscarder discarder(context, node, std::move(shard));
  co_return co_await discarder.Run();
}

}  // namespace deed
