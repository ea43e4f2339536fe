// The check of fsck that every reachable object exists.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fsck/fsck_context.h"
#include "fsck/fsck_counts.h"
#include "fsck/fsck_sweep.h"

namespace deed {

// Returns the key of an encoded object id, or a description of an invalid one.
std::string GetObjectKey(const std::string& object_id);

// By encoded object id: the size of the payload, or of an object whose trailer is corrupt. It is
// unset for a missing object.
using StoredSizes = std::map<std::string, std::optional<uint64_t>>;

// Reads the size of each object that `sizes` has an entry for.
Task<Status> ReadStoredSizes(FsckContext& context, StoredSizes& sizes);

// Requires that `sizes` has the object of `span`.
bool IsSpanStored(const pb::Span& span, const StoredSizes& sizes);

// Problems whose parts are not known yet, by encoded object id.
class ObjectProblems {
 public:
  using StoredProblems = google::protobuf::RepeatedPtrField<pb::FsckCheckpoint::ObjectProblem>;

  // Keeps the problems in `found`, which may hold those of a checkpoint.
  ObjectProblems(FsckContext& context, StoredProblems& found) : context_(context), found_(found) {}

  void Add(const std::string& object_id, FsckProblemKind kind, std::string message);

  // Adds each problem to the report: once for each part or receipt run of the sweep that has a span
  // in its object, or once without any. An unreadable object without any is garbage by now (S18),
  // and no problem. A truncated object affects only the spans that it lacks.
  Task<Status> ReportWithParts(const std::vector<std::string>& namespace_names, SweepScope scope);

 private:
  struct Entry {
    FsckProblem problem;
    bool has_part = false;
  };

  Task<Status> ReportNamespace(ReplicaLoader& loader, const std::string& namespace_name);
  Task<Result<std::vector<FsckProblem>>> CheckMoved(const MovedBatch& batch);
  void SelectAffectedParts(const std::vector<PartPointer>& parts,
                           std::vector<pb::Part>& affected_parts) const;
  Task<Result<std::vector<FsckProblem>>> FindAffectedSpans(
      const std::string& namespace_name, const std::vector<pb::Part>& parts,
      std::vector<CatalogRunPointer> catalog_runs, std::vector<ReceiptRunPointer> receipt_runs);
  std::vector<FsckProblem> FindProblems(const pb::Span& span, const StoredSizes& sizes);

  FsckContext& context_;
  StoredProblems& found_;
  std::multimap<std::string, Entry> problems_;
};

// Adds the stored objects to `counts`. It precedes the trace, since the collector may delete an
// object after that.
Task<Status> ListObjects(FsckContext& context, TracedCounts& counts);

// Checks that each reachable object of `entries` exists and is long enough for its spans. One that
// LIST omitted, such as a later upload, is read.
Task<Status> CheckObjectsExist(FsckContext& context, const std::vector<MergedEntry>& entries,
                               ObjectProblems& problems);

// Returns the payload size of an object, from its trailer. Sets `object_size`, unless it is null,
// even if the trailer is corrupt.
Task<Result<uint64_t>> ReadPayloadSize(FsckContext& context, const std::string& object_id,
                                       uint64_t* object_size = nullptr);

}  // namespace deed
