#include "migration/part_importer.h"

#include <fmt/core.h>

#include <memory>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "copy/part_uploader.h"
#include "copy/verifying_sink.h"
#include "format/shards.pb.h"
#include "migration/export_index.h"
#include "migration/source_reader.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"
#include "service/sequence_offsets.h"

namespace deed {
namespace {

// Hashes the paths, sizes and bytes that it receives.
class DigestSink final : public FileSink {
 public:
  Status BeginFile(std::string_view path, uint64_t size) override {
    return Append(fmt::format("{} {} {}", path.size(), size, path));
  }

  Status Append(std::string_view bytes) override {
    hash_.Update(bytes);
    return {};
  }

  Sha256Digest Finish() { return hash_.Finish(); }

 private:
  Sha256 hash_;
};

Status MakeDeletedError() {
  return {StatusCode::kPreconditionFailed, "the namespace was deleted during the import"};
}

}  // namespace

Task<Status> PartImporter::Start() {
  DEED_CO_ASSIGN_OR_RETURN(table_, co_await record_.ReadTable());
  DEED_CO_ASSIGN_OR_RETURN(scope_.summary, co_await SummarizeExport(node_.runtime(), source_));
  // It covers all shares and prefixes, since their runs may find the namespace no longer empty.
  const Selection all_names = scope_.SelectKnownNames();
  const auto visit_source = [&](PartVisitor visit) {
    return VisitSourceParts(node_.runtime(), source_, options_.part_depth, all_names,
                            options_.checks_md5, std::move(visit));
  };
  if (options_.restarts) {
    DEED_CO_RETURN_IF_ERROR(
        co_await record_.ForgetSourceIfNamespaceIsEmpty(visit_source, scope_.summary));
  }
  // The parts are listed first, so the markers include those of a share that has just started.
  DEED_CO_ASSIGN_OR_RETURN(const auto part,
                           co_await node_.FindFirstPart(options_.namespace_name, {}));
  was_namespace_empty_ = !part;
  if (was_namespace_empty_ && !options_.restarts) {
    DEED_CO_RETURN_IF_ERROR(co_await record_.RetireForgottenMarkers(visit_source));
  }
  DEED_CO_ASSIGN_OR_RETURN(has_table_marker_, co_await record_.BelongsToTable());
  is_record_complete_ = has_table_marker_ || was_namespace_empty_ || options_.is_first_import;
  if (options_.is_first_import && !was_namespace_empty_) {
    DEED_CO_RETURN_IF_ERROR(co_await record_.MarkBoundNames());
    DEED_CO_RETURN_IF_ERROR(co_await CommitTableMarker());
  }
  // It is read after the table marker, since one transaction stores both.
  DEED_CO_ASSIGN_OR_RETURN(has_arrival_marker_, co_await record_.HasArrivalMarker());
  DEED_CO_ASSIGN_OR_RETURN(const bool has_restart,
                           co_await record_.HasRestartMarker(scope_.summary));
  scope_.imports_retired_names =
      !has_arrival_marker_ &&
      (has_restart || options_.removed_part_policy == RemovedPartPolicy::kImportOnce);
  co_return Status();
}

Task<Status> PartImporter::ReadTable() {
  const bool was_deleted = table_.is_deleted;
  const std::shared_ptr<const pb::DropFence> fence = table_.fence;
  DEED_CO_ASSIGN_OR_RETURN(ImportRecord::TableState table, co_await record_.ReadTable());
  if (table.is_deleted && !was_deleted) {
    co_return MakeDeletedError();
  }
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                           co_await node_.ReadDrops(options_.namespace_name));
  if (HasDropOfAllNames(drops, *fence)) {
    co_return Status(StatusCode::kPreconditionFailed,
                     "the namespace was dropped or deleted during the import");
  }
  if (!table.is_deleted) {
    table_ = std::move(table);
  }
  co_return Status();
}

Task<Status> PartImporter::CommitTableMarker() {
  if (is_record_complete_ && !has_table_marker_) {
    DEED_CO_RETURN_IF_ERROR(co_await record_.AssignToTable(!was_namespace_empty_));
    has_table_marker_ = true;
  }
  co_return Status();
}

Status PartImporter::CheckAttributes() const {
  if (table_.is_deleted && !is_export_ && !options_.restarts) {
    return {StatusCode::kPreconditionFailed,
            "the namespace is deleted; --restart creates it again"};
  }
  if (is_export_ && table_.properties && !options_.overwrites &&
      source_properties_.value_or(NamespaceProperties()).attributes !=
          table_.properties->properties.attributes) {
    return {StatusCode::kPreconditionFailed,
            "the properties of the namespace have other attributes than those of the export; "
            "--overwrite imports the part under them"};
  }
  return {};
}

Task<Status> PartImporter::PlanProperties(std::optional<NamespaceProperties> properties) {
  is_export_ = true;
  source_properties_ = std::move(properties);
  DEED_CO_ASSIGN_OR_RETURN(
      sequences_, co_await PlanImportSequences(node_, source_, record_, scope_, options_, claims_));
  co_return Status();
}

Task<Status> PartImporter::CommitProperties() {
  // Only properties create a deleted namespace again.
  const bool recreates = table_.is_deleted && (is_export_ || options_.restarts);
  if (table_.properties || (!source_properties_ && !recreates)) {
    co_return Status();
  }
  const SetProperties set{options_.namespace_name,
                          source_properties_.value_or(NamespaceProperties())};
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await node_.Commit({set}));
  if (outcome.kind != OutcomeKind::kCommitted && outcome.reason != Reason::kAlreadyExists) {
    co_return Status(StatusCode::kPreconditionFailed, outcome.message);
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReadTable());
  co_return table_.properties ? Status() : MakeDeletedError();
}

Task<Result<PartResult>> PartImporter::ImportPart(const PlainPart& part) {
  const auto find_part = [&] { return node_.TryFindPart(options_.namespace_name, part.name); };
  TaskScope lookups(node_.runtime());
  const Future<Result<bool>> marker_lookup = SpawnFuture(lookups, record_.HasMarker(part.name));
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Part> stored, co_await find_part());
  DEED_CO_ASSIGN_OR_RETURN(const bool has_marker, co_await marker_lookup.Take());
  // A marker never precedes its part, so only a name that is absent after its marker was removed.
  if (has_marker && !stored) {
    DEED_CO_ASSIGN_OR_RETURN(stored, co_await find_part());
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool is_skipped,
                           stored ? co_await IsUpToDate(part, *stored)
                                  : co_await IsAbsentNameSkipped(part.name, has_marker));
  std::vector<Mutation> mutations;
  std::shared_ptr<const pb::DropFence> fence;
  std::unique_ptr<PartPipeline::WindowShare> window_share;
  if (!is_skipped) {
    DEED_CO_RETURN_IF_ERROR(CheckAttributes());
    window_share = co_await pipeline_.EnterWindow(part.GetSize());
    DEED_CO_ASSIGN_OR_RETURN(Put put, co_await UploadPart(part));
    DEED_CO_RETURN_IF_ERROR(co_await CommitProperties());
    DEED_CO_RETURN_IF_ERROR(CheckAttributes());
    put.if_version = stored ? std::optional(stored->info.version) : std::nullopt;
    mutations.emplace_back(std::move(put));
    pb::DropFence put_fence = *table_.fence;
    put_fence.set_max_copied_sequence(sequences_.max_sequence);
    fence = std::make_shared<const pb::DropFence>(std::move(put_fence));
  }
  if (is_skipped && !stored) {  // Its marker may be retired, and must stay so.
    co_return PartResult{.is_copied = false, .size = part.GetSize()};
  }
  // S104: the marker refuses the transaction if a concurrent run has imported the name meanwhile.
  if (!has_marker && (is_record_complete_ || !is_skipped)) {
    DEED_CO_ASSIGN_OR_RETURN(mutations.emplace_back(), record_.CreateMarker(part.name));
  }
  if (!mutations.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await CommitTableMarker());
    DEED_CO_RETURN_IF_ERROR(co_await CommitMutations(part, std::move(mutations), std::move(fence)));
  }
  co_return PartResult{.is_copied = !is_skipped, .size = part.GetSize()};
}

Task<Result<bool>> PartImporter::IsAbsentNameSkipped(const std::string& name,
                                                     bool has_marker) const {
  const RemovedPartPolicy policy = options_.removed_part_policy;
  if (policy == RemovedPartPolicy::kImport) {
    co_return false;
  }
  bool is_retired = false;
  if (!has_marker) {  // This lookup comes second, since a marker may be retired meanwhile.
    DEED_CO_ASSIGN_OR_RETURN(is_retired, co_await record_.HasRetiredMarker(name));
  }
  if (!has_marker && !is_retired && has_arrival_marker_) {
    DEED_CO_ASSIGN_OR_RETURN(is_retired, co_await record_.HasForgottenMarker(name));
  }
  if (!has_marker && !is_record_complete_) {
    co_return Status(
        StatusCode::kPreconditionFailed,
        "the table has parts but no complete record of its imports, as after a rename, an "
        "exchange, a snapshot, a restore or an upgrade, so a merge may have replaced this one; "
        "pass --first-import if no import under another name, or with --if-removed import before "
        "version 0.6, has bound it, and no repair has discarded its marker, or --if-removed import "
        "to import the part in any case");
  }
  if (!has_marker && (!is_retired || scope_.imports_retired_names)) {
    co_return false;
  }
  if (was_namespace_empty_) {  // Skipping would report the success of an import after a drop.
    co_return Status(
        StatusCode::kPreconditionFailed,
        "the namespace was emptied after an earlier import of it; unless it has moved to "
        "another namespace, pass --restart or --if-removed import to import it again");
  }
  if (is_retired && has_arrival_marker_) {  // Skipping may omit its rows.
    co_return Status(
        StatusCode::kPreconditionFailed,
        "it was imported before a --restart, and the parts from before that restart may have "
        "returned, as by an exchange or an undo; if a merge has replaced it, select the other "
        "parts with --prefix, and otherwise pass its name as --prefix with --if-removed import");
  }
  if (policy == RemovedPartPolicy::kFail) {
    co_return MakeError(
        StatusCode::kPreconditionFailed,
        "it was removed after an earlier import; pass --if-removed skip if a merge has "
        "replaced it, or --if-removed {} to bring it back",
        is_retired ? "import-once" : "import");
  }
  co_return true;
}

Task<Result<bool>> PartImporter::IsUpToDate(const PlainPart& part, const Part& stored) const {
  const OperationId id = stored.info.operation_id;
  if (!options_.verifies && id == CreateOperationId(part, id.GetTimestampMs())) {
    co_return true;
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::string difference, co_await FindDifference(part, stored));
  const bool is_equal = difference.empty();
  if (!is_equal && !options_.overwrites) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the namespace has it with other content ({}); --overwrite replaces it",
                        difference);
  }
  co_return is_equal;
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

Task<Result<Attributes>> PartImporter::ReadPart(const PlainPart& part,
                                                std::vector<BatchConsumer> consumers) const {
  consumers.push_back(pipeline_.GetByteCounter());
  std::shared_ptr<VerifyingSink> verifier;
  if (part.has_chunks) {
    verifier = std::make_shared<VerifyingSink>(part.files);
    consumers.push_back(CreateSinkConsumer(node_.runtime(), verifier));
  }
  const SourceReadOptions reads{options_.pipeline.buffer_limit_bytes, options_.checks_md5,
                                /*repeats_unchecked_reads=*/!options_.verifies && !part.has_chunks};
  DEED_CO_ASSIGN_OR_RETURN(
      Attributes metadata,
      co_await ReadSourcePart(node_.runtime(), source_, part, reads, std::move(consumers)));
  if (verifier == nullptr) {
    co_return part.is_file ? std::move(metadata) : Attributes();
  }
  DEED_CO_RETURN_IF_ERROR(verifier->Finish());
  co_return part.attributes;
}

Task<Result<std::string>> PartImporter::FindDifference(const PlainPart& part,
                                                       const Part& stored) const {
  if (part.GetSize() != stored.info.size) {
    co_return fmt::format("{} bytes instead of {}", stored.info.size, part.GetSize());
  }
  if (part.has_chunks && part.ttl_ms != stored.info.ttl_ms) {  // Only an export has a TTL.
    co_return fmt::format("ttl_ms {} instead of {}", stored.info.ttl_ms, part.ttl_ms);
  }
  if (options_.overwrites && part.sequence != 0 &&
      !IsImportedSequence(stored.info.sequence, part.sequence)) {
    co_return std::string("its sequence differs");
  }
  std::vector<PlainFile> expected = DescribePlainPart(stored).files;
  if (part.is_file && !part.has_chunks && expected.size() == 1) {
    expected.front().path = part.files.front().path;  // An object's file may have any path.
  }
  const auto verifier = std::make_shared<VerifyingSink>(std::move(expected));
  DEED_CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await ReadPart(part, {CreateSinkConsumer(node_.runtime(), verifier)}));
  co_return attributes == stored.attributes ? verifier->Finish().message()
                                            : "its attributes differ";
}

Task<Result<Put>> PartImporter::UploadPart(const PlainPart& part) const {
  PartUploader uploader(node_);
  Put put{.namespace_name = options_.namespace_name,
          .name = part.name,
          .ttl = std::chrono::milliseconds(part.ttl_ms),
          .sequence = part.sequence == 0 ? 0 : part.sequence + sequences_.offset};
  if (options_.verifies) {
    const auto first_digest = std::make_shared<DigestSink>();
    const auto second_digest = std::make_shared<DigestSink>();
    Runtime& runtime = node_.runtime();
    DEED_CO_ASSIGN_OR_RETURN(const Attributes first_attributes,
                             co_await ReadPart(part, {CreateSinkConsumer(runtime, first_digest)}));
    DEED_CO_ASSIGN_OR_RETURN(put.attributes,
                             co_await ReadPart(part, {CreateSinkConsumer(runtime, second_digest),
                                                      uploader.GetConsumer()}));
    if (first_digest->Finish() != second_digest->Finish() || first_attributes != put.attributes) {
      co_return Status(StatusCode::kCorrupt, "a second read of the source gave other content");
    }
  } else {
    DEED_CO_ASSIGN_OR_RETURN(put.attributes, co_await ReadPart(part, {uploader.GetConsumer()}));
  }
  DEED_CO_ASSIGN_OR_RETURN(put.upload, co_await uploader.Finish());
  co_return put;
}

Task<Status> PartImporter::CommitMutations(const PlainPart& part, std::vector<Mutation> mutations,
                                           std::shared_ptr<const pb::DropFence> fence) {
  const OperationId id = CreateOperationId(part, node_.CreateOperationId().GetTimestampMs());
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await node_.TryCommit(std::move(mutations), id, std::move(fence)));
  if (outcome.kind == OutcomeKind::kRefused && outcome.reason != Reason::kAlreadyExists) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadTable());
  }
  // The puts are conditional, so at most one try takes effect, and the next try resolves the name.
  co_return outcome.kind == OutcomeKind::kCommitted
      ? Status()
      : MakeError(StatusCode::kUnavailable, "operation {} is refused: {}", id.ToString(),
                  outcome.message);
}

}  // namespace deed
