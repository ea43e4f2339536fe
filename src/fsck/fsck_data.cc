#include "fsck/fsck_data.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <utility>

#include "attempt/reader.h"
#include "catalog/manifest.h"
#include "data/extent_reader.h"
#include "node/namespace_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentNamespaceCount = 8;
constexpr size_t kConcurrentPartCount = 32;
constexpr size_t kConcurrentSpanCount = 8;
constexpr size_t kConcurrentTrailerCount = 64;
// Bounds the bytes and the requests of data verification.
constexpr uint64_t kReadLimitBytes = uint64_t{128} << 20;
constexpr uint64_t kMinReadCostBytes = uint64_t{512} << 10;
constexpr size_t kMaxRememberedSpanCount = size_t{1} << 20;

std::string GetObjectKey(const std::string& object_id) {
  const std::optional<ObjectId> id = ObjectId::Decode(object_id);
  return id ? id->ToKey() : "invalid-id/" + EncodeHex(object_id);
}

// One request covers 1,000 objects. An object that LIST omits is read instead.
Task<Status> MarkListedObjects(FsckContext& context, TracedCounts& counts) {
  static constexpr std::array kPrefixes = {"logs/", "packs/", "blobs/"};
  uint64_t listed_count = 0;
  const auto list = [&](size_t index) -> Task<Status> {
    ListRequest request{.prefix = kPrefixes.at(index)};
    do {
      DEED_CO_ASSIGN_OR_RETURN(ListReply page,
                               co_await ListPage(context.pool, request, context.GetDeadline()));
      for (const ListedObject& listed : page.objects) {
        const std::optional<ObjectId> id = ObjectId::ParseKey(listed.key);
        if (TracedObject* object = id ? counts.Find(id->encoded()) : nullptr) {
          object->is_listed = listed.size >= object->required_bytes + kTrailerBytes;
        }
      }
      context.ReportProgress("listing objects", listed_count += page.objects.size(), 0);
      request.continuation_token = std::move(page.continuation_token);
    } while (!request.continuation_token.empty());
    co_return Status();
  };
  co_return co_await RunInParallel(context.pool.runtime, kPrefixes.size(), kPrefixes.size(), list);
}

// Returns the files of `content`. Fails with kCorrupt unless they match its id and its size.
Result<pb::FileList> VerifyManifest(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(pb::FileList files, DecodeFiles(content));
  const Result<pb::Content> rebuilt =
      BuildContent(files, {content.spans().begin(), content.spans().end()});
  if (!rebuilt.ok() || rebuilt->manifest_id() != content.manifest_id() ||
      rebuilt->size() != content.size()) {
    return MakeError(StatusCode::kCorrupt, "the files do not match the manifest id {}",
                     EncodeHex(content.manifest_id()));
  }
  return files;
}

// Returns the distinct extents of each span.
Result<std::vector<std::vector<LocatedExtent>>> LocateSpans(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(const pb::FileList files, VerifyManifest(content));
  std::vector<std::vector<LocatedExtent>> spans(content.spans_size());
  absl::btree_set<std::tuple<uint32_t, uint64_t, std::string_view>> located;
  for (const pb::File& file : files.files()) {
    for (const pb::Extent& extent : file.extents()) {
      if (located.emplace(extent.span_index(), extent.offset(), extent.hash()).second) {
        DEED_ASSIGN_OR_RETURN(LocatedExtent location, LocateExtent(extent, content.spans()));
        spans[extent.span_index()].push_back(std::move(location));
      }
    }
  }
  return spans;
}

class DataVerifier {
 public:
  explicit DataVerifier(FsckContext& context) : context_(context), reader_(context.pool) {
    for (const FsckProblem& problem : context.report.problems) {
      if (problem.kind == FsckProblemKind::kMissingObject ||
          problem.kind == FsckProblemKind::kCorruptData) {
        reported_keys_.insert(problem.object_key);
      }
    }
  }

  Task<Status> VerifyNamespace(const std::string& name) {
    NamespaceLoader loader(context_.pool, context_.tails, name);
    Status status = co_await loader.Refresh(context_.GetDeadline());
    if (status.ok()) {
      const auto view = std::views::values(loader.state().parts());
      const std::vector<PartPointer> parts(view.begin(), view.end());
      status = co_await RunInParallel(
          context_.pool.runtime, parts.size(), kConcurrentPartCount,
          [&](size_t index) { return VerifyPart(loader, name, parts[index]); });
    }
    co_return context_.AddDamage(
        status, {.kind = FsckProblemKind::kUnreadableNamespace, .namespace_name = name});
  }

 private:
  // Follows the part's name while its objects are collected.
  Task<Status> VerifyPart(NamespaceLoader& loader, const std::string& namespace_name,
                          PartPointer part) {
    while (part != nullptr) {
      const FsckProblem location{.namespace_name = namespace_name,
                                 .part_name = std::string(part->name())};
      const pb::Content content = part->DecodeContent();
      DEED_CO_ASSIGN_OR_RETURN(const std::set<std::string> missing_ids,
                               co_await VerifyContent(content, location));
      if (missing_ids.empty()) {
        break;
      }
      // A deleted key is never referenced again (S18), so a later reference proves a loss.
      DEED_CO_ASSIGN_OR_RETURN(part, co_await ResolveAgain(loader, location.part_name));
      if (part != nullptr && ReportMissingObjects(part->Decode(), missing_ids, location)) {
        break;
      }
      context_.pool.runtime.Count<"fsck.collected_parts">();
    }
    context_.ReportProgress("verifying parts", ++verified_part_count_, context_.report.part_count);
    co_return Status();
  }

  // A loader's state is valid only while no refresh runs, so refreshes do not overlap.
  Task<Result<PartPointer>> ResolveAgain(NamespaceLoader& loader, std::string name) {
    const auto permit = co_await refresh_lock_.Acquire(1);
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context_.GetDeadline()));
    co_return loader.state().FindPart(name);
  }

  bool ReportMissingObjects(const pb::Part& part, std::set<std::string> missing_ids,
                            FsckProblem problem) {
    problem.kind = FsckProblemKind::kMissingObject;
    problem.message = "the object does not exist";
    for (const pb::Span& span : part.content().spans()) {
      if (missing_ids.erase(span.object_id()) > 0) {
        problem.object_key = GetObjectKey(span.object_id());
        context_.AddProblem(problem);
      }
    }
    return !problem.object_key.empty();
  }

  // Reports corruption, and returns the ids of the objects that do not exist.
  Task<Result<std::set<std::string>>> VerifyContent(const pb::Content& content,
                                                    FsckProblem location) {
    std::set<std::string> missing_ids;
    Result<std::vector<std::vector<LocatedExtent>>> spans = LocateSpans(content);
    if (!spans.ok()) {
      location.kind = FsckProblemKind::kCorruptManifest;
      DEED_CO_RETURN_IF_ERROR(context_.AddDamage(spans.status(), std::move(location)));
      co_return missing_ids;
    }
    const auto verify_span = [&](size_t index) -> Task<Status> {
      const std::string& object_id = content.spans(static_cast<int>(index)).object_id();
      FsckProblem problem = location;
      problem.kind = FsckProblemKind::kCorruptData;
      problem.object_key = GetObjectKey(object_id);
      if (reported_keys_.contains(problem.object_key)) {
        co_return Status();
      }
      const Status status = co_await VerifyExtents(std::move((*spans)[index]));
      if (status.code() == StatusCode::kNotFound) {
        missing_ids.insert(object_id);
        co_return Status();
      }
      co_return context_.AddDamage(status, std::move(problem));
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.pool.runtime, spans->size(),
                                                   kConcurrentSpanCount, verify_span));
    co_return missing_ids;
  }

  Task<Status> VerifyExtents(std::vector<LocatedExtent> extents) {
    std::string description;
    uint64_t size = 0;
    for (const LocatedExtent& extent : extents) {
      description += extent.object.encoded();
      AppendBigEndian(extent.object_offset, sizeof(uint64_t), description);
      AppendBigEndian(extent.size, sizeof(uint64_t), description);
      description += ViewBytes(extent.hash);
      size += extent.size;
    }
    const Sha256Digest digest = ComputeSha256(description);
    co_await read_ended_.WaitUntil([&] { return !pending_spans_.contains(digest); });
    if (verified_spans_.contains(digest)) {
      co_return Status();
    }
    pending_spans_.insert(digest);
    const absl::Cleanup end_read = [&] {
      pending_spans_.erase(digest);
      read_ended_.NotifyAll();
    };
    const auto permit = co_await read_bytes_.Acquire(std::max(size, kMinReadCostBytes));
    DEED_CO_RETURN_IF_ERROR(
        (co_await reader_.ReadExtents(std::move(extents), context_.GetDeadline())).status());
    context_.report.verified_bytes += size;
    if (verified_spans_.size() < kMaxRememberedSpanCount) {
      verified_spans_.insert(digest);
    }
    co_return Status();
  }

  FsckContext& context_;
  ExtentReader reader_;
  Semaphore read_bytes_{kReadLimitBytes};
  Semaphore refresh_lock_{1};
  std::set<std::string> reported_keys_;
  // Saves reading the bytes that parts share again.
  absl::btree_set<Sha256Digest> verified_spans_;
  std::set<Sha256Digest> pending_spans_;
  Condition read_ended_;
  uint64_t verified_part_count_ = 0;
};

}  // namespace

void ObjectProblems::Add(const std::string& object_id, FsckProblemKind kind, std::string message) {
  FsckProblem problem{kind, std::move(message), GetObjectKey(object_id)};
  if (problems_.size() < kMaxListedProblemCount) {
    problems_.emplace(object_id, Entry{std::move(problem)});
  } else {
    ++context_.report.problem_count;
  }
}

Task<Status> ObjectProblems::ReportWithParts(const std::vector<std::string>& namespace_names) {
  const auto search = [&](size_t index) -> Task<Status> {
    NamespaceLoader loader(context_.pool, context_.tails, namespace_names[index]);
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context_.GetDeadline()));
    for (const auto& [name, part] : loader.state().parts()) {
      ReportPart(namespace_names[index], part->Decode());
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await context_.RunPhase("finding affected parts in namespaces",
                                                     empty() ? 0 : namespace_names.size(),
                                                     kConcurrentNamespaceCount, search));
  for (auto& [object_id, entry] : std::exchange(problems_, {})) {
    if (!entry.has_part) {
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
      context_.AddProblem(std::move(problem));
    }
  }
}

Task<Result<uint64_t>> ReadPayloadSize(FsckContext& context, const std::string& object_id) {
  uint64_t payload_size = 0;
  const auto decode = [&](const GetReply& reply) -> Status {
    DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(reply.body));
    payload_size =
        reply.object_size - std::min(reply.object_size, trailer.metadata_size + kTrailerBytes);
    return {};
  };
  GetRequest request{.key = GetObjectKey(object_id), .range = ByteRange{.length = kTrailerBytes}};
  DEED_CO_RETURN_IF_ERROR(
      (co_await ReadVerified(context.pool, std::move(request), decode, context.GetDeadline()))
          .status());
  co_return payload_size;
}

Task<Status> CheckObjectsExist(FsckContext& context, TracedCounts& counts,
                               ObjectProblems& problems) {
  DEED_CO_RETURN_IF_ERROR(co_await MarkListedObjects(context, counts));
  std::vector<const TracedCounts::ObjectMap::value_type*> unlisted;
  for (const auto& entry : counts.objects()) {
    context.report.object_count += entry.second.IsReachable() ? 1 : 0;
    if (entry.second.IsReachable() && !entry.second.is_listed) {
      unlisted.push_back(&entry);
    }
  }
  const auto check = [&](size_t index) -> Task<Status> {
    const auto& [object_id, object] = *unlisted[index];
    const Result<uint64_t> size = co_await ReadPayloadSize(context, object_id);
    if (size.code() == StatusCode::kNotFound) {
      problems.Add(object_id, FsckProblemKind::kMissingObject, "the object does not exist");
    } else if (size.code() == StatusCode::kCorrupt) {
      problems.Add(object_id, FsckProblemKind::kCorruptData, size.status().message());
    } else if (!size.ok()) {
      co_return size.status();
    } else if (*size < object.required_bytes) {
      problems.Add(
          object_id, FsckProblemKind::kCorruptData,
          fmt::format("the payload has {} bytes, and parts need {}", *size, object.required_bytes));
    }
    co_return Status();
  };
  co_return co_await context.RunPhase("reading unlisted objects", unlisted.size(),
                                      kConcurrentTrailerCount, check);
}

Task<Status> VerifyData(FsckContext& context, const std::vector<std::string>& namespace_names) {
  DataVerifier verifier(context);
  co_return co_await RunInParallel(
      context.pool.runtime, namespace_names.size(), kConcurrentNamespaceCount,
      [&](size_t index) { return verifier.VerifyNamespace(namespace_names[index]); });
}

}  // namespace deed
