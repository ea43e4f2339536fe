#include "catalog/planner.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/name_hash.h"
#include "base/names.h"
#include "catalog/change_index.h"
#include "catalog/draft.h"
#include "catalog/drop_history.h"
#include "catalog/file_list.h"
#include "catalog/manifest.h"
#include "catalog/properties.h"
#include "catalog/purge_plan.h"
#include "catalog/refusal.h"
#include "catalog/resolved_size.h"
#include "catalog/restore_history.h"
#include "catalog/sequence_reservation.h"
#include "catalog/shard_map.h"
#include "catalog/used_names.h"
#include "catalog/work_budget.h"
#include "deed/limits.h"
#include "format/principal.h"
#include "format/shard_name.h"
#include "format/wire.h"

namespace deed {
namespace {

std::string EncodeAttributes(const pb::Mutation& mutation) {
  std::string bytes;
  for (const pb::Attribute& attribute : mutation.attributes()) {
    AppendField(pb::Part::kAttributesFieldNumber, attribute, bytes);
  }
  return bytes;
}

// Returns the attributes of `clone`, and that of `source` with `kept_key` if they leave room for
// it.
std::string EncodeClonedAttributes(const pb::Mutation& clone, const PartFields& source,
                                   const std::string& kept_key) {
  pb::Part original;
  if (kept_key.empty() || !original.ParseFromArray(source.attributes.data(),
                                                   static_cast<int>(source.attributes.size()))) {
    return EncodeAttributes(clone);
  }
  const auto kept = std::ranges::find(original.attributes(), kept_key, &pb::Attribute::key);
  const auto next = std::ranges::lower_bound(clone.attributes(), kept_key, {}, &pb::Attribute::key);
  if (kept == original.attributes().end() ||
      (next != clone.attributes().end() && next->key() == kept_key)) {
    return EncodeAttributes(clone);
  }
  pb::Mutation merged;
  merged.mutable_attributes()->Add(clone.attributes().begin(), next);
  *merged.add_attributes() = *kept;
  merged.mutable_attributes()->Add(next, clone.attributes().end());
  size_t size_bytes = 0;
  for (const pb::Attribute& attribute : merged.attributes()) {
    size_bytes += attribute.key().size() + attribute.value().size();
  }
  return EncodeAttributes(size_bytes <= kMaxAttributeBytes ? merged : clone);
}

Refusal RefuseForMemory() {
  return {pb::Receipt::MEMORY_LIMIT,
          "the manifests need more memory than the memory-limit of the leader permits; raise that "
          "limit, divide the transaction, or replace its snapshot with a restore"};
}

// A step that exceeds the work budget returns early, and Plan then discards the drafts.
class Planner {
 public:
  Planner(const pb::Operation& operation, const PlannerInput& input, WorkBudget work)
      : operation_(operation), input_(input), work_(work) {
    DEED_CHECK(input.namespaces.contains(input.home));
    for (const auto& [name, view] : input.namespaces) {
      drafts_.try_emplace(name, name, view, *input.blocks);
    }
  }

  std::optional<std::vector<Change>> Plan() {
    receipt_.set_operation_id(operation_.operation_id());
    receipt_.set_principal(operation_.principal());
    receipt_.set_mutation_digest(operation_.mutation_digest());
    receipt_.set_content_digest(operation_.content_digest());
    *receipt_.mutable_upload_digests() = operation_.upload_digests();
    if (!operation_.mutations().empty()) {
      receipt_.set_first_name_hash(HashName(FindFirstName(operation_, input_.home)));
    } else if (operation_.has_claim()) {
      *receipt_.mutable_claim() = operation_.claim();
      receipt_.set_first_name_hash(operation_.claimed_name_hash());
    }
    MaybeRefusal refusal = ApplyMutations();
    if (work_.IsExceeded()) {
      return std::nullopt;
    }
    if (refusal) {
      receipt_.clear_bound_names();
      receipt_.clear_dropped_prefix_digests();
      receipt_.set_refusal(refusal->reason);
      receipt_.set_message(std::move(refusal->message));
    } else {
      if (input_.prior_index) {
        receipt_.set_prior_index(*input_.prior_index);
      } else {
        receipt_.set_time_ms(input_.time_ms);
      }
      // The home is the least mutated namespace, so in reverse order its changes come last.
      for (auto& [name, draft] : std::views::reverse(drafts_)) {
        draft.MoveChangesTo(changes_, input_.time_ms, input_.max_parts_per_change);
      }
    }
    if (changes_.empty() ||
        GetNamespaceOfShard(changes_.back().header.namespace_name()) != input_.home) {
      changes_.push_back(drafts_.at(input_.home).CreateChange(input_.time_ms));
    }
    if (const pb::Change& header = changes_.back().header; header.last_index() > 0) {
      receipt_.set_last_index(header.last_index());
      receipt_.set_shard_number(GetShardNumber(header.namespace_name()));
    }
    *changes_.back().header.mutable_receipt() = std::move(receipt_);
    const auto copy_digests = GetRestoredStateDigests(operation_);
    std::set<std::string> extended_shards;  // Their first change may have only removals.
    for (const Change& change : changes_) {
      if (!copy_digests.empty() && IsVisibleChange(change.header) && !change.added.empty()) {
        extended_shards.insert(change.header.namespace_name());
      }
    }
    for (Change& change : changes_) {
      if (IsVisibleChange(change.header) && !change.header.has_receipt()) {
        change.header.set_operation_id(operation_.operation_id());
        change.header.set_principal(operation_.principal());
      }
      if (IsVisibleChange(change.header) &&
          extended_shards.contains(change.header.namespace_name())) {
        const auto digest = copy_digests.find(GetNamespaceOfShard(change.header.namespace_name()));
        change.header.set_restored_state_digest(digest == copy_digests.end() ? 0 : digest->second);
        change.header.set_restore_record_id(
            digest == copy_digests.end() ? 0 : operation_.drop_fence().restore_record_id());
      }
    }
    return SpendOnRemovedParts() ? std::optional(std::move(changes_)) : std::nullopt;
  }

 private:
  // The record repeats their manifests.
  bool SpendOnRemovedParts() {
    size_t manifest_bytes = 0;
    for (const Change& change : changes_) {
      for (const PartPointer& part : change.removed) {
        manifest_bytes += GetPlainBytes(*part);
      }
    }
    return work_.SpendOnCopying(manifest_bytes);
  }

  MaybeRefusal ApplyMutations() {
    if (operation_.mutations().empty()) {
      return Refusal{pb::Receipt::ABORTED, "the operation was aborted"};
    }
    if (input_.exceeds_memory_limit) {
      return RefuseForMemory();
    }
    if (IsSequenceReservation(operation_)) {
      Draft& target = drafts_.at(operation_.drop_fence().namespace_name());
      target.KeepSequence(operation_.drop_fence().max_copied_sequence());
      target.MarkWritten();
      return std::nullopt;
    }
    const auto is_lost = [](const pb::Mutation& mutation) {
      return mutation.has_upload() && !mutation.has_content();
    };
    if (std::ranges::any_of(operation_.mutations(), is_lost)) {
      return Refusal{pb::Receipt::UPLOAD_LOST,
                     "an upload is unknown or was lost; stage it again and use a new operation id"};
    }
    if (std::ranges::any_of(std::views::values(input_.namespaces),
                            &NamespaceView::violates_drop_fence)) {
      return Refusal{pb::Receipt::VERSION_MISMATCH,
                     "the target of the restore has had a drop, a split or a join"};
    }
    if (const auto target = drafts_.find(operation_.drop_fence().namespace_name());
        target != drafts_.end() && FormatPropertiesVersion(target->second.properties()) !=
                                       operation_.drop_fence().properties_version()) {
      return Refusal{pb::Receipt::VERSION_MISMATCH,
                     "the properties of the target of the restore have changed"};
    }
    if (input_.exceeds_index_limit) {
      return Refusal{pb::Receipt::INVALID_MANIFEST,
                     fmt::format("the rename or the exchange would raise the sequences above {}",
                                 kMaxSequence / 2)};
    }
    if (const auto target = drafts_.find(operation_.drop_fence().namespace_name());
        target != drafts_.end()) {
      target->second.KeepSequence(operation_.drop_fence().max_copied_sequence());
    }
    if (MaybeRefusal refusal = CheckGatewayOperation()) {
      return refusal;
    }
    work_.SpendOnParts(operation_.mutations_size());
    for (int index = 0; index < operation_.mutations_size() && !work_.IsExceeded(); ++index) {
      MaybeRefusal refusal = ApplyMutation(index);
      if (refusal && (refusal->reason != pb::Receipt::ALREADY_EXISTS ||
                      !operation_.mutations(index).ignore_existing())) {
        receipt_.set_mutation_index(index);
        return refusal;
      }
    }
    UpdateDeletionMarkers();
    return std::nullopt;
  }

  MaybeRefusal CheckGatewayOperation() const {
    if (!operation_.principal().starts_with(kGatewayPrincipalPrefix)) {
      return std::nullopt;
    }
    for (const pb::Mutation& mutation : operation_.mutations()) {
      // The gateway moves parts only out of its own namespaces.
      const std::string& name = mutation.target_namespace().empty() ? mutation.source_namespace()
                                                                    : mutation.target_namespace();
      if (MaybeRefusal refusal = CheckGatewayMayChange(name, drafts_.at(name));
          refusal && mutation.type() != pb::Mutation::REQUIRE) {
        return refusal;
      }
    }
    return std::nullopt;
  }

  // S144. The operation has locked the markers if it may delete a namespace or create one again.
  void UpdateDeletionMarkers() {
    const auto entry = drafts_.find(kDeletionNamespace);
    if (entry == drafts_.end() ||
        !input_.namespaces.at(kDeletionNamespace).has_provisional_indexes) {
      return;
    }
    Draft& markers = entry->second;
    for (const std::string& name : GetNamespacesWithNewProperties(operation_)) {
      const bool is_deleted = drafts_.at(name).properties().is_deleted();
      if (is_deleted && markers.FindPart(name) == nullptr) {
        const pb::Content content = *BuildContent({}, {});
        Bind(markers, {.name = name, .content = GetContentFields(content, span_buffer_)});
      } else if (!is_deleted && markers.FindPart(name) != nullptr) {
        markers.Remove(name);
      }
    }
  }

  MaybeRefusal ApplyMutation(int index) {
    const pb::Mutation& mutation = operation_.mutations(index);
    if (UsesProperties(mutation)) {
      return ApplyPropertyMutation(mutation, index);
    }
    if (IsTransfer(mutation)) {
      return ApplyTransferMutation(mutation, index);
    }
    if (const std::string& target = mutation.target_namespace(); !target.empty()) {
      if (MaybeRefusal refusal = CheckNotDeleted(target, drafts_.at(target))) {
        return refusal;
      }
    }
    switch (mutation.type()) {
      case pb::Mutation::PUT:
        return ApplyPut(mutation);
      case pb::Mutation::DROP:
      case pb::Mutation::CONDITIONAL_DROP:
        return ApplyDrop(mutation);
      case pb::Mutation::SNAPSHOT:
        return ApplySnapshot(mutation, index);
      case pb::Mutation::CONCATENATE:
        return ApplyConcatenate(mutation);
      default:
        return ApplyToSourcePart(mutation, index);
    }
  }

  MaybeRefusal ApplyPropertyMutation(const pb::Mutation& mutation, int index) {
    Draft& draft = drafts_.at(mutation.source_namespace());
    if (MaybeRefusal refusal = ApplyToProperties(operation_, index, draft)) {
      return refusal;
    }
    if (mutation.type() == pb::Mutation::SET_PROPERTIES) {
      AddBoundName(mutation.source_namespace(), "", draft.properties().version());
    }
    return IsDrop(mutation) ? ApplyDrop(mutation) : std::nullopt;
  }

  MaybeRefusal ApplyTransferMutation(const pb::Mutation& mutation, int index) {
    if (MaybeRefusal refusal =
            ApplyTransfer(operation_, index, drafts_.at(mutation.source_namespace()),
                          drafts_.at(mutation.target_namespace()))) {
      return refusal;
    }
    for (const std::string& name : {mutation.source_namespace(), mutation.target_namespace()}) {
      if (const Draft& draft = drafts_.at(name); draft.Exists()) {
        AddBoundName(name, "", draft.properties().version());
      }
    }
    return std::nullopt;
  }

  MaybeRefusal ApplyPut(const pb::Mutation& mutation) {
    MaybeRefusal refusal;
    if (mutation.has_if_version()) {
      refusal =
          CheckPresent(drafts_.at(mutation.target_namespace()).FindPart(mutation.target_name()),
                       mutation, mutation.target_namespace(), mutation.target_name());
    } else {
      refusal = CheckTargetAbsent(mutation);
    }
    if (!refusal) {
      BindTarget(mutation, GetContentFields(mutation.content(), span_buffer_),
                 EncodeAttributes(mutation), mutation.ttl_ms());
    }
    return refusal;
  }

  // Applies a REQUIRE, a REMOVE, a RENAME or a CLONE.
  MaybeRefusal ApplyToSourcePart(const pb::Mutation& mutation, int index) {
    PartPointer source;
    if (const auto copied = input_.copied_parts.find(index); copied == input_.copied_parts.end()) {
      source = drafts_.at(mutation.source_namespace()).FindPart(mutation.source_name());
    } else if (!copied->second.empty()) {
      source = copied->second.front();
    }
    if (source == nullptr && mutation.ignore_missing()) {
      const std::string& name = mutation.source_namespace();
      return operation_.requires_undeleted_sources() && mutation.type() == pb::Mutation::REMOVE
                 ? CheckNotDeleted(name, drafts_.at(name))
                 : std::nullopt;
    }
    const pb::Mutation::Type type = mutation.type();
    MaybeRefusal refusal;
    if (source == nullptr && type == pb::Mutation::REQUIRE &&
        operation_.requires_undeleted_sources()) {
      refusal =
          CheckNotDeleted(mutation.source_namespace(), drafts_.at(mutation.source_namespace()));
    }
    if (!refusal) {
      refusal = CheckPresent(source, mutation, mutation.source_namespace(), mutation.source_name());
    }
    if (!refusal && type != pb::Mutation::REQUIRE) {
      refusal = SpendOnSource(*source);
    }
    if (!refusal && (type == pb::Mutation::RENAME || type == pb::Mutation::CLONE)) {
      refusal = CopyToTarget(
          mutation,
          *(input_.copied_parts.contains(index) ? source : PrepareForCopy(mutation, source)));
    }
    if (!refusal && (type == pb::Mutation::RENAME || type == pb::Mutation::REMOVE)) {
      drafts_.at(mutation.source_namespace()).Remove(mutation.source_name());
    }
    return refusal;
  }

  MaybeRefusal SpendOnSource(const SerializedPart& source) {
    return source_budget_.Spend(source) ? MaybeRefusal(RefuseForMemory()) : std::nullopt;
  }

  MaybeRefusal CopyToTarget(const pb::Mutation& mutation, const SerializedPart& source) {
    if (MaybeRefusal refusal = CheckTargetAbsent(mutation)) {
      return refusal;
    }
    if (MaybeRefusal refusal = copy_budget_.Spend(source)) {
      return refusal;
    }
    const PartFields fields = GetFieldsForCopy(source, span_buffer_);
    const std::string attributes =
        mutation.replaces_attributes()
            ? EncodeClonedAttributes(mutation, fields, operation_.kept_attribute_key())
            : std::string(fields.attributes);
    const uint64_t ttl_ms = mutation.type() == pb::Mutation::CLONE && operation_.clears_clone_ttls()
                                ? 0
                                : fields.ttl_ms;
    if (!mutation.has_upload() && mutation.remove_paths().empty()) {
      BindTarget(mutation, fields.content, attributes, ttl_ms);
      return std::nullopt;
    }
    if (!work_.SpendOnRebuilding(GetPlainBytes(source) + GetPlainBytes(mutation.content().files()) +
                                 mutation.ByteSizeLong() - mutation.content().files().size())) {
      return std::nullopt;
    }
    const Result<pb::Content> derived =
        DeriveContent(SerializePart(fields)->DecodeContent(), mutation.content(),
                      {mutation.remove_paths().begin(), mutation.remove_paths().end()});
    if (!derived.ok()) {
      return Refusal{derived.code() == StatusCode::kNotFound ? pb::Receipt::NOT_FOUND
                                                             : pb::Receipt::INVALID_MANIFEST,
                     derived.status().message()};
    }
    if (MaybeRefusal refusal = CheckResolvedSize(*derived)) {
      return refusal;
    }
    BindTarget(mutation, GetContentFields(*derived, span_buffer_), attributes, ttl_ms);
    return std::nullopt;
  }

  // The encoder applies the same limit to an upload.
  MaybeRefusal CheckResolvedSize(const pb::Content& content) const {
    if (input_.max_resolved_bytes == UINT64_MAX) {
      return std::nullopt;
    }
    const Result<pb::FileList> files = DecodeFiles(content);
    DEED_CHECK(files.ok());
    if (EstimateResolvedBytes(kMaxPartNameBytes, *files, content.spans_size()) <=
        input_.max_resolved_bytes) {
      return std::nullopt;
    }
    return Refusal{pb::Receipt::MEMORY_LIMIT,
                   fmt::format("a resolve of the new part, which has {} files, needs more than the "
                               "{} bytes that the memory-limit of its leader permits",
                               files->files_size(), input_.max_resolved_bytes)};
  }

  MaybeRefusal ApplyConcatenate(const pb::Mutation& mutation) {
    Draft& draft = drafts_.at(mutation.source_namespace());
    std::vector<PartPointer> parts;
    std::vector<pb::Content> contents;
    for (const pb::Mutation::Source& source : mutation.sources()) {
      const PartPointer& part = parts.emplace_back(draft.FindPart(source.name()));
      if (MaybeRefusal refusal =
              CheckPresent(part, source, mutation.source_namespace(), source.name())) {
        return refusal;
      }
      if (MaybeRefusal refusal =
              copy_budget_.Spend(*part).or_else([&] { return SpendOnSource(*part); })) {
        return refusal;
      }
      if (!work_.SpendOnRebuilding(GetPlainBytes(*part))) {
        return std::nullopt;
      }
      contents.push_back(
          SerializePart(GetFieldsForCopy(*PrepareForCopy(mutation, part), span_buffer_))
              ->DecodeContent());
      draft.Remove(source.name());
    }
    if (MaybeRefusal refusal = CheckTargetAbsent(mutation)) {
      return refusal;
    }
    const Result<pb::Content> joined = ConcatenateContents(contents);
    if (!joined.ok()) {
      return Refusal{pb::Receipt::INVALID_MANIFEST, joined.status().message()};
    }
    if (MaybeRefusal refusal = CheckResolvedSize(*joined)) {
      return refusal;
    }
    BindTarget(mutation, GetContentFields(*joined, span_buffer_),
               parts.front()->GetFields().attributes, /*ttl_ms=*/0);
    return std::nullopt;
  }

  bool IsSoleMutationOfNamespace(const pb::Mutation& drop) const {
    const auto uses_namespace = [&](const pb::Mutation& mutation) {
      return mutation.source_namespace() == drop.source_namespace() ||
             mutation.target_namespace() == drop.source_namespace();
    };
    return std::ranges::count_if(operation_.mutations(), uses_namespace) == 1;
  }

  MaybeRefusal CheckOwners(const pb::Mutation& drop, const Draft& draft) {
    if (drop.if_owner_prefix().empty()) {
      return std::nullopt;
    }
    const std::vector<PartPointer> parts =
        draft.GetParts(drop.source_name(), work_.max_part_count());
    work_.SpendOnParts(parts.size());
    const auto has_expected_owner = [&](const PartPointer& part) {
      return part->GetFields().owner.starts_with(drop.if_owner_prefix());
    };
    if (std::ranges::all_of(parts, has_expected_owner)) {
      return std::nullopt;
    }
    return Refusal{
        pb::Receipt::VERSION_MISMATCH,
        fmt::format("namespace {} has a part whose owner does not start with {}",
                    QuoteText(drop.source_namespace()), QuoteText(drop.if_owner_prefix()))};
  }

  MaybeRefusal ApplyDrop(const pb::Mutation& mutation) {
    Draft& draft = drafts_.at(mutation.source_namespace());
    if (MaybeRefusal refusal = CheckOwners(mutation, draft)) {
      return refusal;
    }
    draft.RecordDrop(mutation.source_name());
    if (mutation.source_namespace() == input_.home) {
      receipt_.add_dropped_prefix_digests(ComputeNameDigest(mutation.source_name()));
    }
    if (!mutation.is_permanent() &&
        (UsesProperties(mutation) || !draft.GetParts(mutation.source_name(), 0).empty() ||
         draft.HasUndoWithin(mutation.source_name()))) {
      draft.AddUndo(operation_.operation_id(), mutation.source_name(),
                    UnbindsNameBesideDrop(operation_, mutation));
    }
    if (IsSoleMutationOfNamespace(mutation) &&
        ShouldDeferDrop(draft.table(), mutation.source_name(), input_.max_parts_per_change,
                        *input_.blocks)) {
      draft.DeferDrop(mutation.source_name());
      return std::nullopt;
    }
    const std::vector<PartPointer> parts =
        draft.GetParts(mutation.source_name(), work_.max_part_count());
    work_.SpendOnParts(parts.size());
    for (const PartPointer& part : parts) {
      draft.Remove(part->name());
    }
    return std::nullopt;
  }

  MaybeRefusal ApplySnapshot(const pb::Mutation& mutation, int index) {
    const std::string& source = mutation.source_namespace();
    Draft& target = drafts_.at(mutation.target_namespace());
    if (!target.GetParts("", 0).empty()) {
      return Refusal{
          pb::Receipt::ALREADY_EXISTS,
          fmt::format("namespace {} is not empty", QuoteText(mutation.target_namespace()))};
    }
    const auto copied = input_.copied_parts.find(index);
    const bool is_local = copied == input_.copied_parts.end();
    if (is_local ? !drafts_.at(source).Exists() : input_.absent_sources.contains(source)) {
      return RefuseAbsentNamespace(source);
    }
    if (!is_local) {
      return CopyParts(copied->second, target);
    }
    std::vector<PartPointer> parts = drafts_.at(source).GetParts("", work_.max_part_count());
    return CopyParts(parts, target, &mutation);
  }

  // S123. `part` is from the draft of the source. Its state does not cover this operation's parts.
  PartPointer PrepareForCopy(const pb::Mutation& mutation, PartPointer part) const {
    const Draft& source = drafts_.at(mutation.source_namespace());
    const auto& erasure = source.table().erasure();
    return erasure && !source.HasBound(part) ? AddErasedEpochs(*erasure, std::move(part)) : part;
  }

  // `local_snapshot` is null if another leader has read `parts`.
  MaybeRefusal CopyParts(const std::vector<PartPointer>& parts, Draft& target,
                         const pb::Mutation* local_snapshot = nullptr) {
    work_.SpendOnParts(parts.size());
    // S153: the versions stay close together, since a transfer may add their range to the indexes.
    for (const PartPointer& part : parts) {
      target.KeepSequence(part->GetFields().GetSequence());
    }
    for (auto part = parts.begin(); part != parts.end() && !work_.IsExceeded(); ++part) {
      if (MaybeRefusal refusal = has_snapshot_ ? snapshot_budget_.Spend(**part) : std::nullopt) {
        return refusal;
      }
      const PartPointer source =
          local_snapshot == nullptr ? *part : PrepareForCopy(*local_snapshot, *part);
      PartFields fields = GetFieldsForCopy(*source, span_buffer_, /*is_snapshot=*/true);
      fields.sequence = fields.GetSequence();
      Bind(target, fields);
    }
    target.MarkWritten();  // The snapshot of an empty table can be restored.
    has_snapshot_ = true;
    return std::nullopt;
  }

  MaybeRefusal CheckTargetAbsent(const pb::Mutation& mutation) {
    if (mutation.overwrite() ||
        drafts_.at(mutation.target_namespace()).FindPart(mutation.target_name()) == nullptr) {
      return std::nullopt;
    }
    return Refusal{
        pb::Receipt::ALREADY_EXISTS,
        DescribePart(mutation.target_namespace(), mutation.target_name()) + " already exists"};
  }

  void BindTarget(const pb::Mutation& mutation, const ContentFields& content,
                  std::string_view attributes, uint64_t ttl_ms) {
    const PartFields fields{.name = mutation.target_name(),
                            .content = content,
                            .attributes = attributes,
                            .ttl_ms = ttl_ms,
                            .sequence = mutation.sequence()};
    AddBoundName(mutation.target_namespace(), mutation.target_name(),
                 Bind(drafts_.at(mutation.target_namespace()), fields), fields.sequence);
  }

  void AddBoundName(const std::string& namespace_name, const std::string& name, pb::Version version,
                    uint64_t sequence = 0) {
    pb::Receipt::BoundName& bound = *receipt_.add_bound_names();
    if (namespace_name != input_.home) {
      bound.set_namespace_name(namespace_name);
    }
    bound.set_name(name);
    bound.set_sequence(sequence);
    *bound.mutable_version() = std::move(version);
  }

  pb::Version Bind(Draft& draft, PartFields fields) {
    work_.SpendOnCopying(GetPlainBytes(fields.content.files) + fields.content.spans.size() +
                         fields.attributes.size());
    fields.owner = operation_.owner();
    fields.operation_id = operation_.operation_id();
    fields.commit_time_ms = input_.time_ms;
    return draft.Bind(fields);
  }

  const pb::Operation& operation_;
  const PlannerInput& input_;
  WorkBudget work_;
  std::map<std::string_view, Draft> drafts_;
  pb::Receipt receipt_;
  std::vector<Change> changes_;
  std::string span_buffer_;
  CopyBudget copy_budget_{size_t{128} << 20};
  CopyBudget source_budget_{input_.max_source_bytes};
  CopyBudget snapshot_budget_{size_t{512} << 20};  // For the snapshots after the first.
  bool has_snapshot_ = false;
};

void RequestVisibleBlocks(const PartTable& table, BlockSet& blocks) {
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    if (HasRetainedNames(*run) || table.IsRunDropped(*run, "")) {
      continue;
    }
    if (const SortedRunIndexPointer index = blocks.PrefetchBlock(run, GetIndexRange(*run)).index) {
      for (const BlockDescriptor& block : index->GetBlocks(kContentSection)) {
        blocks.PrefetchBlock(run, block.range);
      }
    }
  }
}

// Planning stops at the first refusal, which a missing block can cause. This requests the blocks of
// all names, so that one round of reads has them.
void RequestUsedBlocks(const pb::Operation& operation, const PlannerInput& input) {
  if (input.exceeds_memory_limit) {
    return;
  }
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.type() == pb::Mutation::SNAPSHOT &&
        input.namespaces.contains(mutation.source_namespace())) {
      RequestVisibleBlocks(input.namespaces.at(mutation.source_namespace()).parts, *input.blocks);
    }
  }
  for (const auto& [namespace_name, view] : input.namespaces) {
    if (view.parts.runs().empty()) {
      continue;
    }
    for (const std::string& name :
         GetUsedNames(operation, namespace_name).value_or(std::vector<std::string>())) {
      view.parts.FindBoundOrDropped(name, *input.blocks);
    }
  }
}

}  // namespace

std::vector<Change> PlanOperation(const pb::Operation& operation, const PlannerInput& input) {
  RequestUsedBlocks(operation, input);
  if (!input.blocks->is_complete()) {
    return {};
  }
  std::optional<std::vector<Change>> changes = Planner(operation, input, WorkBudget()).Plan();
  DEED_CHECK(changes.has_value());
  return input.blocks->is_complete() ? *std::move(changes) : std::vector<Change>();
}

std::optional<std::vector<Change>> PlanSmallOperation(const pb::Operation& operation,
                                                      const PlannerInput& input) {
  std::optional<std::vector<Change>> changes =
      Planner(operation, input, WorkBudget(input.max_parts_per_change)).Plan();
  if (!input.blocks->is_complete()) {  // S114
    RequestUsedBlocks(operation, input);
    changes.reset();
  }
  return changes;
}

}  // namespace deed
