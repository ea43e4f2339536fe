#include "pool/server_detection.h"

#include "attempt/register.h"
#include "format/keys.h"
#include "pool/old_logs.h"
#include "runtime/combinators.h"

namespace deed {

Task<Result<bool>> HasDedicatedServer(PoolAccess& pool, uint32_t member_shard_count,
                                      TimePoint deadline) {
  constexpr size_t kMaxHeadReadsInFlight = 8;
  DEED_CO_ASSIGN_OR_RETURN(const MemberMap members,
                           co_await ReadIntactMembers(pool, member_shard_count, deadline));
  bool has_server = false;
  auto next = members.begin();
  const auto check = [&](size_t /*index*/) -> Task<Status> {
    const auto& [log, member] = *next++;
    if (has_server || !member.has_retention_ms() || member.yields_to_servers()) {
      co_return Status();
    }
    const auto head = co_await FindRegister<pb::Head>(pool, GetHeadKey(log), deadline);
    has_server =
        has_server || (head.ok() && head->exists() && head->value.state() == pb::Head::OPEN);
    co_return IgnoreDamage(pool, head.status());
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, members.size(), kMaxHeadReadsInFlight, check));
  co_return has_server;
}

}  // namespace deed
