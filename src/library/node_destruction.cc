// The deletion of a node, which must not block the thread of any node.
#include <system_error>
#include <thread>

#include "base/logging.h"
#include "library/embedded_node.h"

namespace deed {

void EmbeddedNode::operator delete(EmbeddedNode* node, std::destroying_delete_t /*tag*/) {
  const auto destroy_node = [node] {
    node->~EmbeddedNode();
    operator delete(static_cast<void*>(node));
  };
  if (!is_node_thread || node->IsInherited()) {
    destroy_node();
    return;
  }
  try {
    std::thread(destroy_node).detach();
  } catch (const std::system_error& exception) {
    GetLogger().warn("a node that a callback destroyed stays open; cannot start a thread: {}",
                     exception.what());
  }
}

}  // namespace deed
