#include "fsck/fsck_objects.h"

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "fsck/dropped_parts.h"
#include "fsck/fsck_catalog.h"
#include "fsck/fsck_listing.h"
#include "fsck/fsck_receipts.h"
#include "fsck/traced_transfers.h"
#include "log/log_evidence.h"
#include "log/segment_copy.h"
#include "replica/replica_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentTrailerCount = 64;
// Most may be objects that the collector has deleted since the trace.
constexpr size_t kMaxSuspectCount = size_t{1} << 20;

bool IsDataProblem(FsckProblemKind kind) {
  return kind == FsckProblemKind::kMissingObject || kind == FsckProblemKind::kCorruptData;
}

// For a segment whose slot is empty or sealed: returns the size of a copy that the collector keeps.
// The carriers of a slot below the floor may be deleted at any time (S29).
Task<Result<uint64_t>> ReadCopySize(FsckContext& context, ObjectId segment) {
  DEED_CO_ASSIGN_OR_RETURN(
      const Revision<pb::Head> head,
      co_await FindHead(context.pool, segment.GetLog(), context.GetDeadline()));
  const auto read = segment.GetNumber() >= head.value.floor() ? ReadCopy : ReadStoredCopy;
  DEED_CO_ASSIGN_OR_RETURN(const Cord bytes,
                           co_await read(context.pool, segment, context.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(bytes));
  co_return bytes.size() - trailer.metadata_size - kTrailerBytes;
}

// A try may stage a part whose segment is still in flight, and cannot commit unless that segment
// takes effect. So the missing segment of such a part is no damage before the decision.
Task<Status> RemoveUndecidedSegmentSpans(FsckContext& context, const NamespaceState& state,
                                         std::vector<pb::Part>& parts) {
  const auto is_in_segment = [](const pb::Span& span) {
    const std::optional<ObjectId> id = ObjectId::Decode(span.object_id());
    return id && id->kind() == ObjectId::Kind::kSegment;
  };
  for (auto entry = state.parts().lower_bound(kIntentPrefix);
       entry != state.parts().end() && entry->second->name().starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*entry->second, intent);
    const auto is_staged = [prefix = GetTryPartName(kStagedPrefix, intent.try_id())](
                               const pb::Part& part) { return part.name().starts_with(prefix); };
    if (std::ranges::none_of(parts, is_staged)) {
      continue;
    }
    const Result<bool> is_decided = co_await ReadIsDecided(context, intent);
    DEED_CO_RETURN_IF_ERROR(context.IsDamage(is_decided.status()) ? Status() : is_decided.status());
    for (pb::Part& part : parts) {
      if (is_decided.ok() && !*is_decided && is_staged(part)) {
        auto& spans = *part.mutable_content()->mutable_spans();
        spans.erase(std::remove_if(spans.begin(), spans.end(), is_in_segment), spans.end());
      }
    }
  }
  co_return Status();
}

}  // namespace

std::string GetObjectKey(const std::string& object_id) {
  const std::optional<ObjectId> id = ObjectId::Decode(object_id);
  return id ? id->ToKey() : "invalid-id/" + EncodeHex(object_id);
}

void ObjectProblems::Add(const std::string& object_id, FsckProblemKind kind, std::string message) {
  if (static_cast<size_t>(found_.size()) <
      context_.options.max_listed_problem_count + (IsDataProblem(kind) ? kMaxSuspectCount : 0)) {
    pb::FsckCheckpoint::ObjectProblem& problem = *found_.Add();
    problem.set_object_id(object_id);
    problem.set_kind(std::to_underlying(kind));
    problem.set_message(std::move(message));
  } else {
    ++context_.report.problem_count;
  }
}

Task<Status> ObjectProblems::ReportWithParts(const std::vector<std::string>& namespace_names,
                                             SweepScope scope) {
  if (found_.empty()) {
    co_return Status();
  }
  for (const pb::FsckCheckpoint::ObjectProblem& problem : found_) {
    problems_.emplace(problem.object_id(),
                      Entry{{static_cast<FsckProblemKind>(problem.kind()), problem.message(),
                             GetObjectKey(problem.object_id())}});
  }
  SweepVisitor visitor{.phase = "finding affected parts in namespaces",
                       .visit_shard = std::bind_front(&ObjectProblems::ReportNamespace, this),
                       .check_moved = std::bind_front(&ObjectProblems::CheckMoved, this)};
  DEED_CO_RETURN_IF_ERROR(
      co_await SweepShards(context_, namespace_names, scope, std::move(visitor)));
  for (auto& [object_id, entry] : std::exchange(problems_, {})) {
    if (!entry.has_part && !IsDataProblem(entry.problem.kind)) {
      context_.AddProblem(std::move(entry.problem));
    }
  }
  co_return Status();
}

Task<Status> ObjectProblems::ReportNamespace(ReplicaLoader& loader,
                                             const std::string& namespace_name) {
  std::vector<pb::Part> parts;
  const auto add_parts = [&](std::vector<PartPointer> batch) -> Task<Status> {
    SelectAffectedParts(RetainDroppedParts(loader.state().part_table(), std::move(batch)), parts);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ScanShardParts(context_, loader, /*includes_dropped=*/true, add_parts));
  DEED_CO_RETURN_IF_ERROR(co_await RemoveUndecidedSegmentSpans(context_, loader.state(), parts));
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<FsckProblem> problems,
      co_await FindAffectedSpans(namespace_name, parts, ListReferencedRuns(loader.state()),
                                 loader.state().receipts().runs().entries()));
  for (FsckProblem& problem : problems) {
    context_.AddProblem(std::move(problem));
  }
  co_return Status();
}

Task<Result<std::vector<FsckProblem>>> ObjectProblems::CheckMoved(const MovedBatch& batch) {
  std::vector<pb::Part> parts;
  SelectAffectedParts(batch.parts, parts);
  co_return co_await FindAffectedSpans(batch.shard_name, parts, batch.runs, {});
}

void ObjectProblems::SelectAffectedParts(const std::vector<PartPointer>& parts,
                                         std::vector<pb::Part>& affected_parts) const {
  const auto has_problem = [this](const SpanFields& span) {
    return problems_.contains(std::string(span.object_id));
  };
  for (const PartPointer& part : parts) {
    if (!IsControlName(part->name()) && std::ranges::any_of(part->GetSpans(), has_problem)) {
      affected_parts.push_back(part->Decode());
    }
  }
}

// The objects are read again after the load, because an upload may have restored a blob, and bound
// a part to it, since the problem was found.
Task<Result<std::vector<FsckProblem>>> ObjectProblems::FindAffectedSpans(
    const std::string& namespace_name, const std::vector<pb::Part>& parts,
    std::vector<CatalogRunPointer> catalog_runs, std::vector<ReceiptRunPointer> receipt_runs) {
  StoredSizes sizes;
  const auto add_object = [&](const pb::Span& span) {
    for (auto [entry, end] = problems_.equal_range(span.object_id()); entry != end; ++entry) {
      if (IsDataProblem(entry->second.problem.kind)) {
        sizes.try_emplace(span.object_id());
      }
    }
  };
  for (const pb::Part& part : parts) {
    std::ranges::for_each(part.content().spans(), add_object);
  }
  std::vector<pb::Span> copies;
  for (const CatalogRunPointer& run : catalog_runs) {
    copies.insert(copies.end(), run->copies().begin(), run->copies().end());
  }
  std::ranges::for_each(copies, add_object);
  for (const ReceiptRunPointer& run : receipt_runs) {
    add_object(run->span());
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReadStoredSizes(context_, sizes));
  std::vector<FsckProblem> problems;
  for (const pb::Part& part : parts) {
    for (const pb::Span& span : part.content().spans()) {
      for (FsckProblem& problem : FindProblems(span, sizes)) {
        problem.namespace_name = namespace_name;
        problem.part_name = part.name();
        problem.part_version = FormatVersion(part.version());
        problems.push_back(std::move(problem));
      }
    }
  }
  for (const pb::Span& copy : copies) {
    for (FsckProblem& problem : FindProblems(copy, sizes)) {
      problems.push_back(
          IsDataProblem(problem.kind)
              ? DescribeDamagedCopy(namespace_name, problem.object_key, problem.message)
              : std::move(problem));
    }
  }
  for (const ReceiptRunPointer& run : receipt_runs) {
    for (FsckProblem& problem : FindProblems(run->span(), sizes)) {
      problems.push_back(IsDataProblem(problem.kind)
                             ? DescribeLostReceipts(namespace_name, *run, problem.message)
                             : std::move(problem));
    }
  }
  co_return problems;
}

std::vector<FsckProblem> ObjectProblems::FindProblems(const pb::Span& span,
                                                      const StoredSizes& sizes) {
  std::vector<FsckProblem> problems;
  for (auto [entry, end] = problems_.equal_range(span.object_id()); entry != end; ++entry) {
    entry->second.has_part = true;
    if (!IsDataProblem(entry->second.problem.kind) || !IsSpanStored(span, sizes)) {
      problems.push_back(entry->second.problem);
    }
  }
  return problems;
}

Task<Status> ReadStoredSizes(FsckContext& context, StoredSizes& sizes) {
  auto next_object = sizes.begin();
  const auto read_size = [&](size_t /*index*/) -> Task<Status> {
    auto& [object_id, size] = *next_object++;
    uint64_t object_size = 0;
    const Result<uint64_t> payload_size =
        co_await ReadPayloadSize(context, object_id, &object_size);
    if (payload_size.ok()) {
      size = *payload_size;
    } else if (payload_size.code() == StatusCode::kCorrupt) {
      size = object_size;
    }
    co_return IsDamage(payload_size.code()) ? Status() : payload_size.status();
  };
  co_return co_await RunInParallel(context.pool.runtime, sizes.size(), kConcurrentTrailerCount,
                                   read_size);
}

bool IsSpanStored(const pb::Span& span, const StoredSizes& sizes) {
  const std::optional<uint64_t> size = sizes.at(span.object_id());
  return size && *size >= span.offset() + span.size();
}

Task<Result<uint64_t>> ReadPayloadSize(FsckContext& context, const std::string& object_id,
                                       uint64_t* object_size) {
  uint64_t payload_size = 0;
  const auto decode = [&](const GetReply& reply) -> Status {
    if (object_size != nullptr) {
      *object_size = reply.object_size;
    }
    DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(reply.body));
    if (trailer.kind == ObjectKind::kSeal) {
      return MakeError(StatusCode::kMissingObject, "the slot holds a seal");
    }
    payload_size =
        reply.object_size - std::min(reply.object_size, trailer.metadata_size + kTrailerBytes);
    return {};
  };
  GetRequest request{.key = GetObjectKey(object_id), .range = ByteRange{.length = kTrailerBytes}};
  const Status status =
      (co_await ReadVerified(context.pool, std::move(request), decode, context.GetDeadline()))
          .status();
  const std::optional<ObjectId> id = ObjectId::Decode(object_id);
  if (status.code() == StatusCode::kMissingObject && id && id->kind() == ObjectId::Kind::kSegment) {
    co_return co_await ReadCopySize(context, *id);
  }
  DEED_CO_RETURN_IF_ERROR(status);
  co_return payload_size;
}

Task<Status> ListObjects(FsckContext& context, TracedCounts& counts) {
  pb::FsckCheckpoint& progress = counts.progress();
  if (progress.listings().empty()) {
    for (const char* prefix : {"logs/", "packs/", "blobs/"}) {
      progress.add_listings()->set_prefix(prefix);
    }
  }
  const auto add_page = [&](std::vector<ListedObject> page) {
    return counts.AddListedObjects(std::move(page));
  };
  const auto list = [&](size_t index) {
    return ListInParallel(context, *progress.mutable_listings(static_cast<int>(index)), add_page);
  };
  const size_t count = progress.listings_size();
  co_return co_await RunInParallel(context.pool.runtime, count, count, list);
}

Task<Status> CheckObjectsExist(FsckContext& context, const std::vector<MergedEntry>& entries,
                               ObjectProblems& problems) {
  const auto get_size = [](const MergedEntry& entry, TraceGroup group) {
    return static_cast<uint64_t>(entry.sums.at(group).value_or(IndexValue()).object_size);
  };
  std::vector<const MergedEntry*> unlisted;
  for (const MergedEntry& entry : entries) {
    if (IsReachable(entry) &&
        get_size(entry, kListedGroup) < get_size(entry, kReachableGroup) + kTrailerBytes) {
      unlisted.push_back(&entry);
    }
  }
  const auto check = [&](size_t index) -> Task<Status> {
    const std::string& object_id = unlisted[index]->object_id;
    const uint64_t required_bytes = get_size(*unlisted[index], kReachableGroup);
    uint64_t object_size = 0;
    const Result<uint64_t> size = co_await ReadPayloadSize(context, object_id, &object_size);
    if (size.code() == StatusCode::kMissingObject) {
      problems.Add(object_id, FsckProblemKind::kMissingObject, "the object does not exist");
    } else if (size.code() == StatusCode::kCorrupt && object_size >= required_bytes) {
      context.AddProblem(
          {FsckProblemKind::kDamagedTrailer, size.status().message(), GetObjectKey(object_id)});
    } else if (size.code() == StatusCode::kCorrupt) {
      problems.Add(object_id, FsckProblemKind::kCorruptData, size.status().message());
    } else if (!size.ok()) {
      co_return size.status();
    } else if (*size < required_bytes) {
      problems.Add(
          object_id, FsckProblemKind::kCorruptData,
          fmt::format("the payload has {} bytes, and parts need {}", *size, required_bytes));
    }
    co_return Status();
  };
  co_return co_await RunInParallel(context.pool.runtime, unlisted.size(), kConcurrentTrailerCount,
                                   check);
}

}  // namespace deed
