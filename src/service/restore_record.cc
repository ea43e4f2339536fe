#include "service/restore_record.h"

#include <absl/strings/numbers.h>

#include <memory>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "data/part_encoder.h"
#include "data/staged_upload.h"
#include "node/node_core.h"
#include "runtime/hash.h"

namespace deed {
namespace {

class EmptyUpload final : public StagedUpload {
 public:
  EmptyUpload() { content_.content = std::get<InlinePart>(*PartEncoder({}).Finish()).content; }

  Task<Result<const StagedContent*>> WaitForContent(TimePoint /*deadline*/) override {
    co_return &content_;
  }

 private:
  StagedContent content_;
};

}  // namespace

RestoreRecord::RestoreRecord(NodeCore& core, const RestoreRequest& request)
    : core_(core), request_(request), pool_id_(core.GetStatus().pool_id) {}

Task<Result<std::optional<RestoreReport>>> RestoreRecord::FindEarlierPoint() {
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Part> part, co_await ResolveRecord(ComputePointName()));
  point_version_ = part ? std::optional(part->info.version) : std::nullopt;
  RestoreReport point;
  if (!part || !absl::SimpleAtoi(part->attributes["expiry_time_ms"], &point.expiry_time_ms)) {
    co_return std::optional<RestoreReport>();
  }
  point.revision = part->attributes["revision"];
  co_return std::optional(std::move(point));
}

Task<Status> RestoreRecord::ReadTargetMarker() {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<Part> marker,
                           co_await ResolveRecord(ComputeTargetMarkerName()));
  target_marker_version_ = marker ? std::optional(marker->info.version) : std::nullopt;
  replaces_target_marker_ = true;
  co_return Status();
}

Task<Result<bool>> RestoreRecord::FindCallMarker() {
  if (!request_.call_id || has_call_marker_) {
    co_return false;
  }
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Part> marker,
                           co_await ResolveRecord(ComputeCallMarkerName()));
  if (!marker) {
    co_return false;
  }
  // The first request of a call may select its state by a point, and the others by the revision.
  bool is_same_state = marker->attributes["revision"] == request_.revision;
  if (request_.revision.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(const auto point, co_await FindEarlierPoint());
    is_same_state = marker->attributes["point"] == ComputePointName() ||
                    (point && marker->attributes["revision"] == point->revision);
  }
  if (!is_same_state) {
    co_return MakeError(StatusCode::kOperationIdReused,
                        "the key {} was already used for a restore of another state",
                        request_.call_id.value_or(OperationId()).ToString());
  }
  has_call_marker_ = true;
  co_return true;
}

Task<Status> RestoreRecord::Open(RestoreReport point) {
  if (exists() && point.revision != point_.revision) {
    superseded_record_name_ = ComputeName(point_.revision, start_after_);
  }
  point_ = std::move(point);
  start_after_.clear();
  DEED_CO_RETURN_IF_ERROR(co_await Reload());
  // A request that continues no other one has a record of its own.
  if (!StartsWithRequest() && (request_.restarts || !Covers(request_.start_after))) {
    start_after_ = request_.start_after;
    co_return co_await Reload();
  }
  co_return Status();
}

Task<Status> RestoreRecord::Reload() {
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Part> part,
                           co_await ResolveRecord(ComputeName(point_.revision, start_after_)));
  Attributes attributes = part ? std::move(part->attributes) : Attributes();
  version_ = part ? std::optional(part->info.version) : std::nullopt;
  last_name_ = part ? attributes["last_name"] : start_after_;
  is_finished_ = attributes["is_finished"] == "true";
  is_superseded_ = attributes["is_superseded"] == "true";
  co_return Status();
}

void RestoreRecord::Restart() {
  last_name_ = start_after_;
  is_finished_ = false;
  is_superseded_ = false;
}

std::vector<Mutation> RestoreRecord::CreateMutations(
    const std::optional<std::string>& last_name) const {
  const auto upload = std::make_shared<EmptyUpload>();
  std::vector<Mutation> mutations;
  mutations.emplace_back(Put{.namespace_name = kRestoreNamespace,
                             .name = ComputeName(point_.revision, start_after_),
                             .upload = upload,
                             .if_version = version_,
                             .attributes = {{"last_name", last_name.value_or("")},
                                            {"is_finished", last_name ? "false" : "true"}}});
  if (request_.revision.empty() && !is_point_stored_) {
    mutations.emplace_back(
        Put{.namespace_name = kRestoreNamespace,
            .name = ComputePointName(),
            .upload = upload,
            .if_version = point_version_,
            .attributes = {{"revision", point_.revision},
                           {"expiry_time_ms", std::to_string(point_.expiry_time_ms)}}});
  }
  if (superseded_record_name_ && !is_point_stored_) {
    mutations.emplace_back(Put{.namespace_name = kRestoreNamespace,
                               .name = *superseded_record_name_,
                               .upload = upload,
                               .overwrite = true,
                               .attributes = {{"is_finished", "true"}, {"is_superseded", "true"}}});
  }
  if (request_.call_id && !has_call_marker_) {
    mutations.emplace_back(
        Put{.namespace_name = kRestoreNamespace,
            .name = ComputeCallMarkerName(),
            .upload = upload,
            .overwrite = true,
            .attributes = {{"revision", point_.revision},
                           {"point", request_.revision.empty() ? ComputePointName() : ""}}});
  }
  if (replaces_target_marker_ && !HasCall()) {
    mutations.emplace_back(Put{.namespace_name = kRestoreNamespace,
                               .name = ComputeTargetMarkerName(),
                               .upload = upload,
                               .if_version = target_marker_version_});
  }
  return mutations;
}

void RestoreRecord::RecordCommit(const std::optional<std::string>& last_name,
                                 const Outcome& outcome) {
  version_ = outcome.parts.front().version;
  last_name_ = last_name.value_or("");
  is_finished_ = !last_name;
  has_call_marker_ = request_.call_id.has_value();
  is_point_stored_ = true;
  replaces_target_marker_ = false;
}

// The pool id keeps the records of a backup's source from applying to its destination.
std::string RestoreRecord::ComputeName(std::string_view state, std::string_view start_after) const {
  std::string input;
  for (const std::string_view field :
       {state, start_after, std::string_view(pool_id_), std::string_view(request_.namespace_name),
        std::string_view(request_.to_namespace), std::string_view(request_.prefix)}) {
    input += fmt::format("{}:{}", field.size(), field);
  }
  return EncodeHex(ViewBytes(ComputeSha256(input)));
}

std::string RestoreRecord::ComputeTargetMarkerName() const {
  return EncodeHex(ViewBytes(ComputeSha256("target " + request_.to_namespace)));
}

std::string RestoreRecord::ComputePointName() const {
  return ComputeName(request_.before ? "before " + request_.before->ToString()
                                     : fmt::format("at {}", request_.time_ms.value_or(0)),
                     request_.start_after);
}

std::string RestoreRecord::ComputeCallMarkerName() const {
  return ComputeName("call " + request_.call_id.value_or(OperationId()).ToString(), "");
}

Task<Result<std::optional<Part>>> RestoreRecord::ResolveRecord(std::string name) {
  DEED_CO_ASSIGN_OR_RETURN(
      ResolvedParts parts,
      co_await core_.ResolveParts({kRestoreNamespace, {{std::move(name)}}, request_.timeout}));
  co_return std::move(parts.front());
}

}  // namespace deed
