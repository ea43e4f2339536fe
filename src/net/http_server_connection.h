// Internal to the net layer: one connection of an HttpServer.
#pragma once

#include "net/client_registry.h"
#include "net/http_server.h"
#include "net/stream.h"

namespace deed {

// Passes each request on `connection` to `handler`, until the connection must be closed.
Task<> ServeHttpConnection(EventLoop& loop, ClientRegistry::Connection& connection,
                           const HttpServer::Handler& handler);

}  // namespace deed
