#include "cli/evidence_check.h"

#include "base/errors.h"
#include "library/zonal_clients.h"
#include "routing/outcomes/evidence.h"
#include "store/s3_store.h"

namespace deed {

Status CheckEvidence(const CommonOptions& options, const OperationRequest& operation,
                     const Json& outcome) {
  const Json evidence = outcome.value("evidence", Json::object());
  const bool is_committed =
      GetString(outcome, "outcome") == GetOutcomeName(OutcomeKind::kCommitted);
  const Outcome claim{
      .kind = is_committed ? OutcomeKind::kCommitted : OutcomeKind::kRefused,
      .operation_id = operation.operation_id,
      .home_namespace = GetString(outcome, "namespace"),
      .evidence = {{GetString(evidence, "segment_key"), GetString(evidence, "attempt_id")}}};
  DEED_ASSIGN_OR_RETURN(const StoreOptions store_options, GetStoreOptions(options));
  EventLoop loop;
  const auto verify = [&]() -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(const auto store, CreateS3Store(loop, store_options));
    PoolAccess pool{loop, *store};
    ZonalStore zonal(pool, CreateZonalClientFactory(loop, store_options));
    co_return co_await VerifyEvidence(pool, claim, loop.GetTime() + options.timeout);
  };
  return loop.RunBlocking(verify);
}

}  // namespace deed
