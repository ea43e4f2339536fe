#include "service/node_service.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "attempt/store_controller.h"
#include "base/errors.h"
#include "base/names.h"
#include "catalog/drop_history.h"
#include "catalog/resolved_size.h"
#include "catalog/token_codec.h"
#include "data/disk_cache.h"
#include "data/part_locations.h"
#include "deed/limits.h"
#include "format/statistics.pb.h"
#include "gc/control.h"
#include "node/node_core.h"
#include "runtime/caller.h"
#include "runtime/combinators.h"
#include "runtime/local_cache_disk.h"
#include "runtime/request_trace.h"
#include "runtime/timeout.h"

namespace deed {
namespace {

// A decoded entry with the longest name.
constexpr uint64_t kListEntryBytes = 1536;
// A decoded part with about ten files.
constexpr uint64_t kResolvedPartBytes = 6144;
// Aborts count as pending operations, and must not displace those of waiting callers in an outage.
constexpr size_t kMaxBackgroundAbortCount = 4096;

Task<Result<Outcome>> FailAtDeparture(Caller& caller) {
  co_await caller.WaitForDeparture();
  co_return Caller::MakeDepartureError();
}

// Appends `bytes`, which start at `offset` of `file`. It keeps the boundaries of the file's
// extents, on which the manifest id depends.
Task<Status> AppendRange(const pb::File& file, uint64_t offset, std::string_view bytes,
                         AsyncPartWriter& writer, Duration timeout) {
  if (offset == 0) {
    DEED_CO_RETURN_IF_ERROR(writer.BeginFile(file.path()));
  }
  const uint64_t end_offset = offset + bytes.size();
  for (auto next = std::ranges::upper_bound(file.extents(), offset, {}, &pb::Extent::file_offset);
       next != file.extents().end() && next->file_offset() <= end_offset; ++next) {
    const uint64_t size = next->file_offset() - std::exchange(offset, next->file_offset());
    DEED_CO_RETURN_IF_ERROR(co_await writer.Append(bytes.substr(0, size), timeout));
    DEED_CO_RETURN_IF_ERROR(writer.CutExtent());
    bytes.remove_prefix(size);
  }
  co_return co_await writer.Append(bytes, timeout);
}

EncoderOptions LimitToBudget(EncoderOptions options, const MemoryBudget& budget) {
  options.max_resolved_bytes =
      GetMaxResolvedBytes(budget.GetMaxReservationBytes(MemoryClass::kManifest));
  return options;
}

}  // namespace

NodeService::NodeService(PoolAccess& pool, NodeCore& core, ExtentReader& reader,
                         const std::shared_ptr<RuntimeHandle>& handle,
                         const ServiceOptions& options)
    : pool_(pool),
      core_(core),
      reader_(reader),
      mode_(options.mode),
      handle_(handle),
      account_(std::make_shared<MemoryAccount>(
          std::make_shared<MemoryBudget>(options.buffer_limit_bytes, handle,
                                         options.cache.limit_bytes, options.max_overdraft_bytes))),
      uploader_(pool, core.GetReferenceSource()),
      staging_area_(std::make_shared<StagingArea>(
          handle, uploader_, LimitToBudget(options.encoder, *account_->budget), account_)),
      parts_(options.part_cache_bytes) {
  if (options.cache.limit_bytes > 0 && options.cache.max_age > Duration::zero()) {
    blocks_ = std::make_shared<BlockCache>(options.cache, account_->budget);
    reader_.SetCache(blocks_);
    cache_tasks_.Spawn(blocks_->RunEviction(runtime()));
    cache_tasks_.Spawn(ExpireBlocksAfterErasures());
  }
}

NodeService::~NodeService() { staging_area_->Detach(); }

Task<> NodeService::OpenDiskCache(std::string directory, uint64_t limit_bytes, TimePoint deadline) {
  disk_cache_ = std::make_unique<DiskCache>(
      pool_, CreateLocalCacheDisk(std::move(directory)), CreateDiskThreads(handle_),
      DiskCacheOptions{limit_bytes, core_.GetOptions().collector.erasure_period}, blocks_);
  reader_.SetDiskCache(*disk_cache_);
  uploader_.SetDiskCache(*disk_cache_);
  co_await disk_cache_->Start(deadline);
}

Task<> NodeService::CloseDiskCache(TimePoint deadline) {
  if (disk_cache_ != nullptr) {
    co_await disk_cache_->Close(deadline);
  }
}

TimePoint NodeService::GetDeadline(std::chrono::milliseconds timeout) const {
  return runtime().GetTime() + ClampTimeout(timeout);
}

OperationId NodeService::CreateOperationId() { return core_.CreateOperationId(); }

AsyncPartWriter NodeService::CreatePartWriter(std::shared_ptr<MemoryAccount> account) const {
  return {runtime(), staging_area_, std::move(account),
          mode_ == NodeMode::kReadOnly
              ? MakeError(StatusCode::kPermissionDenied, "a node in kReadOnly mode cannot upload")
              : Status()};
}

Task<Status> NodeService::AdmitRequest(FlowKey key, TimePoint deadline,
                                       std::function<bool()> has_caller_left) {
  return core_.AdmitRequest(std::move(key), deadline, std::move(has_caller_left));
}

// After a stall, the commit only has to report its unresolved outcome.
Task<Result<std::chrono::milliseconds>> NodeService::WaitForUploads(const Transaction& transaction,
                                                                    RequestTrace* trace) {
  DEED_CO_RETURN_IF_ERROR(CheckUploadOwner(transaction, *staging_area_));
  const TimePoint start_time = runtime().GetTime();
  const bool has_ended =
      co_await WaitWhileUploading(transaction, ClampTimeout(transaction.timeout));
  if (trace != nullptr) {
    trace->AddStage("operation.upload", runtime().GetTime() - start_time);
  }
  co_return has_ended ? transaction.timeout : std::min(transaction.timeout, 1ms);
}

Task<Result<Outcome>> NodeService::Commit(Transaction transaction, RequestTrace* trace) {
  DEED_CO_RETURN_IF_ERROR(CheckUploadOwner(transaction, *staging_area_));
  co_return co_await core_.Commit(std::move(transaction), /*caller=*/nullptr,
                                  /*drop_fence=*/nullptr, trace);
}

Task<Result<Outcome>> NodeService::CommitForCaller(Transaction transaction, Caller* caller,
                                                   UnresolvedPolicy policy, RequestTrace* trace,
                                                   CommitOptions options) {
  DEED_CO_RETURN_IF_ERROR(CheckUploadOwner(transaction, *staging_area_));
  const auto commit = [&](Caller* checked_caller) {
    return core_.Commit(std::move(transaction), checked_caller, /*drop_fence=*/nullptr, trace,
                        std::move(options));
  };
  if (caller == nullptr) {
    co_return co_await commit(nullptr);
  }
  Result<Outcome> outcome = co_await Race(runtime(), commit(caller), FailAtDeparture(*caller));
  const std::optional<SentOperation> sent = caller->TakeSentOperation();
  // The abort of a reused id would refuse the other operation.
  if (!sent || outcome.code() == StatusCode::kOperationIdReused ||
      (outcome.ok() && outcome->kind != OutcomeKind::kUnresolved)) {
    co_return outcome;
  }
  const bool is_abandoned = policy == UnresolvedPolicy::kAbort || !co_await caller->IsWaiting();
  if (is_abandoned && abort_tasks_.size() < kMaxBackgroundAbortCount) {
    abort_tasks_.Spawn(AbortAbandonedOperation({sent->home_namespace, sent->id}));
  }
  co_return outcome;
}

// A copy of the operation may still be in the network, or in a queue of the leader. Its fence keeps
// it from undoing a later write. The abort also keeps it from taking effect late, if it arrives.
Task<> NodeService::AbortAbandonedOperation(OperationRequest request) {
  runtime().Count<"node.operations_abandoned">();
  std::ignore = co_await core_.AbortInHome(std::move(request));
}

Task<Result<Outcome>> NodeService::WaitForOperation(OperationRequest request) {
  return core_.WaitForOperation(std::move(request));
}

Task<Result<Outcome>> NodeService::AbortOperation(OperationRequest request) {
  return core_.AbortOperation(std::move(request));
}

Task<Result<Outcome>> NodeService::AbortInHome(OperationRequest request) {
  return core_.AbortInHome(std::move(request));
}

Task<Result<bool>> NodeService::IsUploadCommitted(std::weak_ptr<StagedUpload> upload) {
  return core_.IsUploadCommitted(std::move(upload));
}

Task<Result<Part>> NodeService::Resolve(PartRequest request) {
  return core_.Resolve(std::move(request));
}

// A part that does not fit in the budget is freed, and resolved again after the wait for its size.
Task<Result<SharedPart>> NodeService::ResolveShared(PartRequest request,
                                                    std::shared_ptr<MemoryAccount> account) {
  const TimePoint deadline = GetDeadline(request.timeout);
  MemoryReservation memory(account);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(Part part, co_await core_.Resolve(request));
    PartCache::Admission admission = parts_.Add(std::move(part), runtime().GetTime(),
                                                std::exchange(memory, MemoryReservation(account)));
    if (admission.part != nullptr) {
      co_return std::move(admission.part);
    }
    DEED_CO_RETURN_IF_ERROR(
        co_await memory.Resize(runtime(), MemoryClass::kManifest, admission.size_bytes, deadline));
    request.timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - runtime().GetTime());
  }
}

SharedPart NodeService::FindCachedPart(const PartCache::Key& key,
                                       std::shared_ptr<MemoryAccount> account) {
  return parts_.Find(key, runtime().GetTime(), MemoryReservation(std::move(account)));
}

Task<Result<ResolvedParts>> NodeService::ResolveParts(ResolveRequest request,
                                                      MemoryReservation& memory) {
  const TimePoint deadline = GetDeadline(request.timeout);
  DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(
      runtime(), MemoryClass::kMessage,
      std::min(request.parts.size(), kMaxResolvedPartCount) * kResolvedPartBytes, deadline));
  request.timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - runtime().GetTime());
  co_return co_await core_.ResolveParts(std::move(request), &memory);
}

Task<Result<ChangePage>> NodeService::ReadChanges(ChangeRequest request,
                                                  MemoryReservation& memory) {
  return core_.ReadChanges(std::move(request), &memory);
}

Task<Result<Part>> NodeService::GuessPart(PartRequest request) {
  // A read-only node reads the store for a guess too.
  if (mode_ == NodeMode::kReadOnly || pool_.controller->AreReadsThrottled() ||
      pool_.cpu_load->IsScarce(runtime().GetTime())) {
    co_return Status(StatusCode::kOverloaded, "the node starts no speculative read");
  }
  co_return co_await core_.GuessPart(std::move(request));
}

SharedPart NodeService::GuessCurrentPart(const std::string& namespace_name,
                                         const std::string& name) {
  return parts_.FindOnlyVersion(namespace_name, name, runtime().GetTime());
}

void NodeService::StartLeaving() { core_.StartLeaving(); }

Task<Result<PartPage>> NodeService::ListParts(std::string namespace_name, ListOptions options,
                                              MemoryReservation& memory, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await ReservePage(options, memory, deadline));
  if (auto page = co_await core_.TryListParts(namespace_name, options, deadline)) {
    co_return *std::move(page);
  }
  // A page of one part waits for the next leader or for the load. With the memory of whole pages,
  // the listings of a failed leader's tables would block those of all others.
  ListOptions probe = options;
  probe.limit = 1;
  memory.SetSize(0);
  DEED_CO_RETURN_IF_ERROR(co_await ReservePage(probe, memory, deadline));
  DEED_CO_RETURN_IF_ERROR(
      (co_await core_.ListParts(namespace_name, std::move(probe), deadline)).status());
  memory.SetSize(0);
  DEED_CO_RETURN_IF_ERROR(co_await ReservePage(options, memory, deadline));
  co_return co_await core_.ListParts(std::move(namespace_name), std::move(options), deadline);
}

Task<Result<NamespacePage>> NodeService::ListNamespaces(ListOptions options,
                                                        MemoryReservation& memory,
                                                        TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await ReservePage(options, memory, deadline));
  co_return co_await core_.ListNamespaces(std::move(options), deadline);
}

Task<Result<View>> NodeService::OpenView(OpenViewRequest request) {
  return core_.OpenView(std::move(request));
}

Task<Result<View>> NodeService::OpenViewForCaller(OpenViewRequest request,
                                                  std::string reader_principal) {
  return core_.OpenView(std::move(request), std::move(reader_principal));
}

Task<Result<View>> NodeService::RenewView(ViewRequest request) {
  return core_.RenewView(std::move(request));
}

Task<Result<bool>> NodeService::ReleaseView(ViewRequest request) {
  return core_.ReleaseView(std::move(request));
}

Task<Result<pb::Properties>> NodeService::ReadStoredProperties(std::string namespace_name,
                                                               TimePoint deadline) {
  return core_.ReadStoredProperties(std::move(namespace_name), deadline);
}

Task<Result<bool>> NodeService::MayHaveNativeChange(std::string namespace_name,
                                                    std::string revision, uint64_t time_ms,
                                                    TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const MinPositions positions,
      TokenCodec(core_.GetPoolSettings().pool_id(), namespace_name).DecodeMinRevision(revision));
  DEED_CO_ASSIGN_OR_RETURN(const ShardDrops drops,
                           co_await core_.ReadDrops(namespace_name, deadline));
  for (uint32_t number = 0; number < drops.native_changes.size(); ++number) {
    const NativeChange& change = drops.native_changes[number];
    const auto position = positions.find(number);
    // Without both indexes, only the times remain, which are from different clocks.
    if (change.index > 0 && position != positions.end()
            ? change.index > position->second.index()
            : change.time_ms + 2 * WallClocks::kMaxLagMs >= time_ms) {
      co_return true;
    }
  }
  co_return false;
}

Task<Result<VersionedProperties>> NodeService::GetProperties(std::string namespace_name,
                                                             TimePoint deadline) {
  return core_.GetProperties(std::move(namespace_name), deadline);
}

Task<Result<ViewList>> NodeService::ListViews(std::string namespace_name, TimePoint deadline) {
  return core_.ListViews(std::move(namespace_name), deadline);
}

Task<Result<RestoreProgress>> NodeService::Restore(RestoreRequest request, TimePoint stop_time,
                                                   SourceAccess source_access) {
  const auto stage_part = [this, timeout = request.timeout](const Part& part) {
    return StageCopy(part, timeout);
  };
  return RestoreParts(runtime(), core_, stage_part, std::move(request), stop_time, source_access);
}

Task<Result<Upload>> NodeService::StageCopy(const Part& part, std::chrono::milliseconds timeout) {
  AsyncPartWriter writer = CreatePartWriter(account_);
  const std::unique_ptr<ReadStream> stream =
      OpenReadStream(PartVersion::Of(part), ReadPlan(part.files), account_, timeout);
  while (!stream->IsDone()) {
    DEED_CO_ASSIGN_OR_RETURN(ReadResult result, co_await stream->ReadNext());
    // A copy that kept it while it waits for the writer's memory could deadlock with the others.
    result.memory.SetSize(0);
    for (size_t index = 0; index < result.contents.size(); ++index) {
      const FileRange& range = result.batch.ranges[index];
      DEED_CO_RETURN_IF_ERROR(co_await AppendRange(*FindFile(*part.locations, range.path),
                                                   range.offset, result.contents[index], writer,
                                                   ClampTimeout(timeout)));
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(Upload upload, writer.Finish());
  co_await upload->WaitWhileProgressing(ClampTimeout(timeout));  // The commit reports a stall.
  co_return upload;
}

Task<Result<std::vector<std::string>>> NodeService::Read(PartVersion part,
                                                         std::vector<FileRange> ranges,
                                                         TimePoint deadline) {
  MemoryReservation memory(account_);
  std::vector<VersionRanges> parts;
  parts.push_back({std::move(part), std::move(ranges)});
  co_return co_await ReadParts(std::move(parts), memory, deadline);
}

Task<Result<std::vector<std::string>>> NodeService::ReadParts(std::vector<VersionRanges> parts,
                                                              MemoryReservation& memory,
                                                              TimePoint deadline) {
  return ReadPartRanges(reader_, CreateResolver(), std::move(parts), deadline,
                        [this, &memory, deadline](size_t size_bytes) {
                          return memory.Resize(runtime(), MemoryClass::kRead, size_bytes, deadline);
                        });
}

std::optional<PartContents> NodeService::CopyCachedParts(std::span<const PartRanges> parts) const {
  if (blocks_ == nullptr || pool_.guard->is_stopped()) {
    return std::nullopt;
  }
  const TimePoint now = runtime().GetTime();
  uint64_t remaining_bytes = kMaxReadBytes;
  PartContents contents;
  contents.reserve(parts.size());
  for (const auto& [part, ranges] : parts) {
    if (part == nullptr || part->locations == nullptr) {
      return std::nullopt;
    }
    auto outputs = CopyCachedRanges(*blocks_, *part->locations, ranges, remaining_bytes, now);
    if (!outputs) {
      return std::nullopt;
    }
    contents.push_back(*std::move(outputs));
  }
  blocks_->AddHitBytes(kMaxReadBytes - remaining_bytes);
  return contents;
}

std::unique_ptr<ReadStream> NodeService::OpenReadStream(PartVersion part, ReadPlan plan,
                                                        std::shared_ptr<MemoryAccount> account,
                                                        std::chrono::milliseconds timeout) {
  return std::make_unique<ReadStream>(
      runtime(), std::bind_front(&NodeService::ReadReserved, this, std::move(part)), plan,
      std::move(account), uploader_.transfers(), total_window_size_, ClampTimeout(timeout));
}

bool NodeService::IsDegraded() const { return core_.IsDegraded(); }

std::chrono::milliseconds NodeService::GetReceiptRetention() const {
  return std::chrono::milliseconds(core_.GetPoolSettings().receipt_retention_ms());
}

std::chrono::milliseconds NodeService::GetCollectorRetention() const {
  return core_.GetRetention();
}

uint64_t NodeService::GetPoolCreationTimeMs() const {
  return core_.GetPoolSettings().creation_time_ms();
}

NodeStatus NodeService::GetStatus() const {
  NodeStatus status = core_.GetStatus();
  const NodeOptions& options = core_.GetOptions();
  status.memory_limit_bytes = options.memory_limit_bytes;
  status.buffer_limit_bytes = options.buffer_limit_bytes;
  status.cache_limit_bytes = options.cache_limit_bytes;
  status.catalog_limit_bytes = options.catalog_limit_bytes;
  status.buffered_bytes = account_->budget->GetReservedBytes();
  status.cached_bytes = blocks_ == nullptr ? 0 : blocks_->GetSizeBytes();
  status.counters["cache.hit_bytes"] = blocks_ == nullptr ? 0 : blocks_->hit_bytes();
  return status;
}

Task<Result<std::vector<MemberStatus>>> NodeService::ListMembers(TimePoint deadline) {
  return core_.ListMembers(deadline);
}

Task<Result<pb::RequestReport>> NodeService::SumRequestReports(TimePoint deadline) {
  return core_.SumRequestReports(deadline);
}

Task<Result<CollectorStatus>> NodeService::GetCollectorStatus(TimePoint deadline) {
  return ReadCollectorStatus(pool_, deadline);
}

Task<Status> NodeService::ReservePage(const ListOptions& options, MemoryReservation& memory,
                                      TimePoint deadline) const {
  const size_t attribute_bytes =
      options.include_attributes
          ? std::min(std::min(options.limit, kMaxListLimit) * kMaxAttributeBytes,
                     kMaxPageAttributeBytes)
          : 0;
  return memory.Resize(runtime(), MemoryClass::kMessage,
                       std::min(options.limit, kMaxListLimit) * kListEntryBytes + attribute_bytes,
                       deadline);
}

PartResolver NodeService::CreateResolver() {
  return [this](PartRequest request, bool needs_reference) {
    return core_.Resolve(std::move(request), needs_reference);
  };
}

// S35
Task<> NodeService::ExpireBlocksAfterErasures() {
  while (true) {
    co_await core_.WaitForFinishedErasure();
    blocks_->ExpireAll(runtime().GetTime());
  }
}

Task<Result<std::vector<std::string>>> NodeService::ReadReserved(PartVersion part,
                                                                 std::vector<FileRange> ranges,
                                                                 TimePoint deadline) {
  // The limiter of a throttled store needs the deadline, to refuse what it cannot send in time.
  if (pool_.controller->AreReadsThrottled()) {
    co_return co_await ReadFileRanges(reader_, CreateResolver(), std::move(part), std::move(ranges),
                                      deadline);
  }
  const Duration timeout = deadline - runtime().GetTime();
  TransferQueue::Entry entry(runtime(), uploader_.transfers());
  auto contents = co_await entry.RunUntilStalled(
      ReadFileRanges(reader_, CreateResolver(), part, std::move(ranges), kNoDeadline,
                     /*admit=*/nullptr, &entry),
      timeout);
  if (!contents) {
    co_return pool_.controller->ExplainReadError(
        MakeStallError("part " + QuoteText(part.name), timeout));
  }
  co_return *std::move(contents);
}

}  // namespace deed
