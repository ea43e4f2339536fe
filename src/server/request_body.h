#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "net/http_server.h"
#include "net/memory_budget.h"
#include "server/json.h"

namespace deed {

struct BodySource {
  EventLoop& loop;
  std::optional<uint64_t> size;
  // Returns the next `max_bytes`, or fewer at the end.
  std::function<Task<Result<Cord>>(size_t max_bytes)> read_piece;
};

// A body that ends early is kInvalidArgument.
BodySource GetBodySource(HttpExchange& exchange);

// Returns the whole body if it has at most `max_bytes`, and otherwise a prefix that is longer than
// that. Reserves the memory before it reads.
Task<Result<Cord>> ReadRequestPrefix(const BodySource& source, size_t max_bytes,
                                     MemoryReservation& reservation);

Task<Result<Json>> ReadJsonRequest(HttpExchange& exchange, MemoryBudget& budget);

}  // namespace deed
