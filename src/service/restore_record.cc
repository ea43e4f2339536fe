#include "service/restore_record.h"

#include <algorithm>
#include <array>
#include <memory>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/drop_history.h"
#include "catalog/token_codec.h"
#include "data/part_encoder.h"
#include "data/staged_upload.h"
#include "deed/limits.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"
#include "service/part_iterator.h"
#include "service/prefix_index.h"
#include "service/restored_sequences.h"

namespace deed {
namespace {

constexpr const char* kRunAttribute = "run";
constexpr const char* kRecordIdSuffix = "-id";
constexpr const char* kImportNoticeSuffix = "-import";

class EmptyUpload final : public StagedUpload {
 public:
  EmptyUpload() { content_.content = std::get<InlinePart>(*PartEncoder({}).Finish()).content; }

  Task<Result<const StagedContent*>> WaitForContent(TimePoint /*deadline*/) override {
    co_return &content_;
  }

 private:
  StagedContent content_;
};

Task<Status> ReadRecordGeneration(NodeCore& core, TimePoint deadline, uint64_t& generation) {
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                           co_await core.ReadDrops(kRestoreNamespace, deadline));
  generation = GetRestoreRecordGeneration(drops);
  co_return Status();
}

bool HaveSameRevision(const pb::RestoreRun& a, const pb::RestoreRun& b) {
  return a.source_namespace() == b.source_namespace() &&
         a.revision().SerializeAsString() == b.revision().SerializeAsString();
}

// In a split namespace, each search for the state at one time gives another revision.
bool HaveSameState(const pb::RestoreRun& a, const pb::RestoreRun& b) {
  return HaveSameRevision(a, b) || (a.source_namespace() == b.source_namespace() &&
                                    !a.selector().empty() && a.selector() == b.selector());
}

// The digest of a longer prefix does not show whether it starts with `prefix`.
bool MayOverlap(const pb::RestoreRun& run, std::string_view prefix) {
  return GetNameSize(run.prefix_digest()) > prefix.size() ||
         HasPrefixWithDigest(prefix, run.prefix_digest());
}

bool IsFinishedWithoutParts(const pb::RestoreRun& run) {
  return run.is_finished() && run.part_count() == 0;
}

pb::RestoreRun ExtendRun(pb::RestoreRun run, std::span<const PartInfo> parts, bool is_last,
                         uint64_t attributes_digest) {
  DEED_CHECK(!run.is_finished() && (is_last || !parts.empty()));
  if (!parts.empty()) {
    if (run.part_count() == 0) {
      run.set_first_name_digest(ComputeNameDigest(parts.front().name));
    }
    run.set_last_name_digest(ComputeNameDigest(parts.back().name));
    run.set_part_count(run.part_count() + parts.size());
  }
  run.set_is_finished(is_last);
  run.set_attributes_digest(attributes_digest);
  return run;
}

}  // namespace

std::string GetPoolIdBytes(const NodeCore& core) {
  return DecodeHex(core.GetStatus().pool_id).value_or("");
}

std::string FormatSelector(const RestoreRequest& request) {
  if (request.before) {
    return "before " + request.before->ToString();
  }
  return request.time_ms ? fmt::format("at {}", *request.time_ms) : "";
}

// A repair that discards records enters the restore history of their shard (S175).
uint64_t GetRestoreRecordGeneration(const ShardDrops& drops) {
  uint64_t generation = 0;
  for (const pb::RestoreHistory& history : drops.restores) {
    generation += history.index();
  }
  return generation;
}

// The pool id keeps the records of a copied namespace from applying to another pool.
std::string GetRestoreGuardName(const std::string& pool_id_bytes, uint64_t generation,
                                const std::string& target_namespace) {
  return (generation == 0 ? "target-" : fmt::format("target{}-", generation)) +
         EncodeHex(ViewBytes(ComputeSha256(pool_id_bytes + target_namespace)).substr(0, 16));
}

Result<pb::RestoreRun> ParseRestoreRun(const PartInfo& part) {
  pb::RestoreRun run;
  if (!run.ParseFromString(part.attributes.value_or(Attributes())[kRunAttribute])) {
    return MakeError(StatusCode::kCorrupt, "part {} of namespace {} is not a restore's run",
                     QuoteText(part.name), QuoteText(kRestoreNamespace));
  }
  return run;
}

// The new version of the guard refuses the transactions that were planned without the notice.
std::vector<Mutation> CreateImportNotice(const std::string& guard_name) {
  const auto create_put = [](std::string name) {
    return Put{.namespace_name = kRestoreNamespace,
               .name = std::move(name),
               .overwrite = true,
               .is_empty = true};
  };
  return {create_put(guard_name), create_put(guard_name + kImportNoticeSuffix)};
}

RestoreRecord::RestoreRecord(Runtime& runtime, NodeCore& core, const RestoreRequest& request)
    : runtime_(runtime),
      core_(core),
      request_(request),
      pool_id_(GetPoolIdBytes(core)),
      last_name_(request.start_after),
      names_{{ComputeNameDigest(request.start_after), request.start_after}} {
  SelectGeneration(0);
}

void RestoreRecord::SelectGeneration(uint64_t generation) {
  generation_ = generation;
  guard_name_ = GetGuardName(request_.to_namespace);
  id_name_ = guard_name_ + kRecordIdSuffix;
  run_name_ = guard_name_ + "-" + EncodeHex(ViewBytes(runtime_.GenerateBytes<8>()));
  checked_target_.Clear();
}

std::string RestoreRecord::GetGuardName(const std::string& target_namespace) const {
  return GetRestoreGuardName(pool_id_, generation_, target_namespace);
}

Task<Status> RestoreRecord::Load() {
  for (uint64_t generation = 0;; SelectGeneration(generation)) {
    const TimePoint deadline = runtime_.GetTime() + ClampTimeout(request_.timeout);
    std::array reads{LoadParts(), ReadRecordGeneration(core_, deadline, generation)};
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, reads.size(), reads.size(),
                               [&](size_t index) { return std::move(reads.at(index)); }));
    if (generation == generation_) {
      co_return Status();
    }
  }
}

Task<Status> RestoreRecord::LoadParts() {
  PartIterator parts(runtime_, core_, kRestoreNamespace,
                     {.prefix = guard_name_, .limit = kMaxListLimit, .include_attributes = true},
                     request_.timeout);
  versions_.clear();
  runs_.clear();
  unstarted_runs_.clear();
  undo_run_names_.clear();
  while (parts.has_more_pages()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await parts.TakePage());
    for (const PartInfo& part : page) {
      versions_[part.name] = part.version;
      if (part.name == guard_name_ || part.name == id_name_ ||
          part.name == guard_name_ + kImportNoticeSuffix ||
          part.name.starts_with(GetUndoGuardName())) {
        continue;
      }
      DEED_CO_ASSIGN_OR_RETURN(const pb::RestoreRun run, ParseRestoreRun(part));
      (run.sequence() == 0 ? unstarted_runs_ : runs_).push_back({part.name, run});
      if (run.undoes_drop()) {
        undo_run_names_.insert(part.name);
      }
    }
  }
  std::ranges::sort(runs_, std::ranges::greater(), [](const StoredRun& stored) {
    return std::pair(stored.run.sequence(), stored.run.part_count());
  });
  co_return Status();
}

std::optional<RestoreReport> RestoreRecord::FindEarlierPoint() const {
  const std::string selector = FormatSelector(request_);
  std::optional<RestoreReport> point;
  for (const auto& [name, run] : runs_) {
    const bool is_own = name == run_name_ ||
                        (request_.call_id && run.call_id() == ViewBytes(request_.call_id->bytes));
    if (!selector.empty() && run.selector() == selector &&
        run.source_namespace() == request_.namespace_name &&
        (is_own || (!point && !request_.restarts)) &&
        HasPrefixWithDigest(request_.prefix, run.prefix_digest())) {
      point = {.revision = EncodeRevision(run, request_.prefix),
               .expiry_time_ms = run.expiry_time_ms(),
               .state_time_ms = run.state_time_ms()};
    }
  }
  return point;
}

Task<Status> RestoreRecord::SelectRun(RestoreReport point, pb::DropFence fence) {
  const uint64_t other_runs_digest = run_.other_runs_digest();
  DEED_CO_ASSIGN_OR_RETURN(run_, CreateRun(point, std::move(fence)));
  DEED_CO_ASSIGN_OR_RETURN(const StoredRun* continued, co_await FindContinuedRun());
  if (is_run_stored_ && (continued == nullptr || continued->name != run_name_)) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the record of the restore was removed from namespace {}",
                        QuoteText(kRestoreNamespace));
  }
  if (continued == nullptr) {
    DEED_CO_ASSIGN_OR_RETURN(const bool requires_names, co_await ShouldRequireProcessedNames());
    run_.set_requires_processed_names(requires_names);
    run_.set_other_runs_digest(other_runs_digest);
    last_name_ = request_.start_after;
    co_return Status();
  }
  // A request with another key extends a copy, so that the record keeps both keys.
  is_run_stored_ = continued->run.call_id() == run_.call_id();
  run_name_ = is_run_stored_ ? continued->name : run_name_;
  const std::string call_id = std::exchange(run_, continued->run).call_id();
  run_.set_call_id(call_id);
  if (!run_.is_finished()) {
    DEED_CO_ASSIGN_OR_RETURN(last_name_,
                             co_await FindName(run_, request_.prefix, run_.last_name_digest()));
  }
  co_return Status();
}

Result<pb::RestoreRun> RestoreRecord::CreateRun(const RestoreReport& point,
                                                pb::DropFence fence) const {
  pb::RestoreRun run;
  pb::RevisionToken& revision = *run.mutable_revision();
  DEED_ASSIGN_OR_RETURN(
      revision,
      TokenCodec(pool_id_, request_.namespace_name).DecodeRevision("revision", point.revision));
  run.set_is_revision_of_prefix(!revision.prefix().empty());
  revision.clear_prefix();
  run.set_sequence(runs_.empty() ? 1 : runs_.front().run.sequence() + 1);
  run.set_call_id(request_.call_id ? std::string(ViewBytes(request_.call_id->bytes)) : "");
  run.set_source_namespace(request_.namespace_name);
  run.set_selector(FormatSelector(request_));
  for (const StoredRun& other : runs_) {  // The revision may be that of an earlier reply.
    if (run.selector().empty() && HaveSameRevision(other.run, run)) {
      run.set_selector(other.run.selector());
    }
  }
  run.set_expiry_time_ms(point.expiry_time_ms);
  run.set_state_time_ms(point.state_time_ms);
  run.set_prefix_digest(ComputeNameDigest(request_.prefix));
  run.set_start_after_digest(ComputeNameDigest(request_.start_after));
  run.set_restarts(request_.restarts);
  *run.mutable_start_fence() = std::move(fence);
  return run;
}

// Requires that `run_` is the result of CreateRun.
Task<Result<const RestoreRecord::StoredRun*>> RestoreRecord::FindContinuedRun() {
  if (const auto own = std::ranges::find(runs_, run_name_, &StoredRun::name); own != runs_.end()) {
    co_return &*own;
  }
  const StoredRun* predecessor = nullptr;
  for (const StoredRun& stored : runs_) {
    const pb::RestoreRun& run = stored.run;
    const bool has_key = request_.call_id && run.call_id() == run_.call_id() &&
                         run.source_namespace() == run_.source_namespace();
    if (has_key && !HaveSameState(run, run_)) {
      co_return MakeError(StatusCode::kOperationIdReused,
                          "the key {} was already used for a restore of another state",
                          request_.call_id.value_or(OperationId()).ToString());
    }
    if (run.prefix_digest() != run_.prefix_digest()) {
      continue;
    }
    if (has_key) {
      const PartInfo start{.name = request_.start_after};
      bool contains_start = run.start_after_digest() == run_.start_after_digest();
      if (!contains_start && start.name.starts_with(request_.prefix)) {
        DEED_CO_ASSIGN_OR_RETURN(const auto range,
                                 co_await LocateRun(run, {&start, 1}, /*is_last_page=*/false));
        contains_start = range.second > 0;
      }
      if (contains_start) {
        co_return &stored;
      }
    } else if (predecessor == nullptr && !request_.restarts && !run.is_finished() &&
               run.last_name_digest() == run_.start_after_digest() && HaveSameRevision(run, run_)) {
      predecessor = &stored;
    }
  }
  co_return predecessor;
}

// A merge explains an absent name only in a target that has other parts. A repetition of a finished
// restore binds nothing, so its success must mean that the target has the state.
Task<Result<bool>> RestoreRecord::ShouldRequireProcessedNames() {
  bool has_earlier_run = false;
  for (const auto& [name, run] : runs_) {
    if (!request_.restarts && HaveSameState(run, run_)) {
      has_earlier_run = true;
      if (run.is_finished() && HasPrefixWithDigest(request_.prefix, run.prefix_digest()) &&
          (GetNameSize(run.start_after_digest()) == 0 ||
           run.start_after_digest() == run_.start_after_digest())) {
        co_return true;
      }
    }
  }
  if (!has_earlier_run || !request_.keeps_existing) {
    co_return has_earlier_run;
  }
  PartIterator target(runtime_, core_, request_.to_namespace, {.limit = 1}, request_.timeout);
  DEED_CO_ASSIGN_OR_RETURN(const PartInfo* first_part, co_await target.SeekTo(""));
  co_return first_part == nullptr;
}

Task<Result<std::vector<RestoreRecord::NameHistory>>> RestoreRecord::FindHistories(
    std::span<const PartInfo> parts, bool is_last_page) {
  std::vector<NameHistory> histories(parts.size());
  size_t undecided_count = parts.size();
  PrefixIndex index(parts);
  for (auto stored = runs_.begin(); stored != runs_.end() && undecided_count > 0; ++stored) {
    const pb::RestoreRun& run = stored->run;
    if (stored->name == run_name_ || (run_.restarts() && run.sequence() < run_.sequence()) ||
        !HaveSameState(run, run_)) {
      continue;
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const auto range,
        co_await LocateRun(run, index.FindParts(run.prefix_digest()), is_last_page));
    const auto& [scope, processed_count] = range;
    if (run.restarts() && run.sequence() > run_.sequence() && !scope.empty()) {
      co_return MakeError(StatusCode::kPreconditionFailed,
                          "a later call has restarted the restore of part {}",
                          QuoteText(scope.front().name));
    }
    for (size_t offset = 0; offset < (run.restarts() ? scope.size() : processed_count); ++offset) {
      if (NameHistory& history = histories[&scope[offset] - parts.data()];
          history.run == nullptr && history.restart == nullptr) {
        history = offset < processed_count ? NameHistory{&run} : NameHistory{.restart = &run};
        --undecided_count;
      }
    }
  }
  co_return histories;
}

Task<Result<std::pair<std::span<const PartInfo>, size_t>>> RestoreRecord::LocateRun(
    const pb::RestoreRun& run, std::span<const PartInfo> parts, bool is_last_page) {
  if (parts.empty() || run.part_count() == 0) {
    co_return std::pair(parts.first(0), size_t{0});
  }
  if (const std::optional<size_t> count = CountProcessedParts(run, parts, is_last_page)) {
    co_return std::pair(parts, *count);
  }
  const std::string prefix = parts.front().name.substr(0, GetNameSize(run.prefix_digest()));
  DEED_CO_ASSIGN_OR_RETURN(const std::string first_name, co_await FindLowerBound(run, prefix));
  parts = {std::ranges::lower_bound(parts, first_name, {}, &PartInfo::name), parts.end()};
  auto end = parts.end();
  if (!run.is_finished() && !parts.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string last_name,
                             co_await FindName(run, prefix, run.last_name_digest()));
    end = std::ranges::upper_bound(parts, last_name, {}, &PartInfo::name);
  }
  co_return std::pair(parts, static_cast<size_t>(end - parts.begin()));
}

std::optional<size_t> RestoreRecord::CountProcessedParts(const pb::RestoreRun& run,
                                                         std::span<const PartInfo> parts,
                                                         bool is_last_page) {
  if (run.prefix_digest() != run_.prefix_digest() ||
      run.start_after_digest() != run_.start_after_digest() || !HaveSameRevision(run, run_)) {
    return std::nullopt;
  }
  if (run.is_finished()) {
    return parts.size();
  }
  if (run.has_other_listing() || run_.has_other_listing()) {
    return std::nullopt;
  }
  // The state before a drop keeps its revision if a repair discards some of its parts.
  const uint64_t count = run.part_count() - std::min(run.part_count(), run_.part_count());
  const auto last_part = std::ranges::find_if(parts, [&](const PartInfo& part) {
    return ComputeNameDigest(part.name) == run.last_name_digest();
  });
  if (last_part == parts.end() ? count == 0 || (count > parts.size() && !is_last_page)
                               : std::cmp_equal(count, last_part - parts.begin() + 1)) {
    return std::min<size_t>(count, parts.size());
  }
  run_.set_has_other_listing(true);
  return std::nullopt;
}

Task<Result<std::string>> RestoreRecord::FindLowerBound(const pb::RestoreRun& run,
                                                        std::string prefix) {
  if (GetNameSize(run.start_after_digest()) == 0) {
    co_return std::string();
  }
  co_return co_await FindName(run, std::move(prefix), run.first_name_digest());
}

Task<Result<std::string>> RestoreRecord::FindName(const pb::RestoreRun& run, std::string prefix,
                                                  uint64_t digest) {
  // Usually a concurrent request is slightly ahead of this one.
  for (const std::string& start_after : {last_name_, std::string()}) {
    PartIterator parts(
        runtime_, core_, request_.namespace_name,
        {.prefix = prefix, .start_after = start_after, .revision = EncodeRevision(run, prefix)},
        request_.timeout);
    while (!names_.contains(digest) && parts.has_more_pages()) {
      DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> page, co_await parts.TakePage());
      for (const PartInfo& part : page) {
        if (ComputeNameDigest(part.name) == digest) {
          names_[digest] = part.name;
        }
      }
    }
  }
  if (!names_.contains(digest)) {
    co_return MakeError(StatusCode::kPreconditionFailed,
                        "the state has lost a part that bounds the progress of an earlier restore "
                        "into namespace {}; restart the restore",
                        QuoteText(request_.to_namespace));
  }
  co_return names_.at(digest);
}

std::string RestoreRecord::EncodeRevision(const pb::RestoreRun& run,
                                          const std::string& prefix) const {
  pb::RevisionToken revision = run.revision();
  revision.set_prefix(run.is_revision_of_prefix() ? prefix : "");
  return TokenCodec(pool_id_, request_.namespace_name).EncodeRevision(revision);
}

Task<Result<std::optional<std::string>>> RestoreRecord::StartTargetCheck() {
  std::string versions;
  for (const auto& [name, run] : runs_) {
    if (MayOverlap(run, request_.prefix) && !HaveSameRevision(run, run_)) {
      versions += versions_.at(name) + " ";
    }
  }
  const uint64_t digest = ComputeNameDigest(versions);
  if (digest == run_.other_runs_digest()) {
    co_return std::optional<std::string>();
  }
  run_.set_other_runs_digest(digest);
  if (run_.part_count() == 0) {
    co_return std::optional(request_.start_after + '\0');
  }
  DEED_CO_ASSIGN_OR_RETURN(std::string min_name, co_await FindLowerBound(run_, request_.prefix));
  co_return std::optional(std::move(min_name));
}

bool RestoreRecord::IsEarlierRestart(const StoredRun& stored) const {
  return stored.name != run_name_ && stored.run.restarts() && stored.run.part_count() > 0 &&
         HaveSameState(stored.run, run_);
}

const pb::RestoreRun* RestoreRecord::FindEarlierRestart() const {
  const auto stored = std::ranges::find_if(
      runs_, [this](const StoredRun& other) { return IsEarlierRestart(other); });
  return stored == runs_.end() ? nullptr : &stored->run;
}

std::vector<uint64_t> RestoreRecord::FindRestartedPrefixes() const {
  std::vector<uint64_t> prefix_digests;
  for (const StoredRun& stored : runs_) {
    if (IsEarlierRestart(stored)) {
      prefix_digests.push_back(stored.run.prefix_digest());
    }
  }
  return prefix_digests;
}

std::string RestoreRecord::GetImportNoticeVersion() const {
  const auto entry = versions_.find(guard_name_ + kImportNoticeSuffix);
  return entry == versions_.end() ? "" : entry->second;
}

bool RestoreRecord::MayShareSequences(const pb::RestoreRun& run) const {
  const uint64_t min_index = std::min(GetMaxSourceSequence(run), GetMaxSourceSequence(run_));
  const uint64_t max_index = std::max(GetMaxSourceSequence(run), GetMaxSourceSequence(run_));
  const auto has_both_states = [&](const pb::Properties::FormerName& name) {
    return name.namespace_name() == run.source_namespace() && name.base_index() < min_index &&
           max_index <= name.max_index();
  };
  const bool may_copy_other_table =
      run.source_namespace() != run_.source_namespace() ||
      (max_index_of_earlier_table_ > 0 && min_index <= max_index_of_earlier_table_ &&
       std::ranges::none_of(target_properties_.former_names(), has_both_states));
  return run.restarts() && run_.restarts() && !HaveSameState(run, run_) && may_copy_other_table;
}

bool RestoreRecord::HasOtherRestartFromSource() const {
  const auto is_other_restart = [this](const StoredRun& stored) {
    return stored.run.restarts() && stored.run.source_namespace() == run_.source_namespace() &&
           !HaveSameState(stored.run, run_);
  };
  return std::ranges::any_of(runs_, is_other_restart) ||
         std::ranges::any_of(unstarted_runs_, is_other_restart);
}

std::vector<pb::RestoreRun> RestoreRecord::FindRestartsOfOtherTables() const {
  std::vector<pb::RestoreRun> restarts;
  for (const auto& [name, run] : runs_) {
    if (MayShareSequences(run)) {
      restarts.push_back(run);
    }
  }
  return restarts;
}

uint64_t RestoreRecord::ComputeStateDigest() const {
  return ComputeNameDigest(fmt::format("{}:{}{}", run_.source_namespace().size(),
                                       run_.source_namespace(),
                                       run_.revision().SerializeAsString()));
}

uint64_t RestoreRecord::ComputeId() const { return ComputeNameDigest(versions_.at(id_name_)); }

Task<Result<uint64_t>> RestoreRecord::ReadId(std::string target_namespace) const {
  PartIterator parts(runtime_, core_, kRestoreNamespace,
                     {.prefix = GetGuardName(target_namespace) + kRecordIdSuffix, .limit = 1},
                     request_.timeout);
  DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await parts.SeekTo(""));
  co_return part == nullptr ? 0 : ComputeNameDigest(part->version);
}

Task<Result<bool>> RestoreRecord::HasRunOfState(std::string target_namespace) const {
  RestoreRequest request = request_;
  request.to_namespace = std::move(target_namespace);
  RestoreRecord other(runtime_, core_, request);
  DEED_CO_RETURN_IF_ERROR(co_await other.Load());
  co_return std::ranges::any_of(other.runs_, [&](const StoredRun& stored) {
    return HaveSameState(stored.run, run_) && MayOverlap(stored.run, request_.prefix);
  });
}

bool RestoreRecord::IsConflicting(const pb::RestoreRun& run) const {
  return !HaveSameState(run, run_) && !IsFinishedWithoutParts(run);
}

uint64_t RestoreRecord::ComputeConflictingRunsDigest() const {
  std::string versions;
  for (const auto& [name, run] : runs_) {
    if (IsConflicting(run)) {
      versions += versions_.at(name) + " ";
    }
  }
  return ComputeNameDigest(versions);
}

std::optional<pb::RestoreRun::CheckedTarget> RestoreRecord::FindCheckedTarget() const {
  const uint64_t digest = ComputeConflictingRunsDigest();
  if (checked_target_.conflicting_runs_digest() == digest) {
    return checked_target_;
  }
  for (const auto& [name, run] : runs_) {
    if (HaveSameState(run, run_) && run.checked_target().conflicting_runs_digest() == digest) {
      return run.checked_target();
    }
  }
  return std::nullopt;
}

void RestoreRecord::RecordCheckedTarget(std::string revision, bool was_empty) {
  checked_target_.set_revision(std::move(revision));
  checked_target_.set_was_empty(was_empty);
  checked_target_.set_conflicting_runs_digest(ComputeConflictingRunsDigest());
}

std::set<std::string> RestoreRecord::GetOwnGuardNames() const {
  if (!run_.undoes_drop() || !request_.keeps_existing) {
    return {};
  }
  // One byte of a hash bounds the size of the record. A collision only refuses a transaction.
  const auto get_name = [this](std::string_view text) {
    return GetUndoGuardName() + "-" + EncodeHex(ViewBytes(ComputeSha256(text)).substr(0, 1));
  };
  std::set<std::string> names{get_name(std::to_string(ComputeStateDigest()))};
  for (const std::string& text : {run_.selector(), run_.call_id()}) {
    if (!text.empty()) {
      names.insert(get_name(text));
    }
  }
  return names;
}

std::vector<Mutation> RestoreRecord::CreateRegistration() const {
  pb::RestoreRun unstarted;
  unstarted.set_call_id(run_.call_id());
  unstarted.set_prefix_digest(run_.prefix_digest());
  unstarted.set_restarts(run_.restarts());
  unstarted.set_source_namespace(run_.source_namespace());
  *unstarted.mutable_revision() = run_.revision();
  unstarted.set_undoes_drop(run_.undoes_drop());
  const auto upload = std::make_shared<EmptyUpload>();
  const auto create_put = [&](std::string name, bool replaces) {
    return Put{.namespace_name = kRestoreNamespace,
               .name = std::move(name),
               .upload = upload,
               .overwrite = replaces,
               .ignore_existing = !replaces};  // A record of version 0.5 has runs, but no id.
  };
  Put run = create_put(run_name_, /*replaces=*/false);
  run.attributes = {{kRunAttribute, unstarted.SerializeAsString()}};
  const std::set<std::string> own_guard_names = GetOwnGuardNames();
  std::vector<Mutation> mutations{create_put(guard_name_, own_guard_names.empty()), std::move(run),
                                  create_put(id_name_, /*replaces=*/false),
                                  create_put(GetUndoGuardName(), !own_guard_names.empty())};
  for (const std::string& name : own_guard_names) {
    mutations.emplace_back(create_put(name, /*replaces=*/true));
  }
  return mutations;
}

std::vector<Mutation> RestoreRecord::CreateMutations(std::span<const PartInfo> parts, bool is_last,
                                                     uint64_t attributes_digest) const {
  DEED_CHECK(is_registered());
  pb::RestoreRun extended = ExtendRun(run_, parts, is_last, attributes_digest);
  if (!checked_target_.revision().empty()) {
    *extended.mutable_checked_target() = checked_target_;
  }
  std::vector<Mutation> mutations{
      Put{.namespace_name = kRestoreNamespace,
          .name = run_name_,
          .upload = std::make_shared<EmptyUpload>(),
          .if_version = versions_.at(run_name_),
          .attributes = {{kRunAttribute, extended.SerializeAsString()}}},
      Require{kRestoreNamespace, guard_name_, versions_.at(guard_name_)}};
  if (!run_.undoes_drop() && undo_run_names_.contains(run_name_)) {
    // The undos that have loaded the record do not require this run, so it registers again.
    mutations.back() = Put{.namespace_name = kRestoreNamespace,
                           .name = guard_name_,
                           .upload = std::make_shared<EmptyUpload>(),
                           .if_version = versions_.at(guard_name_)};
  }
  std::set<std::string> undo_guard_names = GetOwnGuardNames();
  // A run that has registered in another way may lack them.
  if (undo_guard_names.empty() ||
      !std::ranges::all_of(undo_guard_names,
                           [this](const std::string& name) { return versions_.contains(name); })) {
    undo_guard_names = {GetUndoGuardName()};
  }
  for (const std::string& guard : undo_guard_names) {
    mutations.emplace_back(Require{kRestoreNamespace, guard, versions_.at(guard)});
  }
  PrefixIndex index(parts);
  for (const std::vector<StoredRun>* runs : {&runs_, &unstarted_runs_}) {
    for (const auto& [name, run] : *runs) {
      // The check of the target, and the order of a restart, concern all names with the prefix.
      const bool uses_prefix = !request_.keeps_existing || run_.restarts() || run.restarts();
      // While the rows of each drop return only through its own undo, two undos share no row.
      const bool may_share_rows =
          !run_.restarts() && IsConflicting(run) && !(run.undoes_drop() && run_.undoes_drop());
      // The target has assigned the sequences of both.
      const bool are_own_states = run.source_namespace() == request_.to_namespace &&
                                  request_.namespace_name == request_.to_namespace;
      // S151: the first transaction of a restart fixes its offset.
      const bool may_share_offset =
          (run_.part_count() == 0 && runs == &unstarted_runs_ && MayShareSequences(run)) ||
          (FixesZeroOffset() && !run.restarts() && IsConflicting(run) && !are_own_states);
      if (name != run_name_ && !run.is_finished() &&
          ((uses_prefix ? MayOverlap(run, request_.prefix)
                        : !index.FindParts(run.prefix_digest()).empty()) ||
           may_share_rows || may_share_offset ||
           (request_.call_id && run.call_id() == run_.call_id()))) {
        mutations.emplace_back(Require{kRestoreNamespace, name, versions_.at(name)});
      }
    }
  }
  return mutations;
}

size_t RestoreRecord::RecordCommit(std::span<const PartInfo> parts, bool is_last,
                                   uint64_t attributes_digest, const Outcome& outcome) {
  size_t part_count = 0;
  versions_[run_name_] = outcome.parts.at(part_count++).version;
  if (run_.undoes_drop()) {
    undo_run_names_.insert(run_name_);
  } else if (undo_run_names_.erase(run_name_) > 0) {
    versions_[guard_name_] = outcome.parts.at(part_count++).version;
  }
  run_ = ExtendRun(std::move(run_), parts, is_last, attributes_digest);
  is_run_stored_ = true;
  if (!parts.empty()) {
    names_[run_.last_name_digest()] = last_name_ = parts.back().name;
  }
  return part_count;
}

}  // namespace deed
