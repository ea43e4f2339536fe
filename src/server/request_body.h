#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "net/http_server.h"
#include "runtime/memory_budget.h"
#include "server/json.h"

namespace deed {

struct BodySource {
  std::shared_ptr<MemoryAccount> account;
  std::optional<uint64_t> size;
  // Returns the next `max_bytes`, or fewer at the end.
  std::function<Task<Result<Cord>>(size_t max_bytes)> read_piece;
  // What `read_piece` itself buffers of a streamed body. The reader reserves it.
  uint64_t buffer_bytes = 0;
  // If it is set, its I/O threads may decode a small body.
  EventLoop* loop = nullptr;
  // If it is set, it returns at most `max_bytes` that need no wait for the client.
  std::function<Task<Result<Cord>>(size_t max_bytes)> read_available = nullptr;
};

// A body that ends early is kInvalidArgument.
BodySource GetBodySource(HttpExchange& exchange);

// Resizes `memory` to cover the text and what is decoded from it. `timeout` bounds the wait for it.
Task<Result<Json>> ReadJsonRequest(HttpExchange& exchange, MemoryReservation& memory,
                                   Duration timeout);

}  // namespace deed
