#include "cli/migration/part_importer.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "cli/migration/export_index.h"
#include "cli/migration/verifying_sink.h"
#include "cli/upload_commit.h"
#include "runtime/hash.h"
#include "server/part_writer_sink.h"

namespace deed {
namespace {

// Hashes the paths, sizes and bytes that it receives, and forwards them unless `next` is null.
class DigestSink final : public FileSink {
 public:
  explicit DigestSink(FileSink* next) : next_(next) {}

  Status BeginFile(std::string_view path, uint64_t size) override {
    hash_.Update(fmt::format("{} {} {}", path.size(), size, path));
    return next_ == nullptr ? Status() : next_->BeginFile(path, size);
  }

  Status Append(std::string_view bytes) override {
    hash_.Update(bytes);
    return next_ == nullptr ? Status() : next_->Append(bytes);
  }

  Sha256Digest Finish() { return hash_.Finish(); }

 private:
  FileSink* const next_;
  Sha256 hash_;
};

}  // namespace

Result<PartResult> PartImporter::ImportPart(const PlainPart& part) const {
  // A marker never precedes its part, so a name that is absent after this read was removed.
  DEED_ASSIGN_OR_RETURN(const bool has_marker, record_.HasMarker(part.name));
  const Result<Part> stored =
      node_.Resolve({options_.namespace_name, part.name, std::nullopt, options_.timeout});
  if (!stored.ok() && stored.code() != StatusCode::kNotFound) {
    return stored.status();
  }
  bool is_skipped = false;
  if (stored.ok()) {
    DEED_ASSIGN_OR_RETURN(is_skipped, IsUpToDate(part, *stored));
  } else if (has_marker && options_.removed_part_policy == RemovedPartPolicy::kFail) {
    return Status(StatusCode::kPreconditionFailed,
                  "it was removed after an earlier import; pass --if-removed skip if a merge has "
                  "replaced it, or --if-removed import to bring it back");
  } else {
    is_skipped = has_marker && options_.removed_part_policy == RemovedPartPolicy::kSkip;
  }
  std::vector<Mutation> mutations;
  if (!is_skipped) {
    DEED_ASSIGN_OR_RETURN(
        mutations.emplace_back(),
        UploadPart(part, stored.ok() ? std::optional(stored->info.version) : std::nullopt));
  }
  if (!has_marker) {
    DEED_ASSIGN_OR_RETURN(mutations.emplace_back(), record_.CreateMarker(part.name));
  }
  DEED_RETURN_IF_ERROR(mutations.empty() ? Status() : CommitMutations(part, std::move(mutations)));
  return PartResult{.is_copied = !is_skipped, .size = part.GetSize()};
}

Result<bool> PartImporter::IsUpToDate(const PlainPart& part, const Part& stored) const {
  const OperationId id = stored.info.operation_id;
  if (!options_.verifies && id == CreateOperationId(part, id.GetTimestampMs())) {
    return true;
  }
  DEED_ASSIGN_OR_RETURN(const std::string difference, FindDifference(part, stored));
  if (!difference.empty() && !options_.overwrites) {
    return MakeError(StatusCode::kPreconditionFailed,
                     "the namespace has it with other content ({}); --overwrite replaces it",
                     difference);
  }
  return difference.empty();
}

// The id is not derived: a part that was dropped after an import must be imported anew, whereas a
// derived id would find the receipt of the first import.
OperationId PartImporter::CreateOperationId(const PlainPart& part, uint64_t timestamp_ms) const {
  Sha256 hash;
  hash.Update(options_.namespace_name + '\0' + FormatIndexLine(part, /*export_id=*/""));
  for (const PlainFile& file : part.files) {
    hash.Update(fmt::format("{} {} {}\n", file.size, file.source_version, file.change_time));
  }
  return OperationId::Create(timestamp_ms, CopyBytes<16>(ViewBytes(hash.Finish())));
}

// Returns the attributes that the part should have.
Result<Attributes> PartImporter::ReadPart(const PlainPart& part, FileSink& sink) const {
  if (!part.has_chunks) {
    DEED_ASSIGN_OR_RETURN(Attributes metadata, ReadSourcePart(source_, part, options_.reads, sink));
    return part.is_file ? std::move(metadata) : Attributes();
  }
  VerifyingSink verifier(part, &sink);
  DEED_RETURN_IF_ERROR(ReadSourcePart(source_, part, options_.reads, verifier).status());
  DEED_RETURN_IF_ERROR(verifier.Finish());
  return part.attributes;
}

Result<std::string> PartImporter::FindDifference(const PlainPart& part, const Part& stored) const {
  if (part.GetSize() != stored.info.size) {
    return fmt::format("{} bytes instead of {}", stored.info.size, part.GetSize());
  }
  PlainPart expected = DescribePlainPart(stored);
  if (part.is_file && !part.has_chunks && expected.files.size() == 1) {
    expected.files.front().path = part.files.front().path;  // An object's file may have any path.
  }
  VerifyingSink verifier(expected, /*next=*/nullptr);
  DEED_ASSIGN_OR_RETURN(const Attributes attributes, ReadPart(part, verifier));
  return attributes == stored.attributes ? verifier.Finish().message() : "its attributes differ";
}

Result<Put> PartImporter::UploadPart(const PlainPart& part,
                                     std::optional<std::string> if_version) const {
  DigestSink first_digest(/*next=*/nullptr);
  DEED_ASSIGN_OR_RETURN(const Attributes first_attributes,
                        options_.verifies ? ReadPart(part, first_digest) : Attributes());
  const std::unique_ptr<PartWriter> writer = node_.CreatePartWriter(options_.timeout);
  PartWriterSink sink(*writer);
  DigestSink second_digest(&sink);
  Put put{options_.namespace_name, part.name, nullptr, std::move(if_version)};
  DEED_ASSIGN_OR_RETURN(put.attributes,
                        options_.verifies ? ReadPart(part, second_digest) : ReadPart(part, sink));
  if (options_.verifies &&
      (first_digest.Finish() != second_digest.Finish() || first_attributes != put.attributes)) {
    return Status(StatusCode::kCorrupt, "a second read of the source gave other content");
  }
  DEED_ASSIGN_OR_RETURN(put.upload, writer->Finish());
  return put;
}

Status PartImporter::CommitMutations(const PlainPart& part, std::vector<Mutation> mutations) const {
  const OperationId id = CreateOperationId(part, node_.CreateOperationId().GetTimestampMs());
  DEED_ASSIGN_OR_RETURN(const Outcome outcome,
                        CommitAfterUploads(node_, {std::move(mutations), id, options_.timeout}));
  if (outcome.kind == OutcomeKind::kCommitted) {
    return {};
  }
  // The puts are conditional, so at most one try takes effect, and the next try resolves the name.
  return MakeError(
      outcome.reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
      "operation {} is {}: {}", id.ToString(), GetOutcomeName(outcome.kind), outcome.message);
}

}  // namespace deed
