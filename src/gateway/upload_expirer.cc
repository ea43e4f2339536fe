#include "gateway/upload_expirer.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "base/names.h"
#include "deed/limits.h"
#include "gateway/object_mapping.h"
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

UploadExpirer::UploadExpirer(Node& node, std::chrono::milliseconds expiry,
                             std::chrono::milliseconds timeout)
    : expiry_(expiry), client_(node, loop_, timeout) {
  loop_.Post([this] { tasks_.Spawn(RunSweeps()); });
}

UploadExpirer::~UploadExpirer() {
  loop_.RunBlocking([this]() -> Task<> {
    tasks_.CancelAll();
    co_return;
  });
}

Task<> UploadExpirer::RunSweeps() {
  const Duration mean_interval = Duration(expiry_) / kSweepsPerExpiry;
  for (bool has_backlog = false;;) {
    // The delay starts at zero, so that nodes that restart often still sweep.
    co_await Sleep(loop_,
                   Duration(has_backlog ? 0 : loop_.GenerateBelow(2 * mean_interval.count())));
    std::vector<IdleUpload> uploads;
    LogFailure(co_await FindIdleUploads(uploads));
    has_backlog = uploads.size() >= kMaxUploadsPerSweep;
    if (uploads.empty()) {
      continue;
    }
    // Commit times come from the leader's clock. If it or this node's is wrong, an upload in
    // progress looks idle, but changes during this delay.
    co_await Sleep(loop_, Duration(expiry_) / kRecheckDelaysPerExpiry);
    for (const IdleUpload& upload : uploads) {
      LogFailure(co_await AbortIfUnchanged(upload));
    }
  }
}

Task<Status> UploadExpirer::FindIdleUploads(std::vector<IdleUpload>& uploads) {
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page, co_await client_.ListNamespaces(options));
    for (const std::string& name : page.namespace_names) {
      if (const std::string bucket = name.substr(0, name.find('/'));
          name == GetUploadNamespace(bucket)) {
        LogFailure(co_await FindIdleUploadsOfBucket(bucket, uploads));
      }
      options.start_after = name;
    }
    is_truncated = page.is_truncated;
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
      DEED_CO_ASSIGN_OR_RETURN(const uint64_t write_time_ms, co_await ReadLastWriteTime(*names));
      if (IsExpired(write_time_ms)) {
        uploads.push_back({upload, *std::move(names), write_time_ms});
      }
    }
    is_truncated = page.is_truncated;
  }
  co_return Status();
}

Task<Status> UploadExpirer::AbortIfUnchanged(const IdleUpload& upload) {
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t write_time_ms, co_await ReadLastWriteTime(upload.names));
  if (write_time_ms != upload.last_write_time_ms) {
    co_return Status();
  }
  // A refusal means that the upload has ended.
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await client_.Commit(upload.names.BuildAbort()));
  if (outcome.kind == OutcomeKind::kCommitted) {
    GetLogger().info("aborted the expired multipart upload {} of key {} in {}",
                     upload.info.upload_id, QuoteText(upload.info.key),
                     QuoteText(upload.names.namespace_name));
  }
  co_return Status();
}

Task<Result<uint64_t>> UploadExpirer::ReadLastWriteTime(const UploadNames& names) {
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                           co_await client_.ListParts(names.namespace_name, names.GetPartRange()));
  uint64_t time_ms = 0;
  for (const PartInfo& part : page.parts) {
    time_ms = std::max(time_ms, part.commit_time_ms);
  }
  co_return time_ms;
}

bool UploadExpirer::IsExpired(uint64_t write_time_ms) {
  return write_time_ms + expiry_.count() <= loop_.GetWallTimeMs();
}

}  // namespace deed
