#include "gc/id_record_deletion.h"

#include <string>
#include <utility>
#include <vector>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "pool/id_records.h"

namespace deed {
namespace {

Task<Status> DeleteIdRecords(ActorContext& actor, std::vector<std::string> keys,
                             TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await actor.state.Read(deadline));
  DEED_CO_RETURN_IF_ERROR(CheckRunnable(actor.state.value(), actor.state.GetClockMs()));
  const size_t key_count = keys.size();
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<DeleteFailure> failures,
                           co_await DeleteKeys(actor.pool, std::move(keys), deadline));
  actor.pool.runtime.Count<"gc.deleted_id_records">(key_count - failures.size());
  co_return Status();
}

}  // namespace

Task<Status> DeleteExpiredIdRecords(ActorContext& actor, Duration retention, TimePoint deadline) {
  const uint64_t now_ms = actor.pool.clocks.GetMinTimeMs();
  for (ListRequest request{.prefix = kIdRecordPrefix};;) {
    DEED_CO_ASSIGN_OR_RETURN(ListReply page, co_await ListPage(actor.pool, request, deadline));
    std::vector<std::string> expired_keys;
    bool ends_with_live_record = false;
    for (const ListedObject& object : page.objects) {
      const std::optional<OperationId> id = ParseIdRecordKey(object.key);
      ends_with_live_record = id && id->GetTimestampMs() + ToMilliseconds(retention) >= now_ms;
      if (id && !ends_with_live_record) {
        expired_keys.push_back(object.key);
      }
    }
    if (!expired_keys.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await DeleteIdRecords(actor, std::move(expired_keys), deadline));
    }
    if (page.continuation_token.empty()) {
      co_return Status();
    }
    request = {.prefix = kIdRecordPrefix};
    if (ends_with_live_record) {  // The rest of its directory is newer.
      const std::string& key = page.objects.back().key;
      request.start_after = key.substr(0, key.rfind('/')) + "/~";
    } else {
      request.continuation_token = std::move(page.continuation_token);
    }
  }
}

}  // namespace deed
