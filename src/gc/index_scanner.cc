#include "gc/index_scanner.h"

#include <deque>
#include <utility>

#include "base/errors.h"
#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kBatchEntryCount = size_t{16} << 10;

Task<Result<std::string>> ReadPayload(PoolAccess& pool, RunCache* cache, pb::Run run,
                                      TimePoint deadline) {
  if (std::optional<std::string> payload =
          cache != nullptr ? cache->FindPayload(run) : std::nullopt) {
    pool.runtime.Count<"gc.cached_runs_read">();
    co_return *std::move(payload);
  }
  co_return co_await ReadRunBlock(pool, run.object(), GetWholeBlock(run), deadline);
}

}  // namespace

Task<Result<std::vector<IndexEntry>>> ReadRunEntries(PoolAccess& pool, pb::Run run,
                                                     TimePoint deadline, RunCache* cache) {
  DEED_CO_ASSIGN_OR_RETURN(std::string payload, co_await ReadPayload(pool, cache, run, deadline));
  auto decode = [run, payload = std::move(payload)]() -> Result<std::vector<IndexEntry>> {
    std::vector<IndexEntry> entries;
    RunCursor cursor(payload);
    while (cursor.Advance()) {
      entries.push_back(cursor.entry());
    }
    if (cursor.is_malformed() || entries.size() != run.entry_count()) {
      return MakeMalformedRunError(run);
    }
    return entries;
  };
  co_return co_await RunOnWorker(pool.runtime, std::move(decode));
}

// The part of the scanner that a worker thread uses.
struct IndexScanner::Merger {
  struct Input {
    pb::Run run;
    std::string payload;
    RunCursor cursor;
    bool has_entry = false;
  };

  // Merges until the batch is full or an input needs its next run.
  std::vector<IndexEntry> MergeBatch() {
    std::vector<IndexEntry> batch;
    bool is_run_ended = false;
    while (!is_run_ended && batch.size() < kBatchEntryCount) {
      IndexEntry sum{.object_id = FindLeastInput()->cursor.entry().object_id};
      for (Input& input : inputs) {
        if (input.has_entry && input.cursor.entry().object_id == sum.object_id) {
          sum.value += input.cursor.entry().value;
          input.has_entry = input.cursor.Advance();
          is_run_ended = is_run_ended || !input.has_entry;
        }
      }
      if (sum.value != IndexValue()) {
        batch.push_back(std::move(sum));
      }
    }
    return batch;
  }

  const Input* FindLeastInput() const {
    const Input* least = nullptr;
    for (const Input& input : inputs) {
      if (input.has_entry &&
          (least == nullptr || input.cursor.entry().object_id < least->cursor.entry().object_id)) {
        least = &input;
      }
    }
    return least;
  }

  std::deque<Input> inputs;
};

IndexScanner::IndexScanner(PoolAccess& pool,
                           const google::protobuf::RepeatedPtrField<pb::Tier>& tiers,
                           RunCache* cache)
    : pool_(pool), cache_(cache), merger_(std::make_shared<Merger>()), reads_(pool.runtime) {
  for (const pb::Tier& tier : tiers) {
    sources_.push_back({.tier = tier});
    merger_->inputs.emplace_back();
  }
}

Task<Result<std::vector<IndexEntry>>> IndexScanner::ReadBatch(TimePoint deadline) {
  std::vector<IndexEntry> batch;
  while (batch.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await LoadRuns(deadline));
    if (merger_->FindLeastInput() == nullptr) {
      break;
    }
    const auto merge = [merger = merger_] { return merger->MergeBatch(); };
    batch = co_await RunOnWorker(pool_.runtime, merge);
  }
  co_return batch;
}

void IndexScanner::StartRead(Source& source, TimePoint deadline) {
  if (!source.next_payload && source.next_run_index < source.tier.runs_size()) {
    const pb::Run& run = source.tier.runs(source.next_run_index);
    source.next_payload = SpawnFuture(reads_, ReadPayload(pool_, cache_, run, deadline));
  }
}

// Gives each input whose run has ended the next run of its tier, if there is one.
Task<Status> IndexScanner::LoadRuns(TimePoint deadline) {
  for (Source& source : sources_) {
    StartRead(source, deadline);
  }
  for (size_t index = 0; index < sources_.size(); ++index) {
    Source& source = sources_[index];
    Merger::Input& input = merger_->inputs[index];
    while (!input.has_entry && !input.cursor.is_malformed() && source.next_payload) {
      DEED_CO_ASSIGN_OR_RETURN(input.payload, co_await source.next_payload->Take());
      source.next_payload.reset();
      input.run = source.tier.runs(source.next_run_index++);
      const std::string last_key = input.cursor.entry().object_id;
      input.cursor = RunCursor(input.payload);
      input.has_entry = input.cursor.Advance();
      if (input.cursor.entry().object_id <= last_key) {
        co_return MakeMalformedRunError(input.run);
      }
      StartRead(source, deadline);
    }
    if (input.cursor.is_malformed()) {
      co_return MakeMalformedRunError(input.run);
    }
  }
  co_return Status();
}

}  // namespace deed
