#include "gc/tier_merger.h"

#include <algorithm>
#include <utility>

#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"
#include "sorted/merging_cursor.h"

namespace deed {
namespace {

constexpr size_t kBatchEntryCount = size_t{16} << 10;
constexpr size_t kMaxRunsPerRead = 8;

}  // namespace

// It lacks a block while its `source` has further bytes.
struct TierMerger::Input final : EntryCursor {
  Input(size_t input_group, Source* input_source) : group(input_group), source(input_source) {}

  // The merger seeks only once, and the `lower_bound` of each run has the effect of `key`.
  CursorState Seek(std::string_view /*key*/) override { return Advance(); }

  CursorState Advance() override {
    while (!is_closed && !cursor.Advance()) {
      if (cursor.is_malformed()) {
        return CursorState::kMissingBlock;
      }
      if (pieces.empty()) {
        is_waiting = source != nullptr;
        piece = {};
        return is_waiting ? CursorState::kMissingBlock : CursorState::kAtEnd;
      }
      piece = std::move(pieces.front());
      pieces.pop_front();
      cursor.Continue(*piece.bytes);
      cursor.SkipBelow(piece.run.lower_bound());
    }
    return is_closed ? CursorState::kAtEnd : CursorState::kAtEntry;
  }

  std::string_view GetKey() const override { return cursor.entry().object_id; }
  std::string_view GetValue() const override { return {}; }  // `cursor` has decoded it.

  const size_t group;
  Source* source;  // Null once nothing remains to be read. A worker does not follow it.
  bool is_waiting = source != nullptr;
  bool is_closed = false;
  std::deque<Piece> pieces;
  Piece piece;
  RunCursor cursor;
};

// The part of the merger that a worker thread uses.
struct TierMerger::Batcher {
  // Merges until the batch is full or an input needs more bytes.
  Status Merge() {
    while (batch.size() < kBatchEntryCount) {
      const CursorState state = merged ? merged->Advance() : Start();
      if (state != CursorState::kAtEntry) {
        is_at_end = state == CursorState::kAtEnd;
        break;
      }
      AddEntry(*merged);
    }
    const auto malformed = std::ranges::find_if(
        inputs, [](const Input& input) { return input.cursor.is_malformed(); });
    return malformed == inputs.end() ? Status() : MakeMalformedRunError(malformed->piece.run);
  }

  CursorState Start() {
    std::vector<EntryCursor*> cursors;
    for (Input& input : inputs) {
      cursors.push_back(&input);
    }
    return merged.emplace(std::move(cursors)).Seek("");
  }

  // A closed input still has the entry at which it was.
  void AddEntry(const MergingCursor& cursor) {
    MergedEntry* entry = nullptr;
    for (const size_t index : cursor.input_indexes()) {
      if (const Input& input = inputs[index]; !input.is_closed) {
        entry = entry != nullptr ? entry : &batch.emplace_back(std::string(input.GetKey()));
        Accumulate(input.cursor.entry().value, entry->sums.at(input.group));
      }
    }
  }

  std::deque<Input> inputs;
  std::optional<MergingCursor> merged;
  std::vector<MergedEntry> batch;
  bool is_at_end = false;
};

TierMerger::TierMerger(RunCache& cache, size_t buffer_bytes)
    : cache_(cache),
      buffer_bytes_(buffer_bytes),
      batcher_(std::make_shared<Batcher>()),
      reads_(cache.runtime()) {}

void TierMerger::AddTier(size_t group, pb::Tier tier, bool is_optional) {
  if (!tier.runs().empty()) {
    Source& source = sources_.emplace_back(std::move(tier), is_optional);
    batcher_->inputs.emplace_back(group, &source);
  }
}

void TierMerger::AddChunk(size_t group, Chunk chunk) {
  batcher_->inputs.emplace_back(group, nullptr).pieces.push_back({{}, std::move(chunk)});
}

void TierMerger::SkipBelow(const std::string& key) {
  for (Source& source : sources_) {
    auto& runs = *source.tier.mutable_runs();
    runs.erase(runs.begin(),
               std::partition_point(runs.begin(), runs.end(),
                                    [&](const pb::Run& run) { return run.upper_bound() < key; }));
    if (!runs.empty() && runs[0].lower_bound() < key) {
      runs[0].set_lower_bound(key);
    }
  }
}

void TierMerger::CloseGroup(size_t group) {
  for (Input& input : batcher_->inputs) {
    input.is_closed = input.is_closed || input.group == group;
  }
}

Task<Result<std::vector<MergedEntry>>> TierMerger::ReadBatch(TimePoint deadline) {
  while (batcher_->batch.size() < kBatchEntryCount && !batcher_->is_at_end &&
         !batcher_->inputs.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await Refill(deadline));
    const auto merge = [batcher = batcher_] { return batcher->Merge(); };
    DEED_CO_RETURN_IF_ERROR(co_await RunOnWorker(cache_.runtime(), merge));
  }
  co_return std::exchange(batcher_->batch, {});
}

Task<Status> TierMerger::Refill(TimePoint deadline) {
  std::vector<Input*> waiting_inputs;
  for (Input& input : batcher_->inputs) {
    if (std::exchange(input.is_waiting, false) && !input.is_closed) {
      waiting_inputs.push_back(&input);
      StartRead(*input.source, deadline);
    }
  }
  for (Input* input : waiting_inputs) {
    Source* source = input->source;
    if (!source->next_pieces) {  // SkipBelow has removed all its runs.
      input->source = nullptr;
      continue;
    }
    Pieces pieces = co_await source->next_pieces->Take();
    source->next_pieces.reset();
    if (source->is_optional && pieces.code() == StatusCode::kCorrupt) {
      skipped_error_ = pieces.status();
      pieces = std::vector<Piece>();
      source->block_index = 0;
      ++source->run_index;
    }
    DEED_CO_RETURN_IF_ERROR(pieces.status());
    input->pieces.assign(pieces->begin(), pieces->end());
    StartRead(*source, deadline);
    input->source = source->next_pieces ? source : nullptr;
  }
  co_return Status();
}

void TierMerger::StartRead(Source& source, TimePoint deadline) {
  if (!source.next_pieces && source.run_index < source.tier.runs_size()) {
    const pb::Run& run = source.tier.runs(source.run_index);
    const bool is_whole = run.metadata_size() == 0 || run.payload_size() <= GetReadBytes();
    source.next_pieces =
        SpawnFuture(reads_, is_whole ? ReadRuns(source, deadline) : ReadBlocks(source, deadline));
  }
}

// After an error, `source` is at the first run that was not read.
Task<TierMerger::Pieces> TierMerger::ReadRuns(Source& source, TimePoint deadline) {
  std::vector<Piece> pieces;
  size_t size = 0;
  for (int index = source.run_index; index < source.tier.runs_size(); ++index) {
    size += source.tier.runs(index).payload_size();
    if (!pieces.empty() && (size > GetReadBytes() || pieces.size() == kMaxRunsPerRead)) {
      break;
    }
    pieces.push_back({source.tier.runs(index), nullptr});
  }
  std::vector<Status> errors(pieces.size());
  const auto read = [&](size_t index) -> Task<Status> {
    const Result<Chunk> payload = co_await cache_.ReadPayload(pieces[index].run, deadline);
    pieces[index].bytes = payload.ok() ? *payload : nullptr;
    errors[index] = payload.status();
    co_return Status();
  };
  std::ignore = co_await RunInParallel(cache_.runtime(), pieces.size(), pieces.size(), read);
  DEED_CO_RETURN_IF_ERROR(errors.front());
  pieces.erase(std::ranges::find(pieces, nullptr, &Piece::bytes), pieces.end());
  source.run_index += static_cast<int>(pieces.size());
  co_return pieces;
}

Task<TierMerger::Pieces> TierMerger::ReadBlocks(Source& source, TimePoint deadline) {
  const pb::Run& run = source.tier.runs(source.run_index);
  if (source.block_index == 0) {
    DEED_CO_ASSIGN_OR_RETURN(source.metadata, co_await cache_.ReadBlockIndex(run, deadline));
  }
  std::vector<pb::RunMetadata::Block> blocks;
  for (size_t size = 0; source.block_index < source.metadata->blocks_size() &&
                        (blocks.empty() || size < GetReadBytes());) {
    const pb::RunMetadata::Block& block = source.metadata->blocks(source.block_index++);
    if (!blocks.empty() || ComparePrefixes(block.upper_bound(), run.lower_bound()) >= 0) {
      size += blocks.emplace_back(block).size();
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(std::string bytes, co_await ReadRunBlocks(cache_.pool(), run.object(),
                                                                     std::move(blocks), deadline));
  if (source.block_index == source.metadata->blocks_size()) {
    source.metadata = nullptr;
    source.block_index = 0;
    ++source.run_index;
  }
  co_return std::vector<Piece>{{run, std::make_shared<std::string>(std::move(bytes))}};
}

}  // namespace deed
