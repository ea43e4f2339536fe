#include "gc/tier_merger.h"

#include <algorithm>
#include <utility>

#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kBatchEntryCount = size_t{16} << 10;
constexpr size_t kMaxRunsPerRead = 8;

}  // namespace

struct TierMerger::Input {
  const std::string& key() const { return cursor.entry().object_id; }

  // Moves to the next entry that its run's `lower_bound` includes. Returns false if there is none
  // in memory.
  Result<bool> Advance() {
    while (!cursor.Advance()) {
      if (cursor.is_malformed()) {
        return MakeMalformedRunError(piece.run);
      }
      if (pieces.empty()) {
        return false;
      }
      piece = std::move(pieces.front());
      pieces.pop_front();
      cursor.Continue(*piece.bytes);
      cursor.SkipBelow(piece.run.lower_bound());
    }
    return true;
  }

  size_t group = 0;
  Source* source = nullptr;  // Null once nothing remains to be read. A worker does not follow it.
  std::deque<Piece> pieces = {};
  Piece piece = {};
  RunCursor cursor{};
};

// The part of the merger that a worker thread uses.
struct TierMerger::Heap {
  static bool IsAfter(const Input* a, const Input* b) { return a->key() > b->key(); }

  Status Push(Input* input) {
    DEED_ASSIGN_OR_RETURN(const bool has_entry, input->Advance());
    if (has_entry) {
      ready.push_back(input);
      std::ranges::push_heap(ready, IsAfter);
    } else if (input->source != nullptr) {
      waiting.push_back(input);
    } else {
      input->piece = {};
    }
    return {};
  }

  // Merges until the batch is full or an input needs more bytes.
  Status Merge() {
    for (Input* input : std::exchange(waiting, {})) {
      DEED_RETURN_IF_ERROR(Push(input));
    }
    while (waiting.empty() && !ready.empty() && batch.size() < kBatchEntryCount) {
      MergedEntry& entry = batch.emplace_back(ready.front()->key());
      while (!ready.empty() && ready.front()->key() == entry.object_id) {
        std::ranges::pop_heap(ready, IsAfter);
        Input* input = ready.back();
        ready.pop_back();
        Accumulate(input->cursor.entry().value, entry.sums.at(input->group));
        DEED_RETURN_IF_ERROR(Push(input));
      }
    }
    return {};
  }

  std::deque<Input> inputs;
  std::vector<Input*> ready;
  std::vector<Input*> waiting;
  std::vector<MergedEntry> batch;
};

TierMerger::TierMerger(RunCache& cache, size_t buffer_bytes)
    : cache_(cache),
      buffer_bytes_(buffer_bytes),
      heap_(std::make_shared<Heap>()),
      reads_(cache.runtime()) {}

void TierMerger::AddTier(size_t group, pb::Tier tier, bool is_optional) {
  if (!tier.runs().empty()) {
    Source& source = sources_.emplace_back(std::move(tier), is_optional);
    heap_->waiting.push_back(&heap_->inputs.emplace_back(group, &source));
  }
}

void TierMerger::AddChunk(size_t group, Chunk chunk) {
  Input& input = heap_->inputs.emplace_back(group);
  input.pieces.push_back({{}, std::move(chunk)});
  heap_->waiting.push_back(&input);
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
  std::erase_if(heap_->waiting, [](const Input* input) {
    return input->source != nullptr && input->source->tier.runs().empty();
  });
}

void TierMerger::CloseGroup(size_t group) {
  const auto is_closed = [group](const Input* input) { return input->group == group; };
  std::erase_if(heap_->waiting, is_closed);
  std::erase_if(heap_->ready, is_closed);
  std::ranges::make_heap(heap_->ready, Heap::IsAfter);
}

Task<Result<std::vector<MergedEntry>>> TierMerger::ReadBatch(TimePoint deadline) {
  while (heap_->batch.size() < kBatchEntryCount &&
         !(heap_->ready.empty() && heap_->waiting.empty())) {
    DEED_CO_RETURN_IF_ERROR(co_await Refill(deadline));
    const auto merge = [heap = heap_] { return heap->Merge(); };
    DEED_CO_RETURN_IF_ERROR(co_await RunOnWorker(cache_.runtime(), merge));
  }
  co_return std::exchange(heap_->batch, {});
}

Task<Status> TierMerger::Refill(TimePoint deadline) {
  for (const Input* input : heap_->waiting) {
    if (input->source != nullptr) {
      StartRead(*input->source, deadline);
    }
  }
  for (Input* input : heap_->waiting) {
    Source* source = input->source;
    if (source == nullptr || !source->next_pieces) {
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
