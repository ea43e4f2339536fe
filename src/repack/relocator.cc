#include "repack/relocator.h"

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <utility>

namespace deed {
namespace {

constexpr Duration kRelocationStepTimeout = 30s;
// A rename or a clone between two records leaves a part for the next pass over the references.
constexpr int kMaxRelocationPassCount = 4;

}  // namespace

Task<Status> Relocator::MoveObjects(const UsageMap& usages, ReferenceFinder find_references) {
  DEED_CO_ASSIGN_OR_RETURN(const CopiedSpans copied,
                           co_await copier_.CopySpans(usages, kRelocationStepTimeout));
  runtime_.Count<"repack.objects">(usages.size());
  // The references are found after the copy, so they include renames and clones made during it.
  for (int pass = 0; pass < kMaxRelocationPassCount && !copied.moves.empty(); ++pass) {
    const std::vector<PartReference> references = find_references();
    for (std::span<const PartReference> remaining = references; !remaining.empty();) {
      DEED_CO_RETURN_IF_ERROR(co_await PrepareAppend(copied));
      if (const std::optional<uint64_t> position = AppendRelocation(remaining, copied.moves)) {
        DEED_CO_RETURN_IF_ERROR(
            co_await session_.writer().WaitUntilEffective(*position, GetDeadline()));
      }
    }
  }
  co_return Status();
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

// Appends one record for a prefix of `references`, and removes that prefix. Returns the record's
// position, or nullopt if none of these parts moves.
std::optional<uint64_t> Relocator::AppendRelocation(std::span<const PartReference>& references,
                                                    const MoveMap& moves) {
  Record record;
  absl::flat_hash_set<const SerializedPart*> visited_parts;
  size_t manifest_bytes = 0;
  for (; !references.empty() && manifest_bytes < tuning_.record_manifest_bytes;
       references = references.subspan(1)) {
    const std::string& namespace_name = references.front().namespace_name;
    const PartPointer& part = references.front().part;
    const ShardLeaderPointer shard = session_.Find(ShardId(namespace_name));
    // S23: the part is still the one whose locations are replaced.
    if (shard == nullptr || shard->state().part_table().FindResident(part->name()) != part ||
        !visited_parts.insert(part.get()).second) {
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
    manifest_bytes += content->files().size();
    *added.mutable_content() = *std::move(content);
    record.changes.back().removed.push_back(part);
    record.changes.back().added.push_back(SerializePart(added));
    runtime_.Count<"repack.relocated_parts">();
  }
  if (record.changes.empty()) {
    return std::nullopt;
  }
  return session_.Append(std::move(record));
}

}  // namespace deed
