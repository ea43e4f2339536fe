// What the checks of the store share: their temporary keys and their verdicts.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "attempt/pool_access.h"
#include "attempt/register.h"
#include "runtime/task.h"

namespace deed {

// The first timeout of a write. It doubles with each try, so that a lost reply costs little and a
// slow store still passes.
inline constexpr Duration kInitialProbeTimeout = 500ms;
inline constexpr Duration kMaxProbeTimeout = 8s;
// For requests whose failure does not fail a check.
inline constexpr Duration kBestEffortTimeout = 2s;

inline constexpr std::string_view kReadAfterWriteCheck =
    "a read sees the latest acknowledged write";

// The detail of an error that no transient fault of a correct store explains.
struct StoreDefect {};

// Each returns kMisconfigured. Only the first has the detail StoreDefect.
Status MakeStoreDefect(std::string_view check, std::string_view observation);
Status MakeUnusableStoreError(std::string_view check, std::string_view observation);

// Returns kUnavailable in place of a transient `error` or of a damaged reply, and any other as is.
Status DescribeUndecidedCheck(std::string_view check, const Status& error);

// Creates the first revision of the new `key`. Fails unless the result has a token.
Task<Result<StoredRevision>> CreateProbeRegister(PoolAccess& pool, std::string key,
                                                 TimePoint deadline);

struct ProbeObservation {
  std::optional<AttemptId> attempt_id;  // Unset if the key is absent.
  VersionToken token;
};

// The range of `request` must contain the trailer.
Task<Result<ProbeObservation>> ReadProbeObject(PoolAccess& pool, GetRequest request,
                                               TimePoint deadline);

// Deletes the keys that belong to the log `owner`.
Task<Status> DeleteProbeKeys(PoolAccess& pool, LogId owner);

// Keys under a random `probe/` prefix, so that no two checks contend. The collector deletes the
// objects that remain: when it retires the log `owner`, and otherwise after its probe_lifetime.
class ProbeObjects {
 public:
  explicit ProbeObjects(PoolAccess& pool, std::optional<LogId> owner = std::nullopt);

  // Returns a new key.
  std::string CreateKey();
  bool HasKey(std::string_view key) const { return key.starts_with(key_prefix_); }

  // Tries once to delete all keys, of which there must be at least one.
  Task<Status> DeleteAll();

 private:
  PoolAccess& pool_;
  std::string key_prefix_;
  std::vector<std::string> keys_;
};

}  // namespace deed
