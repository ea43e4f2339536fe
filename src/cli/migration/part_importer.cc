#include "cli/migration/part_importer.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "cli/migration/export_index.h"
#include "cli/migration/verifying_sink.h"
#include "runtime/hash.h"
#include "server/part_writer_sink.h"

namespace deed {

Result<PartResult> PartImporter::ImportPart(const PlainPart& part) const {
  const Result<Part> stored =
      node_.Resolve({options_.namespace_name, part.name, std::nullopt, options_.timeout});
  if (!stored.ok() && stored.code() != StatusCode::kNotFound) {
    return stored.status();
  }
  if (stored.ok()) {
    const OperationId id = stored->info.operation_id;
    const bool is_from_source = id == CreateOperationId(part, id.GetTimestampMs());
    if (is_from_source && !options_.verifies) {
      return PartResult{};
    }
    DEED_ASSIGN_OR_RETURN(const std::string difference, FindDifference(part, *stored));
    if (difference.empty()) {
      return PartResult{};
    }
    // An earlier import of the same files is wrong if it differs, so it is always replaced.
    if (!options_.overwrites && !is_from_source) {
      return MakeError(StatusCode::kPreconditionFailed,
                       "the namespace has it with other content ({}); --overwrite replaces it",
                       difference);
    }
  }
  DEED_ASSIGN_OR_RETURN(
      const std::string version,
      CommitPart(part, stored.ok() ? std::optional(stored->info.version) : std::nullopt));
  DEED_RETURN_IF_ERROR(options_.verifies ? VerifyVersion(part, version) : Status());
  return PartResult{.is_copied = true, .size = part.GetSize()};
}

// The id is not derived: a part that was removed after an import must be imported anew, whereas a
// derived id would find the receipt of the first import.
OperationId PartImporter::CreateOperationId(const PlainPart& part, uint64_t timestamp_ms) const {
  Sha256 hash;
  hash.Update(options_.namespace_name + '\0' + FormatIndexLine(part));
  for (const PlainFile& file : part.files) {
    hash.Update(fmt::format("{} {}\n", file.size, file.source_version));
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

Result<std::string> PartImporter::CommitPart(const PlainPart& part,
                                             std::optional<std::string> if_version) const {
  const std::unique_ptr<PartWriter> writer = node_.CreatePartWriter(options_.timeout);
  PartWriterSink sink(*writer);
  Put put{options_.namespace_name, part.name, nullptr, std::move(if_version)};
  DEED_ASSIGN_OR_RETURN(put.attributes, ReadPart(part, sink));
  DEED_ASSIGN_OR_RETURN(put.upload, writer->Finish());
  const OperationId id = CreateOperationId(part, node_.CreateOperationId().GetTimestampMs());
  DEED_ASSIGN_OR_RETURN(const Outcome outcome,
                        node_.Commit({{std::move(put)}, id, options_.timeout}));
  if (outcome.kind == OutcomeKind::kCommitted && !outcome.parts.empty()) {
    return outcome.parts.front().version;
  }
  // The put is conditional, so at most one try takes effect, and the next try resolves the name.
  return MakeError(
      outcome.reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
      "operation {} is {}: {}", id.ToString(), GetOutcomeName(outcome.kind), outcome.message);
}

Status PartImporter::VerifyVersion(const PlainPart& part, const std::string& version) const {
  DEED_ASSIGN_OR_RETURN(const Part stored, node_.Resolve({options_.namespace_name, part.name,
                                                          version, options_.timeout}));
  DEED_ASSIGN_OR_RETURN(const std::string difference, FindDifference(part, stored));
  return difference.empty()
             ? Status()
             : MakeError(StatusCode::kCorrupt,
                         "a second read of the source gave other content ({})", difference);
}

}  // namespace deed
