#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <unordered_map>

#include "runtime/request_trace.h"
#include "runtime/task.h"
#include "server/access_policy.h"

namespace deed {

// Holds the requests of each credential to the rates of its scope, on one listener. It permits a
// burst of one second of each rate. Use it on the runtime's thread.
class CredentialLimiter {
 public:
  explicit CredentialLimiter(Runtime& runtime) : runtime_(runtime) {}

  // Waits for the request's turn. Fails with kOverloaded, without a wait, if that is after
  // `deadline`, or if too many requests of the credential wait. Requires that `scope` has a limit.
  // The rate of bytes delays only a request that `transfers_files`, since a commit would otherwise
  // wait for its own upload, and every retry would repeat that upload.
  Task<Status> WaitForTurn(ScopePointer scope, bool transfers_files, TimePoint deadline,
                           RequestTrace& trace);

  // The size of a transfer is known only at its end, so it delays the later requests.
  void RecordTransfer(const AccessScope& scope, uint64_t size_bytes);

 private:
  // Each time is that until which the earlier requests have used the rate.
  struct Usage {
    TimePoint request_time;
    TimePoint byte_time;
    uint64_t requests_per_second = 0;  // The rates from which these times were computed.
    uint64_t bytes_per_second = 0;
    size_t waiter_count = 0;
  };

  // Returns the usage of the credential, converted to the rates of `scope`.
  Usage& GetUsage(const AccessScope& scope);

  Runtime& runtime_;
  std::unordered_map<std::string, Usage> usage_by_principal_;
};

}  // namespace deed
