// Internal to the net layer: one connection of an HttpServer.
#pragma once

#include "net/http_server.h"
#include "net/memory_budget.h"
#include "net/stream.h"

namespace deed {

// Passes each request on `stream` to `handler`, until the connection must be closed.
Task<> ServeHttpConnection(EventLoop& loop, Stream& stream, const HttpServer::Handler& handler,
                           MemoryBudget& head_budget);

}  // namespace deed
