#pragma once

#include "deed/node.h"
#include "net/client_registry.h"
#include "runtime/event_loop.h"

namespace deed {

class NodeService;
class RequestMonitor;

// What a server needs to run on the thread of a node. All servers of the node share it.
struct ServerHost {
  EventLoop& loop;
  NodeService& service;
  ClientRegistry& clients;
  RequestMonitor& monitor;
};

// `node` is a result of Node::Open, and must outlive the servers.
ServerHost GetServerHost(Node& node);

}  // namespace deed
