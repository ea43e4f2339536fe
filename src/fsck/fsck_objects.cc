#include "fsck/fsck_objects.h"

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "catalog/version.h"
#include "fsck/fsck_listing.h"
#include "fsck/fsck_receipts.h"
#include "log/log_evidence.h"
#include "log/segment_copy.h"
#include "replica/replica_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentNamespaceCount = 8;
constexpr size_t kConcurrentTrailerCount = 64;
// Most may be objects that the collector has deleted since the trace.
constexpr size_t kMaxSuspectCount = size_t{1} << 20;

bool IsDataProblem(FsckProblemKind kind) {
  return kind == FsckProblemKind::kMissingObject || kind == FsckProblemKind::kCorruptData;
}

bool IsNewerUpload(const ObjectId& object, Epoch max_generation) {
  return (object.kind() == ObjectId::Kind::kBlob || object.kind() == ObjectId::Kind::kPack) &&
         object.GetGeneration() > max_generation;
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

Task<Status> ObjectProblems::ReportWithParts(const std::vector<std::string>& namespace_names) {
  for (const pb::FsckCheckpoint::ObjectProblem& problem : found_) {
    problems_.emplace(problem.object_id(),
                      Entry{{static_cast<FsckProblemKind>(problem.kind()), problem.message(),
                             GetObjectKey(problem.object_id())}});
  }
  const auto search = [&](size_t index) -> Task<Status> {
    ReplicaLoader loader(context_.pool, context_.tails, ShardId(namespace_names[index]));
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context_.GetDeadline()));
    for (const auto& [name, part] : loader.state().parts()) {
      ReportPart(namespace_names[index], part->Decode());
    }
    for (const ReceiptRunPointer& run : loader.state().receipts().runs().entries()) {
      ReportReceiptRun(namespace_names[index], *run);
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await context_.RunPhase("finding affected parts in namespaces",
                                                     found_.empty() ? 0 : namespace_names.size(),
                                                     kConcurrentNamespaceCount, search));
  for (auto& [object_id, entry] : std::exchange(problems_, {})) {
    if (!entry.has_part && !IsDataProblem(entry.problem.kind)) {
      context_.AddProblem(std::move(entry.problem));
    }
  }
  co_return Status();
}

void ObjectProblems::ReportPart(const std::string& namespace_name, const pb::Part& part) {
  for (const pb::Span& span : part.content().spans()) {
    for (auto [entry, end] = problems_.equal_range(span.object_id()); entry != end; ++entry) {
      entry->second.has_part = true;
      FsckProblem problem = entry->second.problem;
      problem.namespace_name = namespace_name;
      problem.part_name = part.name();
      problem.part_version = FormatVersion(part.version());
      context_.AddProblem(std::move(problem));
    }
  }
}

void ObjectProblems::ReportReceiptRun(const std::string& namespace_name,
                                      const pb::ReceiptRun& run) {
  for (auto [entry, end] = problems_.equal_range(run.span().object_id()); entry != end; ++entry) {
    entry->second.has_part = true;
    FsckProblem problem = entry->second.problem;
    if (IsDataProblem(problem.kind)) {
      problem = DescribeLostReceipts(namespace_name, run, problem.message);
    }
    context_.AddProblem(std::move(problem));
  }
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
                               Epoch max_generation, ObjectProblems& problems) {
  const auto get_size = [](const MergedEntry& entry, TraceGroup group) {
    return static_cast<uint64_t>(entry.sums.at(group).value_or(IndexValue()).object_size);
  };
  std::vector<const MergedEntry*> unlisted;
  for (const MergedEntry& entry : entries) {
    if (IsReachable(entry) &&
        get_size(entry, kListedGroup) < get_size(entry, kReachableGroup) + kTrailerBytes &&
        !IsNewerUpload(DecodeValidId(entry.object_id), max_generation)) {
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
