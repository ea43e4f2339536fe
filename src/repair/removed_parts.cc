#include "repair/removed_parts.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <memory>
#include <optional>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/manifest.h"
#include "catalog/run_inheritance.h"
#include "catalog/version.h"
#include "data/extent_reader.h"
#include "data/upload_session.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "repair/loss_lists.h"
#include "repair/repair_node.h"
#include "replica/replica_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxPartCopiesInFlight = 16;
constexpr uint64_t kCopyBatchBytes = uint64_t{16} << 20;

void AddPart(std::string_view shard, PartPointer part, std::vector<UnboundPart>& parts) {
  if (part != nullptr && !IsInternalName(part->name())) {
    parts.push_back({std::string(GetNamespaceOfShard(shard)), std::move(part)});
  }
}

Task<Status> AddPartsOfScope(FsckContext& context, std::string_view shard, const PartTable& table,
                             const pb::Scope& scope, std::vector<UnboundPart>& parts) {
  for (const std::string& name : scope.names()) {
    BlockSet blocks(&context.catalog.cache());
    PartPointer part = table.Find(name, blocks);
    while (!blocks.is_complete()) {
      DEED_CO_RETURN_IF_ERROR(
          co_await context.catalog.ReadMissingBlocks(blocks, context.GetDeadline()));
      part = table.Find(name, blocks);
    }
    AddPart(shard, std::move(part), parts);
  }
  for (const std::string& prefix : scope.prefixes()) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<PartPointer> found,
                             co_await context.catalog.ReadParts(table, {prefix}, kNoDeadline));
    for (PartPointer& part : found) {
      AddPart(shard, std::move(part), parts);
    }
  }
  co_return Status();
}

// Returns the runs that leave a namespace if `change` ends the resolution of one of the tries
// (S152).
std::optional<pb::RunSet> FindTransferredRuns(const pb::Change& change,
                                              const std::set<uint64_t>& try_ids) {
  const auto is_intent = [&](const pb::Part& part) {
    return part.name().starts_with(kIntentPrefix) && try_ids.contains(ParseTryId(part.name()));
  };
  if (std::ranges::none_of(change.removed(), is_intent)) {
    return std::nullopt;
  }
  for (const pb::Part& added : change.added()) {
    if (const PartPointer part = SerializePart(added);
        added.name().starts_with(kFormerRunsPrefix) && ValidateControlPart(*part).ok()) {
      pb::FormerRuns former;
      ParseControlPart(*part, former);
      return former.has_transfer() ? std::optional(former.run_set()) : std::nullopt;
    }
  }
  return std::nullopt;
}

RepairAction DescribeCopy(const UnboundPart& removed) {
  return {GetBindingKey(kLostNamespace),
          fmt::format("copy part {}, which {} has removed from namespace {}, to {} in {}",
                      QuoteText(removed.part->name()), removed.remover,
                      QuoteText(removed.namespace_name), QuoteText(GetCopyName(removed)),
                      kLostNamespace)};
}

// Reads the extents of one manifest in batches, and uploads them again.
class PartCopy {
 public:
  PartCopy(RepairContext& context, ExtentReader& reader, Uploader& uploader)
      : context_(context), reader_(reader), session_(std::make_shared<UploadSession>(uploader)) {}

  // Returns nullopt if an object of `content` is deleted or damaged.
  Task<Result<std::optional<Upload>>> StageContent(pb::Content content) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::FileList files, DecodeFiles(content));
    for (const pb::File& file : files.files()) {
      for (const pb::Extent& extent : file.extents()) {
        DEED_CO_ASSIGN_OR_RETURN(LocatedExtent location, LocateExtent(extent, content.spans()));
        unread_extents_.push_back(std::move(location));
      }
    }
    for (const pb::File& file : files.files()) {
      DEED_CO_RETURN_IF_ERROR(encoder_.BeginFile(file.path()));
      for (int index = 0; index < file.extents_size(); ++index) {
        const Status status = batch_.empty() ? co_await ReadBatch() : Status();
        if (context_.fsck.IsDamage(status)) {
          co_return std::optional<Upload>();
        }
        DEED_CO_RETURN_IF_ERROR(status);
        DEED_CO_RETURN_IF_ERROR(encoder_.Append(batch_.front()));
        batch_.pop_front();
        StartTransfers();
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(FinishedPart part, encoder_.Finish());
    StartTransfers();
    session_->SetPart(std::move(part));
    co_return std::optional(Upload(session_));
  }

 private:
  Task<Status> ReadBatch() {
    for (const Future<Status>& transfer : std::exchange(transfers_, {})) {  // Bounds the memory.
      if (!co_await transfer.Wait(context_.GetDeadline()) || !transfer.Get().ok()) {
        co_return MakeError(StatusCode::kUnavailable,
                            "cannot upload the copy of a removed part: {}",
                            transfer.IsReady() ? transfer.Get().message() : "timeout");
      }
    }
    std::vector<LocatedExtent> extents;
    for (uint64_t size_bytes = 0; size_bytes < kCopyBatchBytes && !unread_extents_.empty();
         unread_extents_.pop_front()) {
      size_bytes += extents.emplace_back(std::move(unread_extents_.front())).size;
    }
    DEED_CO_ASSIGN_OR_RETURN(
        std::vector<std::string> contents,
        co_await reader_.ReadExtents(std::move(extents), context_.GetDeadline()));
    std::ranges::move(contents, std::back_inserter(batch_));
    co_return Status();
  }

  void StartTransfers() {
    for (UnhashedObject& object : encoder_.TakeObjects()) {
      session_->AddObject(std::move(object), [transfer = transfers_.emplace_back()](
                                                 const Status& status) { transfer.Set(status); });
    }
  }

  RepairContext& context_;
  ExtentReader& reader_;
  const std::shared_ptr<UploadSession> session_;
  PartEncoder encoder_{{.pack_threshold_bytes = context_.settings.pack_threshold_bytes(),
                        .chunk_bytes = context_.settings.chunk_bytes()}};
  std::deque<LocatedExtent> unread_extents_;
  std::deque<std::string> batch_;
  std::vector<Future<Status>> transfers_;
};

class RemovedPartCopier {
 public:
  explicit RemovedPartCopier(RepairContext& context) : context_(context) {}

  Task<Status> Run(std::vector<UnboundPart> parts) {
    DEED_CO_RETURN_IF_ERROR((co_await node_.OpenLog()).status());
    const Status status = co_await context_.fsck.RunPhase(
        "copying removed parts", parts.size(), kMaxPartCopiesInFlight,
        [&](size_t index) { return CopyPart(parts[index]); });
    const Status closure = co_await node_.CloseLogs();
    co_return status.ok() ? closure : status;
  }

  const std::vector<RepairLoss>& losses() const { return losses_; }

 private:
  Task<Status> CopyPart(const UnboundPart& removed) {
    const pb::Part part = removed.part->Decode();
    PartCopy copy(context_, reader_, uploader_);
    DEED_CO_ASSIGN_OR_RETURN(std::optional<Upload> upload,
                             co_await copy.StageContent(part.content()));
    if (!upload) {
      losses_.push_back(
          {removed.namespace_name, part.name(), FormatVersion(part.version()),
           GetBindingKey(kLostNamespace),
           fmt::format("{} has removed this part, and its bytes are deleted", removed.remover)});
      co_return Status();
    }
    Put put{.namespace_name = kLostNamespace,
            .name = GetCopyName(removed),
            .upload = *std::move(upload),
            .overwrite = true};
    for (const pb::Attribute& attribute : part.attributes()) {
      put.attributes[attribute.key()] = attribute.value();
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(context_.fsck.timeout);
    DEED_CO_ASSIGN_OR_RETURN(
        const Outcome outcome,
        co_await node_.core().Commit(
            {.mutations = {std::move(put)}, .timeout = std::max(timeout, kDefaultTimeout)}));
    if (outcome.kind != OutcomeKind::kCommitted) {
      co_return MakeError(
          StatusCode::kUnavailable, "the copy of part {} into {} is {}: {}; repeat the repair",
          QuoteText(part.name()), kLostNamespace, GetOutcomeName(outcome.kind), outcome.message);
    }
    context_.pool.runtime.Count<"repair.copied_parts">();
    context_.report.actions.push_back(DescribeCopy(removed));
    co_return Status();
  }

  RepairContext& context_;
  std::vector<RepairLoss> losses_;
  RepairNode node_{context_};
  ExtentReader reader_{context_.pool};
  Uploader uploader_{context_.pool, node_.core().GetReferenceSource()};
};

}  // namespace

std::string GetCopyName(const UnboundPart& removed) {
  const auto format_name = [&](std::string_view name) {
    return fmt::format("{}/{}/{}", removed.namespace_name, name,
                       FormatVersion(removed.part->version()));
  };
  const std::string name = format_name(removed.part->name());
  return name.size() <= kMaxPartNameBytes
             ? name
             : format_name(EncodeHex(ViewBytes(ComputeSha256(removed.part->name()))));
}

Task<Result<std::vector<UnboundPart>>> FindRemovedParts(FsckContext& context,
                                                        TermDirectory& directory,
                                                        const SharedTransactions& transactions,
                                                        SalvageLookup find_salvage) {
  std::vector<UnboundPart> parts;
  for (const auto& [shard, scope] : transactions.ListPendingRemovals()) {
    ReplicaLoader loader(context.pool, context.tails, ShardId(shard));
    const NamespaceState* state = find_salvage(shard);
    if (state == nullptr) {
      DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
      state = &loader.state();
    }
    DEED_CO_RETURN_IF_ERROR(
        co_await AddPartsOfScope(context, shard, state->part_table(), scope, parts));
  }
  // The logs are read a second time, so that only these manifests stay in memory.
  const std::set<uint64_t> try_ids = transactions.ListDividedTries();
  std::vector<std::pair<std::string, pb::RunSet>> transferred_runs;
  const auto add_parts = [&](const pb::Segment& segment) {
    for (const pb::Change& change : segment.changes()) {
      if (std::optional<pb::RunSet> runs = FindTransferredRuns(change, try_ids)) {
        transferred_runs.emplace_back(change.namespace_name(), *std::move(runs));
      }
      for (const pb::Part& part : change.removed()) {
        if (try_ids.contains(change.try_id()) && !IsInternalName(part.name())) {
          parts.push_back(
              {.namespace_name = std::string(GetNamespaceOfShard(change.namespace_name())),
               .part = SerializePart(part),
               .try_id = change.try_id(),
               .shard_number = GetShardNumber(change.namespace_name()),
               .position = change.last_index(),
               .time_ms = change.transaction_time_ms()});
        }
      }
    }
  };
  DEED_CO_RETURN_IF_ERROR(co_await directory.VisitRecentSegments(add_parts));
  pb::Scope all_names;
  all_names.add_prefixes("");
  for (const auto& [shard, runs] : transferred_runs) {
    const Status status =
        co_await AddPartsOfScope(context, shard, LoadRunSet(runs), all_names, parts);
    DEED_CO_RETURN_IF_ERROR(context.IsDamage(status) ? Status()
                                                     : status);  // They may be collected.
  }
  co_return parts;
}

Task<Status> CopyRemovedParts(RepairContext& context, std::vector<UnboundPart> parts,
                              std::vector<RepairLoss>& losses) {
  std::set<std::string> copy_names;
  std::erase_if(
      parts, [&](const UnboundPart& part) { return !copy_names.insert(GetCopyName(part)).second; });
  if (context.options.is_dry_run || parts.empty()) {
    std::ranges::transform(parts, std::back_inserter(context.report.actions), DescribeCopy);
    co_return Status();
  }
  RemovedPartCopier copier(context);
  DEED_CO_RETURN_IF_ERROR(co_await copier.Run(std::move(parts)));
  std::ranges::copy(copier.losses(), std::back_inserter(losses));
  co_return context.options.discards_lost ? co_await AnnounceDiscards(context, copier.losses())
                                          : Status();
}

}  // namespace deed
