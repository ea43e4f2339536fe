#include "gateway/upload_expirer.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"
#include "deed/limits.h"
#include "gateway/object_mapping.h"
#include "gateway/write_markers.h"
#include "runtime/condition.h"

namespace deed {
namespace {

// With the default expiry, the mean interval between sweeps is a day, and the recheck takes an
// hour.
constexpr int kSweepsPerExpiry = 7;
constexpr int kRecheckDelaysPerExpiry = 7 * 24;
// A sweep stops at the first page that reaches it, and the next sweep follows without a delay.
constexpr size_t kMaxUploadsPerSweep = 100'000;

void LogFailure(const Status& status) {
  if (!status.ok()) {
    GetLogger().warn("cannot expire multipart uploads: {}", status.message());
  }
}

}  // namespace

UploadExpirer::UploadExpirer(NodeService& service, std::chrono::milliseconds expiry,
                             std::chrono::milliseconds timeout)
    : expiry_(expiry),
      runtime_(service.runtime()),
      clocks_(service.clocks()),
      client_(service, timeout) {
  tasks_.Spawn(RunMarkerSweeps());
  if (expiry_ > 0ms) {
    tasks_.Spawn(RunSweeps());
  }
}

Task<> UploadExpirer::RunMarkerSweeps() {
  while (true) {
    co_await Sleep(runtime_, Duration(runtime_.GenerateBelow(Duration(kMarkerLifetime).count())));
    if (const Status status = co_await ExpireMarkers(client_, kMarkerLifetime); !status.ok()) {
      GetLogger().warn("cannot expire write markers: {}", status.message());
    }
  }
}

Task<> UploadExpirer::RunSweeps() {
  const Duration mean_interval = Duration(expiry_) / kSweepsPerExpiry;
  for (bool has_backlog = false;;) {
    // The delay starts at zero, so that nodes that restart often still sweep.
    co_await Sleep(runtime_,
                   Duration(has_backlog ? 0 : runtime_.GenerateBelow(2 * mean_interval.count())));
    std::vector<IdleUpload> uploads;
    LogFailure(co_await FindIdleUploads(uploads));
    has_backlog = uploads.size() >= kMaxUploadsPerSweep;
    if (uploads.empty()) {
      continue;
    }
    // Commit times come from the leader's clock. If it or this node's is wrong, an upload in
    // progress looks idle, but changes during this delay.
    co_await Sleep(runtime_, Duration(expiry_) / kRecheckDelaysPerExpiry);
    for (const IdleUpload& upload : uploads) {
      LogFailure(co_await AbortIfUnchanged(upload));
    }
  }
}

Task<Status> UploadExpirer::FindIdleUploads(std::vector<IdleUpload>& uploads) {
  DEED_CO_ASSIGN_OR_RETURN(const auto buckets, co_await client_.ListBuckets(GetUploadNamespace));
  for (const std::string& bucket : buckets) {
    LogFailure(co_await FindIdleUploadsOfBucket(bucket, uploads));
  }
  co_return Status();
}

Task<Status> UploadExpirer::FindIdleUploadsOfBucket(std::string bucket,
                                                    std::vector<IdleUpload>& uploads) {
  ListOptions options{.prefix = std::string(kRecordPrefix)};
  for (bool is_truncated = true; is_truncated && uploads.size() < kMaxUploadsPerSweep;) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await client_.ListParts(GetUploadNamespace(bucket), options));
    for (const PartInfo& record : page.parts) {
      options.start_after = record.name;
      const S3UploadInfo upload = DescribeRecord(record);
      Result<UploadNames> names = UploadNames::Create(bucket, upload.key, upload.upload_id);
      if (!names.ok() || !IsExpired(upload.creation_time_ms)) {
        continue;
      }
      DEED_CO_RETURN_IF_ERROR(co_await AddIfIdle({upload, *std::move(names)}, uploads));
    }
    is_truncated = page.is_truncated;
  }
  co_return Status();
}

Task<Status> UploadExpirer::AbortIfUnchanged(const IdleUpload& upload) {
  DEED_CO_ASSIGN_OR_RETURN(Upload no_files, client_.CreateEmptyUpload());
  // A refusal means that the upload has ended or has received a part.
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await client_.Commit(upload.names.BuildExpiry(upload.activity_version,
                                                                            std::move(no_files))));
  if (outcome.kind == OutcomeKind::kCommitted) {
    GetLogger().info("aborted the expired multipart upload {} of key {} in {}",
                     upload.info.upload_id, QuoteText(upload.info.key),
                     QuoteText(upload.names.namespace_name));
  }
  co_return Status();
}

Task<Status> UploadExpirer::AddIfIdle(IdleUpload upload, std::vector<IdleUpload>& uploads) {
  // The newest entry is the activity entry, which sorts first. Without it, one page has all parts.
  static_assert(kMaxS3PartNumber <= kMaxListLimit);
  const ListOptions options{.prefix = upload.names.part_prefix, .limit = kMaxListLimit};
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                           co_await client_.ListParts(upload.names.namespace_name, options));
  for (const PartInfo& entry : page.parts) {
    if (!IsExpired(entry.commit_time_ms)) {
      co_return Status();
    }
    if (entry.name == upload.names.part_prefix) {
      upload.activity_version = entry.version;
    }
  }
  uploads.push_back(std::move(upload));
  co_return Status();
}

bool UploadExpirer::IsExpired(uint64_t write_time_ms) {
  return write_time_ms + expiry_.count() <= clocks_.GetLowerBoundMs();
}

}  // namespace deed
