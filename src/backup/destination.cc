#include "backup/destination.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "backup/pending_switches.h"
#include "backup/run_roster.h"
#include "backup/source_markers.h"
#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "copy/part_uploader.h"
#include "deed/limits.h"
#include "migration/import_record.h"
#include "routing/writes/operation_validation.h"
#include "runtime/hash.h"
#include "service/restore_record.h"

namespace deed {
namespace {

constexpr const char* kReportName = "completed";
// The report of a run that has switched, or enabled its transactions, and has not completed.
constexpr const char* kSwitchedReportName = "switched";
// Keeps runs, also with --adopt, from overwriting a pool that replaces its source.
constexpr const char* kRecoveryMarkerName = "recovered";
constexpr const char* kReportPath = "report.json";
constexpr const char* kSourceAttribute = "source_pool_id";
constexpr const char* kUrlAttribute = "source_url";
constexpr const char* kEndpointAttribute = "source_endpoint";
constexpr const char* kDirectoryAttribute = "source_directory";
constexpr const char* kMarkerAttribute = "source_marker";

Status CheckCommitted(const Result<Outcome>& outcome, StatusCode refusal_code) {
  return !outcome.ok() || outcome->kind == OutcomeKind::kCommitted
             ? outcome.status()
             : MakeError(refusal_code, "the destination refused a transaction: {}",
                         outcome->message);
}

// The loser of a race for the claim tries again, and so becomes the later run.
Status RequireClaimed(const Result<bool>& is_claimed) {
  return is_claimed.ok() && !*is_claimed
             ? Status(StatusCode::kUnavailable, "other runs keep claiming the destination")
             : is_claimed.status();
}

Result<Put> CreateRecoveryMarker(const NodeClient& pool) {
  DEED_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(pool));
  return Put{kBackupNamespace, kRecoveryMarkerName, std::move(upload), {}, /*overwrite=*/true};
}

bool IsBackupNamespace(std::string_view namespace_name) {
  return namespace_name == kBackupNamespace || namespace_name.starts_with(kAssemblyPrefix);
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

// The records of restores name revisions of their own pool, so they never apply in a backup.
bool IsUserNamespace(std::string_view namespace_name) {
  return !IsBackupNamespace(namespace_name) && !IsMarkerNamespace(namespace_name) &&
         namespace_name != kRestoreNamespace && namespace_name != kDeletionNamespace;
}

std::string GetAssemblyNamespace(std::string_view namespace_name) {
  return kAssemblyPrefix + EncodeHex(ViewBytes(ComputeSha256(namespace_name)));
}

std::string GetStagedName(std::string_view version_digest) {
  return kStagedCopyPrefix + EncodeHex(version_digest);
}

std::string CreateProcessId(Runtime& runtime) {
  return EncodeHex(ViewBytes(runtime.GenerateBytes<8>()));
}

Status MakeLostClaimError() {
  return {StatusCode::kPreconditionFailed,
          "a later backup has claimed the destination, or it is no longer a backup"};
}

Task<Result<std::string>> ReadStoredReport(const NodeClient& pool) {
  return pool.ReadFileOrEmpty(kBackupNamespace, kReportName, kReportPath);
}

Task<Result<std::string>> ReadReportOfContent(const NodeClient& pool) {
  DEED_CO_ASSIGN_OR_RETURN(
      const std::string report,
      co_await pool.ReadFileOrEmpty(kBackupNamespace, kSwitchedReportName, kReportPath));
  co_return report.empty() ? co_await ReadStoredReport(pool) : report;
}

Status RequireCommitted(const Result<Outcome>& outcome) {
  return CheckCommitted(outcome, StatusCode::kPreconditionFailed);
}

Result<std::string> GetBoundVersion(const Result<Outcome>& outcome) {
  DEED_RETURN_IF_ERROR(CheckCommitted(outcome, StatusCode::kUnavailable));
  DEED_CHECK(outcome->parts.size() == 1);
  return outcome->parts.front().version;
}

// Only the address tells the original from a recent copy, which keeps all stored data and
// metadata. A claim of version 0.3 has only the pool id.
Status CheckClaimedSource(Attributes claim, const std::string& pool_id,
                          const SourceLocation& location, bool adopts) {
  // Version 0.4 has stored a remark after the id.
  const std::string claimed_id =
      claim[kSourceAttribute].substr(0, claim[kSourceAttribute].find(' '));
  if (claimed_id != pool_id) {
    return MakeError(StatusCode::kPreconditionFailed,
                     "the destination is a backup of pool {}, not of pool {}",
                     QuoteText(claimed_id), QuoteText(pool_id));
  }
  const bool is_same_store = claim[kEndpointAttribute] == location.endpoint ||
                             (!location.cluster_directory.empty() &&
                              claim[kDirectoryAttribute] == location.cluster_directory);
  if (adopts || claim[kUrlAttribute].empty() ||
      (claim[kUrlAttribute] == location.url && is_same_store)) {
    return {};
  }
  return MakeError(
      StatusCode::kPreconditionFailed,
      "the destination is a backup of {} at {}, and the source may be a copy of that pool; "
      "if it is the original with another URL or endpoint, pass --adopt",
      QuoteText(claim[kUrlAttribute]), QuoteText(claim[kEndpointAttribute]));
}

Task<Status> CheckBackupOfSource(const NodeClient& pool, const NodeClient& source,
                                 const SourceLocation& location) {
  DEED_CO_ASSIGN_OR_RETURN(const auto claim, co_await pool.FindPart(kBackupNamespace, kClaimName));
  if (!claim) {
    co_return MakeLostClaimError();
  }
  co_return CheckClaimedSource(claim->attributes, (co_await source.DescribePool()).id, location,
                               /*adopts=*/false);
}

Task<Status> Destination::Claim(const NodeClient& source, const SourceLocation& location,
                                bool adopts) {
  co_return co_await pool_.RunWithRetries([&]() -> Task<Status> {
    co_return RequireClaimed(
        co_await ClaimIfElected(source, location, adopts, {CreateRosterDrop()}));
  });
}

Task<Result<bool>> Destination::ClaimIfElected(const NodeClient& source,
                                               const SourceLocation& location, bool adopts,
                                               std::vector<Mutation> election) {
  const PoolDescription source_pool = co_await source.DescribePool();
  if (source_pool.id == (co_await pool_.DescribePool()).id) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "the destination is pool {} itself, or a copy of its objects",
                        source_pool.id);
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto claim, co_await pool_.FindPart(kBackupNamespace, kClaimName));
  // A recovery that starts after this read replaces the claim, which refuses this run's.
  DEED_CO_ASSIGN_OR_RETURN(const auto recovery_marker,
                           co_await pool_.FindPart(kBackupNamespace, kRecoveryMarkerName));
  if (recovery_marker) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the destination has been recovered, and a run would undo its changes "
                        "since then; choose another destination");
  }
  // The claim of a recovery that has found none has no attributes.
  claim_attributes_ = claim ? claim->attributes : Attributes();
  DEED_CO_RETURN_IF_ERROR(
      claim_attributes_.empty()
          ? co_await CheckUnclaimedPool(source_pool, adopts)
          : CheckClaimedSource(claim_attributes_, source_pool.id, location, adopts));
  if (const Status status = co_await CheckSourceMarker(source, GetSourceMarker()); !status.ok()) {
    // Later runs remove old markers, so only that of the current claim shows a diverged source.
    DEED_CO_ASSIGN_OR_RETURN(const auto current,
                             co_await pool_.FindPart(kBackupNamespace, kClaimName));
    if (claim && current && claim->info.version == current->info.version) {
      co_return status;
    }
    co_return false;
  }
  claim_attributes_[kSourceAttribute] = source_pool.id;
  claim_attributes_[kUrlAttribute] = location.url;
  claim_attributes_[kEndpointAttribute] = location.endpoint;
  claim_attributes_[kDirectoryAttribute] = location.cluster_directory;
  co_return co_await ReplaceClaim(claim, std::move(election));
}

Task<Status> Destination::ClaimForRecovery(bool keeps_backup) {
  DEED_CO_ASSIGN_OR_RETURN(const bool is_backup, co_await CanHavePendingSwitches(pool_));
  if (!is_backup) {
    co_return Status(StatusCode::kPreconditionFailed,
                     "the pool is no backup, or it has been recovered already");
  }
  co_return co_await pool_.RunWithRetries([&]() -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(const auto claim,
                             co_await pool_.FindPart(kBackupNamespace, kClaimName));
    claim_attributes_ = claim ? claim->attributes : Attributes();
    std::vector<Mutation> mutations{CreateRosterDrop()};
    if (!keeps_backup) {
      DEED_CO_ASSIGN_OR_RETURN(mutations.emplace_back(), CreateRecoveryMarker(pool_));
    }
    co_return RequireClaimed(co_await ReplaceClaim(claim, std::move(mutations)));
  });
}

Task<Result<bool>> Destination::ReplaceClaim(const std::optional<Part>& claim,
                                             std::vector<Mutation> mutations) {
  DEED_CO_ASSIGN_OR_RETURN(mutations.emplace_back(),
                           CreateClaim(claim ? std::optional(claim->info.version) : std::nullopt));
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await pool_.Commit(std::move(mutations)));
  const auto bound = std::ranges::find(outcome.parts, kClaimName, &BoundName::name);
  if (bound == outcome.parts.end()) {
    co_return false;
  }
  claim_version_ = bound->version;
  co_return true;
}

// It has no file, so no lost payload makes a repair remove it.
Result<Put> Destination::CreateClaim(std::optional<std::string> if_version) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(pool_));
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

Task<Status> Destination::RecordSourceMarker(std::string marker_name) {
  claim_attributes_[kMarkerAttribute] = std::move(marker_name);
  DEED_CO_ASSIGN_OR_RETURN(const Put put, CreateClaim(claim_version_));
  const Result<Outcome> outcome = co_await pool_.Commit({put});
  if (outcome.ok() && outcome->mutation_index == 0) {
    co_return MakeLostClaimError();
  }
  DEED_CO_ASSIGN_OR_RETURN(claim_version_, GetBoundVersion(outcome));
  co_return Status();
}

Task<Status> Destination::CheckUnclaimedPool(const PoolDescription& source, bool adopts) const {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<std::string> names, co_await pool_.ListNamespaces(""));
  std::erase_if(names, IsBackupNamespace);
  if (!names.empty() && !adopts) {
    co_return MakeError(
        StatusCode::kPreconditionFailed,
        "the destination is a pool with the namespace {}, and is no backup; if it is "
        "this pool's backup and a repair has discarded its claim, pass --adopt",
        QuoteText(names.front()));
  }
  for (const std::string& name : names) {
    DEED_CO_RETURN_IF_ERROR(co_await pool_.VisitParts(name, {}, CheckBackupOwner));
  }
  // A pool that the backup has created has the settings of the source.
  const uint64_t chunk_bytes = (co_await pool_.DescribePool()).chunk_bytes;
  if (chunk_bytes != source.chunk_bytes) {
    co_return MakeError(
        StatusCode::kPreconditionFailed,
        "the destination is a pool with a chunk size of {} bytes instead of {}, so its "
        "parts would have other manifest ids",
        chunk_bytes, source.chunk_bytes);
  }
  co_return Status();
}

Task<Status> Destination::CheckClaim() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto claim, co_await pool_.FindPart(kBackupNamespace, kClaimName));
  const bool is_own_claim = claim && claim->info.version == claim_version_;
  co_return is_own_claim ? Status() : MakeLostClaimError();
}

Task<Result<Put>> Destination::CreateRecord(std::string name, std::string path,
                                            std::string content) const {
  const Cord bytes(std::move(content));
  const auto upload_file = [&] { return PartUploader::UploadFile(pool_, path, bytes); };
  DEED_CO_ASSIGN_OR_RETURN(Upload upload, co_await pool_.RunWithRetries(upload_file));
  co_return Put{kBackupNamespace, std::move(name), std::move(upload), {}, /*overwrite=*/true};
}

Task<Status> Destination::CommitFenced(std::vector<Mutation> mutations,
                                       std::optional<OperationId> operation_id) const {
  co_return RequireCommitted(co_await TryCommitFenced(std::move(mutations), operation_id));
}

Task<Result<Outcome>> Destination::TryCommitFenced(std::vector<Mutation> mutations,
                                                   std::optional<OperationId> operation_id) const {
  DEED_CHECK(!claim_version_.empty());
  mutations.insert(mutations.begin(), Require{kBackupNamespace, kClaimName, claim_version_});
  Result<Outcome> outcome = co_await pool_.Commit(std::move(mutations), operation_id);
  if (outcome.ok() && outcome->mutation_index == 0) {
    pool_.runtime().Count<"backup.fenced_commits">();
    co_return MakeLostClaimError();
  }
  if (outcome.ok() && outcome->mutation_index) {
    --*outcome->mutation_index;
  }
  co_return outcome;
}

Task<Status> Destination::ClearAssembly(std::string namespace_name) const {
  const Status status = co_await pool_.VisitParts(namespace_name, {}, CheckBackupOwner);
  co_return status.ok() ? co_await CommitFenced({Drop{namespace_name, "", /*is_permanent=*/true}})
                        : AddContext(status, "namespace " + QuoteText(namespace_name));
}

// Nothing renews the view, so its lease ends it.
Task<Status> Destination::RetainState(std::string namespace_name) const {
  if (undo_period_ == 0ms || !IsUserNamespace(namespace_name)) {
    co_return Status();
  }
  const Result<View> view =
      co_await pool_.RunWithRetries([&] { return pool_.OpenView(namespace_name, undo_period_); });
  if (view.code() == StatusCode::kTooLarge) {
    co_return MakeError(view.code(),
                        "cannot keep the previous state in the destination: {}; release some of "
                        "them, and shorten --undo-period",
                        view.status().message())
        .WithDetail(ViewLimitReached{});
  }
  co_return view.status();
}

// Versions 0.3 and 0.4 have copied them, and they may have the name of an erased part.
Task<Status> Destination::RemoveRestoreRecords() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto record, co_await pool_.FindFirstPart(kRestoreNamespace, {}));
  if (!record) {
    co_return Status();
  }
  // After a refusal, they are those of a restore in the destination, or the claim is lost.
  const Status status = co_await CommitFenced({CreateOwnPartsDrop(kRestoreNamespace)});
  co_return status.code() == StatusCode::kPreconditionFailed ? Status() : status;
}

Task<Result<Put>> Destination::CreateSwitchedReport(std::string report) const {
  return CreateRecord(kSwitchedReportName, kReportPath, std::move(report));
}

Task<Status> Destination::CompleteRun(std::string report) const {
  DEED_CO_RETURN_IF_ERROR(co_await RemoveRestoreRecords());
  DEED_CO_ASSIGN_OR_RETURN(const Put record,
                           co_await CreateRecord(kReportName, kReportPath, std::move(report)));
  DEED_CO_RETURN_IF_ERROR(co_await CommitFenced(
      {record, Remove{kBackupNamespace, kSwitchedReportName, {}, /*ignore_missing=*/true}}));
  DEED_CO_RETURN_IF_ERROR(
      co_await CommitFenced({Drop{kBackupNamespace, kStagedCopyPrefix, /*is_permanent=*/true}}));
  co_return co_await RemoveAssembledStates();
}

Task<Status> Destination::EndBackup() const {
  DEED_CO_RETURN_IF_ERROR(co_await RemoveAssembledStates());
  DEED_CO_ASSIGN_OR_RETURN(const Put marker, CreateRecoveryMarker(pool_));
  const auto list_state = [&] {
    return pool_.ListParts(kBackupNamespace, {.limit = kMaxListLimit, .delimiter = "/"});
  };
  DEED_CO_ASSIGN_OR_RETURN(PartPage state, co_await pool_.RunWithRetries(list_state));
  std::vector<Mutation> mutations;
  for (const PartInfo& info : state.parts) {
    mutations.emplace_back(Remove{kBackupNamespace, info.name, {}, /*ignore_missing=*/true});
  }
  // The pool's own backups need the markers that it has as their source.
  std::erase(state.common_prefixes, kSourceMarkerPrefix);
  // S161: a run may stage its first copy after the listing.
  std::erase(state.common_prefixes, kStagedCopyPrefix);
  state.common_prefixes.emplace_back(kStagedCopyPrefix);
  for (const std::string& prefix : state.common_prefixes) {
    mutations.emplace_back(Drop{kBackupNamespace, prefix, /*is_permanent=*/true});
  }
  mutations.emplace_back(marker);
  co_return co_await CommitFenced(std::move(mutations));
}

Task<Status> Destination::RemoveAssembledStates() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto assembly_names,
                           co_await pool_.ListNamespaces(kAssemblyPrefix));
  for (const std::string& name : assembly_names) {
    DEED_CO_RETURN_IF_ERROR(co_await ClearAssembly(name));
    // A transfer leaves the properties of its table here. A split assembly must keep its delimiter.
    DEED_CO_ASSIGN_OR_RETURN(auto stored, co_await pool_.FindProperties(name));
    if (stored && !std::exchange(stored->properties.attributes, {}).empty()) {
      const SetProperties set{
          .namespace_name = name, .properties = stored->properties, .overwrite = true};
      DEED_CO_RETURN_IF_ERROR(co_await CommitFenced({set}));
    }
  }
  co_return Status();
}

}  // namespace deed
