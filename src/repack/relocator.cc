#include "repack/relocator.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <ranges>
#include <utility>

#include "attempt/store_controller.h"

namespace deed {
namespace {

constexpr Duration kRelocationStepTimeout = 30s;
// A rename or a clone between two records leaves a part for the next pass over the references.
constexpr int kMaxRelocationPassCount = 4;
// While the link has spare bandwidth, this many records overlap. Their distance spreads them over
// the segments, so that none becomes slow for the commits in it.
constexpr size_t kMaxUnprovenRecordCount = 32;
constexpr Duration kRelocationInterval = 2ms;
// Of the manifests whose blocks are read at once. Each part may need a block of its own.
constexpr size_t kMaxReadAheadBytes = size_t{4} << 20;
constexpr size_t kMaxReadAheadPartCount = 512;

}  // namespace

Task<Status> Relocator::MoveObjects(const UsageMap& usages, ReferenceFinder find_references) {
  if (const pb::CollectorState* state = epochs_.polled_state();
      state != nullptr && !PermitsRepacking(*state)) {
    co_return MakeError(StatusCode::kUnavailable, "the collector is paused or stopped");
  }
  DEED_CO_ASSIGN_OR_RETURN(const CopiedSpans copied,
                           co_await copier_.CopySpans(usages, kRelocationStepTimeout));
  runtime_.Count<"repack.objects">(usages.size());
  // The references are found after the copy, so they include renames and clones made during it.
  for (int pass = 0; pass < kMaxRelocationPassCount && !copied.moves.empty(); ++pass) {
    std::vector<PartReference> references = find_references();
    const auto get_key = [](const PartReference& reference) {
      return std::pair(std::string_view(reference.namespace_name), reference.part->name());
    };
    std::ranges::sort(references, {}, get_key);
    references.erase(std::ranges::unique(references, {}, get_key).begin(), references.end());
    DEED_CO_RETURN_IF_ERROR(co_await RelocateParts(references, copied));
  }
  co_return Status();
}

Task<Status> Relocator::RelocateParts(std::span<const PartReference> references,
                                      const CopiedSpans& copied) {
  std::deque<uint64_t> positions;
  while (!references.empty()) {
    Record record;
    for (BlockSet blocks(&reader_.cache());;) {
      DEED_CO_RETURN_IF_ERROR(co_await PrepareAppend(copied));
      std::span<const PartReference> remaining = references;
      record = PlanRelocation(remaining, copied.moves, blocks);
      if (blocks.is_complete()) {
        references = remaining;
        break;
      }
      RequestBlocks(remaining, blocks);
      const Status status = co_await reader_.ReadMissingBlocks(blocks, GetDeadline());
      DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kMissingObject ? Status() : status);
    }
    for (const Change& change : record.changes) {
      runtime_.Count<"repack.relocated_parts">(change.added.size());
    }
    if (!record.changes.empty()) {
      positions.push_back(session_.Append(std::move(record)));
    }
    const bool overlaps =
        !references.empty() && pool_.controller->GetLinkState() == LinkState::kSpare;
    for (; positions.size() >= (overlaps ? kMaxUnprovenRecordCount : 1); positions.pop_front()) {
      DEED_CO_RETURN_IF_ERROR(
          co_await session_.writer().WaitUntilEffective(positions.front(), GetDeadline()));
    }
    if (overlaps) {
      co_await Sleep(runtime_, kRelocationInterval);
    }
  }
  co_return Status();
}

// Adds the blocks with the next stored parts to a read, so that their records find them cached.
void Relocator::RequestBlocks(std::span<const PartReference> references, BlockSet& blocks) const {
  const size_t max_bytes = std::min(kMaxReadAheadBytes, reader_.cache().limit_bytes() / 8);
  size_t size_bytes = 0;
  for (const PartReference& reference : references | std::views::take(kMaxReadAheadPartCount)) {
    size_bytes += reference.part->bytes().size();
    if (size_bytes > max_bytes) {
      return;
    }
    if (const ShardLeaderPointer shard = session_.Find(ShardId(reference.namespace_name))) {
      shard->state().FindPart(reference.part->name(), blocks);
    }
  }
}

TimePoint Relocator::GetDeadline() const { return runtime_.GetTime() + kRelocationStepTimeout; }

// After it succeeds, a record may reference the packs until the caller suspends (S16).
Task<Status> Relocator::PrepareAppend(const CopiedSpans& copied) {
  std::vector<Hold*> holds;
  for (const std::unique_ptr<Hold>& hold : copied.holds) {
    holds.push_back(hold.get());
  }
  while (session_.IsServing()) {
    const Epoch pin = epochs_.epoch();
    DEED_CO_RETURN_IF_ERROR(co_await holds_.Renew(holds, pin, GetDeadline()));
    DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(GetDeadline()));
    if (session_.IsServing() && pin >= session_.min_epoch()) {
      co_return Status();
    }
    runtime_.Count<"repack.stale_pins">();
  }
  co_return MakeError(StatusCode::kUnavailable, "log {} has ended", session_.log().ToString());
}

// Returns one record for a prefix of `references`, and removes that prefix.
Record Relocator::PlanRelocation(std::span<const PartReference>& references, const MoveMap& moves,
                                 BlockSet& blocks) {
  Record record;
  size_t manifest_bytes = 0;
  for (; !references.empty() && manifest_bytes < tuning_.record_manifest_bytes;
       references = references.subspan(1)) {
    const std::string& namespace_name = references.front().namespace_name;
    manifest_bytes += references.front().part->GetFields().content.files.size();
    const ShardLeaderPointer shard = session_.Find(ShardId(namespace_name));
    // S115: a split, a join or a transfer has read the runs, and passes them on as they are.
    if (shard == nullptr ||
        (!shard->state().part_table().runs().empty() && shard->control().AreRunsLocked())) {
      continue;
    }
    // S23: the record replaces the locations that the name has now.
    const PartPointer part = shard->state().FindPart(references.front().part->name(), blocks);
    if (part == nullptr) {
      continue;
    }
    pb::Part added = part->Decode();
    std::optional<pb::Content> content = RelocateContent(added.content(), moves);
    if (!content) {
      continue;
    }
    if (record.changes.empty() || record.changes.back().header.namespace_name() != namespace_name) {
      pb::Change& change = record.changes.emplace_back(shard->CreateChange()).header;
      change.set_time_ms(session_.retention().CreateTimestampMs());
      change.set_is_relocation(true);
    }
    *added.mutable_content() = *std::move(content);
    record.changes.back().removed.push_back(part);
    record.changes.back().added.push_back(SerializePart(added));
  }
  return record;
}

}  // namespace deed
