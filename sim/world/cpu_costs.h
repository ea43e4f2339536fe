#pragma once

#include "runtime/runtime.h"

namespace deed::sim {

struct CpuCost {
  Duration per_event{};
  double ns_per_byte = 0;
};

// The CPU time of a process, charged where work crosses an injected interface. Zero by default.
struct CpuCosts {
  CpuCost wakeup;          // One iteration of the event loop.
  CpuCost client_message;  // HTTP; once for the request, once for the reply or the rejection.
  CpuCost client_call;     // Tar, hashing and JSON of an admitted call; likewise.
  CpuCost store_request;   // Signing, HTTP and checksums; likewise.
  CpuCost peer_call;       // At the caller; likewise.
  CpuCost peer_receive;    // At the callee, also for a request that it rejects.
  CpuCost peer_handler;    // At the callee, for an admitted request.
};

// `deed node` on one core of the fleet's machines. journal/load-simulator.md has the calibration.
inline constexpr CpuCosts kMeasuredCpuCosts{.wakeup = {60us},
                                            .client_message = {25us, 0.2},
                                            .client_call = {135us, 2},
                                            .store_request = {100us, 0.8},
                                            .peer_call = {60us, 1},
                                            .peer_receive = {15us, 1},
                                            .peer_handler = {28us}};

}  // namespace deed::sim
