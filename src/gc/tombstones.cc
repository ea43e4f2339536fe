#include "gc/tombstones.h"

#include <utility>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "log/log_options.h"
#include "log/tombstone.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxTombstonesInFlight = 32;

Task<Status> WriteTombstone(PoolAccess& pool, std::string key, TimePoint deadline) {
  const Result<GetReply> object = co_await ReadVerified(
      pool, {.key = key, .range = ByteRange{.length = 1}}, [](const GetReply&) { return Status(); },
      deadline);
  if (!object.ok() || object->object_size == kTombstoneBytes) {
    co_return object.code() == StatusCode::kMissingObject ? Status() : object.status();
  }
  pool.runtime.Count<"gc.tombstones">();
  // A ranged read of an empty object returns no token.
  co_return co_await (object->object_size == 0
                          ? RestoreObject(pool, key, EncodeTombstone(), deadline)
                          : ReplaceObject(pool, key, object->token, EncodeTombstone(), deadline));
}

}  // namespace

// A slot after the seal may have carried the only copy of an acknowledged segment (S29).
std::set<std::string> SelectTombstoneKeys(const std::vector<ObjectId>& objects,
                                          const RetiredLogs& retired_logs) {
  std::set<std::string> keys;
  for (const ObjectId& object : objects) {
    const auto log = object.kind() == ObjectId::Kind::kSegment ? retired_logs.find(object.GetLog())
                                                               : retired_logs.end();
    if (log != retired_logs.end() && object.GetNumber() >= log->second.tail_position &&
        object.GetNumber() <= *log->second.seal_slots.begin() + kMaxRepeatDistance) {
      keys.insert(object.ToKey());
    }
  }
  return keys;
}

Task<Result<std::vector<DeleteFailure>>> WriteTombstones(PoolAccess& pool,
                                                         std::vector<std::string> keys,
                                                         TimePoint deadline) {
  std::vector<DeleteFailure> failures;
  const auto write = [&](size_t index) -> Task<Status> {
    const Status status = co_await WriteTombstone(pool, keys[index], deadline);
    if (status.ok() || IsTransient(status.code()) || !pool.guard->status().ok()) {
      co_return status;
    }
    failures.push_back({keys[index], status});
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, keys.size(), kMaxTombstonesInFlight, write));
  co_return failures;
}

}  // namespace deed
