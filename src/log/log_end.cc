#include "log/log_end.h"

#include <string>
#include <tuple>

#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "format/keys.h"
#include "format/records.pb.h"

namespace deed {
namespace {

std::string GetLogEndKey(LogId log) { return GetFenceKey(log) + ".end"; }

}  // namespace

Task<> RecordLogEnd(PoolAccess& pool, LogId log, uint64_t end_position, TimePoint deadline) {
  pb::Slot slot;
  slot.set_log_id(log.value);
  slot.set_sequence(end_position);
  std::ignore = co_await EnsureObject(pool, GetLogEndKey(log),
                                      {ObjectKind::kSeal, slot.SerializeAsString()}, deadline);
}

Task<Result<std::optional<uint64_t>>> FindLogEnd(PoolAccess& pool, LogId log, TimePoint deadline) {
  const Result<pb::Slot> slot =
      co_await ReadMessage<pb::Slot>(pool, GetLogEndKey(log), ObjectKind::kSeal, deadline);
  if (slot.code() == StatusCode::kMissingObject || slot.code() == StatusCode::kCorrupt) {
    co_return std::optional<uint64_t>();
  }
  DEED_CO_RETURN_IF_ERROR(slot.status());
  co_return std::optional(slot->sequence());
}

}  // namespace deed
