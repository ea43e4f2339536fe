#include "cli/backup/destination.h"

#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/import_record.h"
#include "cli/migration/retries.h"
#include "cli/migration/verifying_sink.h"
#include "cli/part_stream.h"
#include "cli/upload_commit.h"
#include "data/part_locations.h"
#include "runtime/hash.h"
#include "server/part_writer_sink.h"

namespace deed {
namespace {

constexpr const char* kAssemblyPrefix = ".deed-backup/";
constexpr const char* kSourceAttribute = "source_pool_id";
constexpr const char* kUrlAttribute = "source_url";
constexpr const char* kEndpointAttribute = "source_endpoint";
constexpr const char* kDirectoryAttribute = "source_directory";
constexpr const char* kMarkerAttribute = "source_marker";

// Follows the pool id in kSourceAttribute once the backup may have a marker or a pending update,
// which version 0.3 would discard. That version then refuses the backup, and quotes the attribute.
constexpr const char* kVersionSuffix = " (updates need deed 0.4 or later)";

Status MakeLostClaimError() {
  return {StatusCode::kPreconditionFailed,
          "a later backup has claimed the destination, or it is no longer a backup"};
}

// Only the address tells the original from a recent copy, which keeps all stored data and
// metadata. A claim of version 0.3 has only the pool id.
Status CheckSource(Attributes claim, const SourceIdentity& source, bool adopts) {
  const std::string pool_id = claim[kSourceAttribute].substr(0, claim[kSourceAttribute].find(' '));
  if (pool_id != source.pool_id) {
    return MakeError(StatusCode::kPreconditionFailed,
                     "the destination is a backup of pool {}, not of pool {}", QuoteText(pool_id),
                     QuoteText(source.pool_id));
  }
  const bool is_same_store =
      claim[kEndpointAttribute] == source.endpoint ||
      (!source.cluster_directory.empty() && claim[kDirectoryAttribute] == source.cluster_directory);
  if (adopts || claim[kUrlAttribute].empty() ||
      (claim[kUrlAttribute] == source.url && is_same_store)) {
    return {};
  }
  return MakeError(
      StatusCode::kPreconditionFailed,
      "the destination is a backup of {} at {}, and the source may be a copy of that pool; "
      "if it is the original with another URL or endpoint, pass --adopt",
      QuoteText(claim[kUrlAttribute]), QuoteText(claim[kEndpointAttribute]));
}

Status CheckCommitted(const Result<Outcome>& outcome, StatusCode refusal_code) {
  return !outcome.ok() || outcome->kind == OutcomeKind::kCommitted
             ? outcome.status()
             : MakeError(refusal_code, "the destination refused a transaction: {}",
                         outcome->message);
}

// Returns the version of the only name that the transaction has bound. A refusal is transient.
Result<std::string> GetBoundVersion(const Result<Outcome>& outcome) {
  DEED_RETURN_IF_ERROR(CheckCommitted(outcome, StatusCode::kUnavailable));
  DEED_CHECK(outcome->parts.size() == 1);
  return outcome->parts.front().version;
}

uint64_t CountManifestBytes(const Part& part) {
  uint64_t size_bytes = part.locations->files.ByteSizeLong();
  for (const pb::Span& span : part.locations->spans) {
    size_bytes += span.ByteSizeLong();
  }
  for (const auto& [key, value] : part.attributes) {
    size_bytes += key.size() + value.size();
  }
  return size_bytes;
}

}  // namespace

Status CheckBackupOwner(const PartInfo& info) {
  return info.owner.starts_with(kBackupOwnerPrefix)
             ? Status()
             : MakeError(StatusCode::kPreconditionFailed,
                         "{} has written the part {} into the destination, and a backup would "
                         "remove it; remove it yourself, or choose another destination",
                         QuoteText(info.owner), QuoteText(info.name));
}

Drop CreateOwnPartsDrop(std::string namespace_name) {
  return {.namespace_name = std::move(namespace_name),
          .is_permanent = true,
          .if_owner_prefix = kBackupOwnerPrefix};
}

bool IsBackupNamespace(std::string_view namespace_name) {
  return namespace_name == kBackupNamespace || namespace_name.starts_with(kAssemblyPrefix);
}

std::string GetAssemblyNamespace(std::string_view namespace_name) {
  return kAssemblyPrefix + EncodeHex(ViewBytes(ComputeSha256(namespace_name)));
}

std::string GetStagedName(std::string_view version_digest) {
  return kStagedPrefix + EncodeHex(version_digest);
}

Status Destination::Claim(const SourceIdentity& source, bool adopts,
                          const std::function<Status()>& check_settings,
                          const std::function<Status()>& check_marker) {
  // The loser of a race for the claim tries again, and so becomes the later run.
  const auto try_claim = [&]() -> Status {
    DEED_ASSIGN_OR_RETURN(const auto claim, pool_.FindPart(kBackupNamespace, kClaimName));
    DEED_RETURN_IF_ERROR(claim ? CheckSource(claim->attributes, source, adopts)
                               : CheckUnclaimedPool(adopts));
    DEED_RETURN_IF_ERROR(claim ? Status() : check_settings());
    claim_attributes_ = claim ? claim->attributes : Attributes();
    DEED_RETURN_IF_ERROR(check_marker());
    // A backup that has lost its claim may have a pending update.
    claim_attributes_.try_emplace(kSourceAttribute,
                                  source.pool_id + (adopts ? kVersionSuffix : ""));
    claim_attributes_[kUrlAttribute] = source.url;
    claim_attributes_[kEndpointAttribute] = source.endpoint;
    claim_attributes_[kDirectoryAttribute] = source.cluster_directory;
    DEED_ASSIGN_OR_RETURN(Put put,
                          CreateClaim(claim ? std::optional(claim->info.version) : std::nullopt));
    DEED_ASSIGN_OR_RETURN(claim_version_,
                          GetBoundVersion(TryCommit({{std::move(put)}, {}, pool_.timeout})));
    return {};
  };
  return RunWithRetries(try_claim, pool_.timeout);
}

// It has no file, so no lost payload makes a repair remove it.
Result<Put> Destination::CreateClaim(std::optional<std::string> if_version) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, pool_.node.CreatePartWriter(pool_.timeout)->Finish());
  return Put{.namespace_name = kBackupNamespace,
             .name = kClaimName,
             .upload = std::move(upload),
             .if_version = std::move(if_version),
             .attributes = claim_attributes_};
}

std::string Destination::GetSourceMarker() const {
  const auto marker = claim_attributes_.find(kMarkerAttribute);
  return marker == claim_attributes_.end() ? "" : marker->second;
}

Status Destination::RecordSourceMarker(const std::string& marker_name) {
  claim_attributes_[kMarkerAttribute] = marker_name;
  if (!claim_attributes_[kSourceAttribute].ends_with(kVersionSuffix)) {
    claim_attributes_[kSourceAttribute] += kVersionSuffix;
  }
  DEED_ASSIGN_OR_RETURN(Put put, CreateClaim(claim_version_));
  const Result<Outcome> outcome = Commit({std::move(put)});
  if (outcome.ok() && outcome->mutation_index == 0) {
    return MakeLostClaimError();
  }
  DEED_ASSIGN_OR_RETURN(claim_version_, GetBoundVersion(outcome));
  return {};
}

Status Destination::CheckUnclaimedPool(bool adopts) const {
  DEED_ASSIGN_OR_RETURN(std::vector<std::string> names, pool_.ListNamespaces(""));
  std::erase_if(names, IsBackupNamespace);
  if (!names.empty() && !adopts) {
    return MakeError(StatusCode::kPreconditionFailed,
                     "the destination is a pool with the namespace {}, and is no backup; if it is "
                     "this pool's backup and a repair has discarded its claim, pass --adopt",
                     QuoteText(names.front()));
  }
  for (const std::string& name : names) {
    DEED_RETURN_IF_ERROR(pool_.VisitParts(name, {}, CheckBackupOwner));
  }
  return {};
}

Status Destination::CheckClaim() const {
  DEED_ASSIGN_OR_RETURN(const auto claim, pool_.FindPart(kBackupNamespace, kClaimName));
  return claim && claim->info.version == claim_version_ ? Status() : MakeLostClaimError();
}

// It needs no fence, since a staged name determines its content.
Result<StagedCopy> Destination::StagePart(const PoolReader& source, const PartRequest& request,
                                          std::string_view version_digest,
                                          const std::function<Status(uint64_t)>& on_bytes) const {
  const std::string name = GetStagedName(version_digest);
  DEED_ASSIGN_OR_RETURN(const std::optional<Part> staged, pool_.FindPart(kBackupNamespace, name));
  if (staged) {
    return StagedCopy{/*is_copied=*/false, CountManifestBytes(*staged)};
  }
  DEED_ASSIGN_OR_RETURN(const Part part, source.node.Resolve(request));
  const std::unique_ptr<PartWriter> writer = pool_.node.CreatePartWriter(pool_.timeout);
  PartWriterSink sink(*writer);
  DEED_RETURN_IF_ERROR(StreamPart(source.node, part, sink, source.timeout, on_bytes));
  // An overlapping run has another claim, and so cannot replace this copy.
  const std::string unverified_name = fmt::format("{}.{}.unverified", name, claim_version_);
  Put put{kBackupNamespace, unverified_name, nullptr, {}, /*overwrite=*/true, part.attributes};
  DEED_ASSIGN_OR_RETURN(put.upload, writer->Finish());
  DEED_ASSIGN_OR_RETURN(const std::string version,
                        GetBoundVersion(TryCommit({{std::move(put)}, {}, pool_.timeout})));

  DEED_ASSIGN_OR_RETURN(const Part copy, pool_.node.Resolve({kBackupNamespace, unverified_name,
                                                             version, pool_.timeout}));
  const PlainPart expected = DescribePlainPart(part);
  VerifyingSink verifier(expected, /*next=*/nullptr);
  DEED_RETURN_IF_ERROR(StreamPart(pool_.node, copy, verifier, pool_.timeout, on_bytes));
  DEED_RETURN_IF_ERROR(verifier.Finish());
  const Rename rename{kBackupNamespace, unverified_name, name, {}, version};
  const Result<Outcome> outcome = TryCommit({{rename}, {}, pool_.timeout});
  if (!outcome.ok() || outcome->reason != Reason::kAlreadyExists) {
    DEED_RETURN_IF_ERROR(GetBoundVersion(outcome).status());
  }
  return StagedCopy{/*is_copied=*/true, CountManifestBytes(copy)};
}

Result<Put> Destination::CreateRecord(std::string name, std::string_view path,
                                      std::string_view content) const {
  const auto upload_file = [&]() -> Result<Upload> {
    const std::unique_ptr<PartWriter> writer = pool_.node.CreatePartWriter(pool_.timeout);
    DEED_RETURN_IF_ERROR(writer->BeginFile(path));
    DEED_RETURN_IF_ERROR(writer->Append(content));
    return writer->Finish();
  };
  DEED_ASSIGN_OR_RETURN(Upload upload, RunWithRetries(upload_file, pool_.timeout));
  return Put{kBackupNamespace, std::move(name), std::move(upload), {}, /*overwrite=*/true};
}

Status Destination::CommitFenced(std::vector<Mutation> mutations,
                                 std::optional<OperationId> operation_id) const {
  mutations.insert(mutations.begin(), Require{kBackupNamespace, kClaimName, claim_version_});
  const Result<Outcome> outcome = Commit(std::move(mutations), operation_id);
  if (outcome.ok() && outcome->mutation_index == 0) {
    return MakeLostClaimError();
  }
  return CheckCommitted(outcome, StatusCode::kPreconditionFailed);
}

// No run updates them, and an import into the recovered pool would trust them.
Status Destination::RemoveImportMarkers() const {
  for (const std::string_view name : kMarkerNamespaces) {
    DEED_ASSIGN_OR_RETURN(const auto names, pool_.ListNamespaces(std::string(name)));
    if (!names.empty() && names.front() == name) {
      // After a refusal, they are those of an import into the destination, or the claim is lost.
      const Status status = CommitFenced({CreateOwnPartsDrop(names.front())});
      DEED_RETURN_IF_ERROR(status.code() == StatusCode::kPreconditionFailed ? Status() : status);
    }
  }
  return {};
}

Status Destination::CompleteRun(std::string_view report) const {
  DEED_RETURN_IF_ERROR(RemoveImportMarkers());
  DEED_ASSIGN_OR_RETURN(Put record, CreateRecord("completed", "report.json", report));
  DEED_RETURN_IF_ERROR(CommitFenced({std::move(record)}));
  DEED_RETURN_IF_ERROR(
      CommitFenced({Drop{kBackupNamespace, kStagedPrefix, /*is_permanent=*/true}}));
  DEED_ASSIGN_OR_RETURN(const auto assembly_names, pool_.ListNamespaces(kAssemblyPrefix));
  for (const std::string& name : assembly_names) {
    DEED_RETURN_IF_ERROR(CommitFenced({Drop{name, "", /*is_permanent=*/true}}));
  }
  return {};
}

Result<Outcome> Destination::TryCommit(Transaction transaction) const {
  DEED_ASSIGN_OR_RETURN(Outcome outcome, CommitAfterUploads(pool_.node, std::move(transaction)));
  if (outcome.kind != OutcomeKind::kUnresolved) {
    return outcome;
  }
  return MakeError(
      outcome.reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
      "operation {} in the destination is unresolved: {}", outcome.operation_id.ToString(),
      outcome.message);
}

Result<Outcome> Destination::Commit(std::vector<Mutation> mutations,
                                    std::optional<OperationId> operation_id) const {
  const Transaction transaction{
      std::move(mutations), operation_id.value_or(pool_.node.CreateOperationId()), pool_.timeout};
  return RunWithRetries([&] { return TryCommit(transaction); }, pool_.timeout);
}

}  // namespace deed
