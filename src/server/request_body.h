#pragma once

#include <cstddef>

#include "net/http_server.h"
#include "server/json.h"
#include "server/memory_budget.h"

namespace deed {

// Like HttpExchange::ReadBodyPiece, but a body that ends early is kInvalidArgument.
Task<Result<Cord>> ReadRequestPiece(HttpExchange& exchange, size_t max_bytes);

// Returns the whole body if it has at most `max_bytes`, and otherwise a prefix that is longer than
// that. Reserves the memory before it reads.
Task<Result<Cord>> ReadRequestPrefix(HttpExchange& exchange, size_t max_bytes,
                                     MemoryReservation& reservation);

Task<Result<Json>> ReadJsonRequest(HttpExchange& exchange, MemoryBudget& budget);

}  // namespace deed
