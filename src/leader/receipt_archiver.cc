#include "leader/receipt_archiver.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The ids of synchronized clocks are within this time of each other.
constexpr uint64_t kClockToleranceMs = 60'000;
constexpr size_t kPackBytes = size_t{16} << 20;
constexpr size_t kConcurrentReadCount = 8;
constexpr Duration kReadTimeout = 10s;

// Until the caller suspends, it can append, and every receipt has the attempt id of its segment.
Task<Status> CloseBatchWhenIdle(LogSession& session) {
  DEED_CO_RETURN_IF_ERROR(co_await session.WaitUntilIdle(kNoDeadline));
  if (!session.IsServing()) {
    co_return MakeError(StatusCode::kUnavailable, "log {} has ended", session.log().ToString());
  }
  session.writer().CloseOpenBatch();
  co_return Status();
}

}  // namespace

ReceiptArchiver::ReceiptArchiver(PoolAccess& pool, const pb::Pool& settings,
                                 ReferenceSource& references, ReceiptReader& reader)
    : pool_(pool), settings_(settings), reader_(reader), uploader_(pool, references) {}

Task<Status> ReceiptArchiver::ArchiveReceipts(LogSession& session,
                                              std::vector<ShardLeaderPointer> shards) {
  const ReceiptRunOptions options = session.tuning().receipts.runs;
  const auto is_led = [&](size_t index) {
    return session.Find(shards[index]->id()) == shards[index];
  };
  const auto jobs = std::make_shared<std::vector<Job>>();
  DEED_CO_RETURN_IF_ERROR(co_await CloseBatchWhenIdle(session));
  for (size_t index = 0; index < shards.size(); ++index) {
    if (is_led(index)) {
      jobs->push_back(CaptureJob(shards[index]->state().receipts(), options));
      jobs->back().shard_index = index;
    }
  }
  const auto read_inputs = [&](size_t index) -> Task<Status> {
    Job& job = (*jobs)[index];
    // An unreadable run must not keep later receipts in memory. Searches and fsck report damage.
    if (!(co_await ReadCompactionInputs(job)).ok()) {
      job.compaction = {};
      job.future_blocks.clear();
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, jobs->size(), kConcurrentReadCount, read_inputs));
  co_await RunOnWorker(runtime_, [jobs, options] {
    for (Job& job : *jobs) {
      job.build_status = BuildJob(job, options);
    }
    return true;
  });
  // S19: this log releases the holds only after it has the records.
  std::vector<HeldObject> packs;
  DEED_CO_RETURN_IF_ERROR(co_await StoreRuns(*jobs, packs));
  DEED_CO_RETURN_IF_ERROR(co_await CloseBatchWhenIdle(session));
  for (const Job& job : *jobs) {
    if (is_led(job.shard_index)) {
      AppendRecord(session, *shards[job.shard_index], job);
    }
  }
  co_return Status();
}

ReceiptArchiver::Job ReceiptArchiver::CaptureJob(const ReceiptTable& receipts,
                                                 const ReceiptRunOptions& options) const {
  RunBoundaries boundaries{.future_time_ms = pool_.clocks.GetMinTimeMs() + kClockToleranceMs};
  // The ids of one clock have no larger gap than the time since the previous run.
  if (const auto past_runs = receipts.runs().FindBefore(boundaries.future_time_ms);
      !past_runs.empty()) {
    boundaries.min_gap_ms =
        std::max(kClockToleranceMs, boundaries.future_time_ms - past_runs.back()->max_time_ms());
  }
  return {.receipts = receipts.TakeSnapshot(),
          .boundaries = boundaries,
          .compaction = PlanRunCompaction(receipts.runs(), boundaries.future_time_ms,
                                          settings_.receipt_retention_ms() / 2, options)};
}

Task<Status> ReceiptArchiver::ReadCompactionInputs(Job& job) {
  DEED_CO_ASSIGN_OR_RETURN(job.future_blocks, co_await ReadBlocks(job.compaction.future_runs));
  for (const std::vector<ReceiptRunPointer>& inputs : job.compaction.key_merges) {
    DEED_CO_ASSIGN_OR_RETURN(job.key_blocks.emplace_back(), co_await ReadBlocks(inputs));
  }
  co_return Status();
}

Task<Result<std::vector<ReceiptBlockPointer>>> ReceiptArchiver::ReadBlocks(
    const std::vector<ReceiptRunPointer>& runs) {
  std::vector<ReceiptBlockPointer> blocks;
  const auto read_run = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(
        const std::vector<ReceiptBlockPointer> run_blocks,
        co_await ReadReceiptRun(pool_, *runs[index], runtime_.GetTime() + kReadTimeout));
    blocks.insert(blocks.end(), run_blocks.begin(), run_blocks.end());
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, runs.size(), kConcurrentReadCount, read_run));
  co_return blocks;
}

Status ReceiptArchiver::BuildJob(Job& job, const ReceiptRunOptions& options) {
  DEED_ASSIGN_OR_RETURN(job.runs,
                        BuildReceiptRuns(job.receipts, job.future_blocks, job.boundaries, options));
  for (size_t index = 0; index < job.compaction.key_merges.size(); ++index) {
    const pb::ReceiptRun::KeyRange& range = job.compaction.key_merges[index].front()->keys();
    for (BuiltReceiptRun& merged : MergeKeyRuns(range, job.key_blocks[index], options)) {
      job.runs.push_back(std::move(merged));
    }
  }
  job.key_blocks.clear();
  return {};
}

Task<Status> ReceiptArchiver::StoreRuns(std::vector<Job>& jobs, std::vector<HeldObject>& packs) {
  std::vector<std::vector<BuiltReceiptRun*>> groups;
  // A pack is deleted with its last run, so the runs of a clock that is ahead get their own.
  for (const bool is_future : {false, true}) {
    size_t group_bytes = kPackBytes;
    for (Job& job : jobs) {
      for (BuiltReceiptRun& built : job.runs) {
        if ((built.run.max_time_ms() > job.boundaries.future_time_ms) != is_future) {
          continue;
        }
        if (group_bytes >= kPackBytes) {
          groups.emplace_back();
          group_bytes = 0;
        }
        groups.back().push_back(&built);
        group_bytes += built.bytes.size();
      }
    }
  }
  for (std::vector<BuiltReceiptRun*>& group : groups) {
    DEED_CO_ASSIGN_OR_RETURN(HeldObject pack, co_await StorePack(std::move(group)));
    packs.push_back(std::move(pack));
  }
  co_return Status();
}

// Also completes the spans of `runs`, and frees their bytes.
Task<Result<HeldObject>> ReceiptArchiver::StorePack(std::vector<BuiltReceiptRun*> runs) {
  Cord payload;
  for (BuiltReceiptRun* built : runs) {
    built->run.mutable_span()->set_offset(payload.size());
    payload.Append(std::move(built->bytes));
  }
  DEED_CO_ASSIGN_OR_RETURN(HeldObject pack, co_await uploader_.StoreObject({.payload = payload}));
  for (BuiltReceiptRun* built : runs) {
    built->run.mutable_span()->set_object_id(pack.id.encoded());
    built->run.mutable_span()->set_object_size(payload.size());
    reader_.InsertIndex(built->run, payload);
  }
  co_return pack;
}

void ReceiptArchiver::AppendRecord(LogSession& session, const ShardLeader& shard, const Job& job) {
  if (!job.build_status.ok()) {
    GetLogger().warn("cannot archive the receipts of namespace {}: {}",
                     QuoteText(shard.namespace_name()), job.build_status.message());
    return;
  }
  runtime_.Count<"node.receipt_runs_written">(job.runs.size());
  runtime_.Count<"node.key_run_merges">(job.compaction.key_merges.size());
  runtime_.Count<"node.future_runs_merged">(job.compaction.future_runs.size());
  const ReceiptSnapshot current = shard.state().receipts().TakeSnapshot();
  Record record;
  for (pb::ReceiptEdit& edit : BuildArchiveEdits(job.receipts, current, job.compaction, job.runs)) {
    record.changes.push_back(shard.CreateChange());
    *record.changes.back().header.mutable_receipt_edit() = std::move(edit);
  }
  session.Append(std::move(record));
}

}  // namespace deed
