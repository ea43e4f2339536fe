#include "fsck/fsck_receipts.h"

#include <vector>

#include "replica/receipt_reader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentRunCount = 4;

}  // namespace

FsckProblem DescribeLostReceipts(const std::string& namespace_name, const pb::ReceiptRun& run,
                                 const std::string& cause) {
  return {.kind = FsckProblemKind::kLostReceipts,
          .message = fmt::format("the receipts of operation ids from Unix time {} ms to {} ms: {}",
                                 run.min_time_ms(), run.max_time_ms(), cause),
          .object_key = GetRunKey(run),
          .namespace_name = namespace_name};
}

Task<Status> VerifyReceiptRuns(FsckContext& context, const ReplicaLoader& loader,
                               std::string namespace_name) {
  const std::vector<ReceiptRunPointer> runs = loader.state().receipts().runs().entries();
  const auto verify_run = [&](size_t index) -> Task<Status> {
    const pb::ReceiptRun& run = *runs[index];
    if (!context.IsVerified(GetRunKey(run))) {
      co_return Status();
    }
    const Status status =
        (co_await ReadReceiptRun(context.pool, run, context.GetDeadline())).status();
    if (status.code() == StatusCode::kMissingObject) {
      co_return Status();  // It may have expired since the load.
    }
    if (status.code() != StatusCode::kCorrupt || !context.pool.guard->status().ok()) {
      co_return status;
    }
    context.AddProblem(DescribeLostReceipts(namespace_name, run, status.message()));
    co_return Status();
  };
  co_return co_await RunInParallel(context.pool.runtime, runs.size(), kConcurrentRunCount,
                                   verify_run);
}

}  // namespace deed
