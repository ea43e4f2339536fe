#include "base/errors.h"
#include "deed/node.h"
#include "library/node_thread.h"
#include "library/option_checks.h"
#include "pool/store_probe.h"
#include "store/s3_store.h"

namespace deed {
namespace {

Task<Result<std::vector<std::string>>> ProbeOnLoop(EventLoop& loop, const StoreOptions& options,
                                                   TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const auto store, CreateS3Store(loop, options));
  PoolAccess pool{loop, *store};
  DEED_CO_RETURN_IF_ERROR(co_await CheckStoreIsReachable(pool, OutagePolicy::kFail, deadline));
  DEED_CO_ASSIGN_OR_RETURN(ProbeReport report,
                           co_await RunStoreProbe(pool, PoolSettings().chunk_bytes, deadline));
  for (const std::string& warning : report.warnings) {
    report.passed_checks.push_back("warning: " + warning);
  }
  co_return std::move(report.passed_checks);
}

}  // namespace

Result<std::vector<std::string>> ProbeStore(const StoreOptions& options,
                                            std::chrono::milliseconds timeout) {
  DEED_RETURN_IF_ERROR(CheckOptions(options));
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<EventLoop> loop, EventLoop::Create());
  return loop->RunBlocking([&] { return ProbeOnLoop(*loop, options, GetDeadlineAfter(timeout)); });
}

}  // namespace deed
