// Internal to the net layer: whether the client of a request still waits for the response.
#pragma once

#include <cstddef>

#include "net/http_server.h"
#include "net/stream.h"
#include "runtime/caller.h"

namespace deed {

class HttpCaller final : public Caller {
 public:
  HttpCaller(Runtime& runtime, Stream& stream, HalfClosePolicy policy)
      : runtime_(runtime), stream_(stream), policy_(policy) {}

  Task<bool> IsWaiting() override { return CheckConnection(/*needs_new_probe=*/true); }
  Task<> WaitForDeparture() override;

  // The response must omit this many bytes, which the probes have sent.
  size_t probe_bytes() const { return probe_bytes_; }

 private:
  // Without `needs_new_probe`, the result of an earlier probe is enough.
  Task<bool> CheckConnection(bool needs_new_probe);

  Runtime& runtime_;
  Stream& stream_;
  const HalfClosePolicy policy_;
  size_t probe_bytes_ = 0;
};

}  // namespace deed
