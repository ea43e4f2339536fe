// The methods of deed::Node that use the properties of a namespace.
#include "library/embedded_node.h"

namespace deed {

void EmbeddedNode::GetPropertiesAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                                      Callback<VersionedProperties> callback) {
  calls_->StartCall(std::move(callback), [this, namespace_name = std::move(namespace_name),
                                          deadline = GetDeadlineAfter(timeout)] {
    return service().GetProperties(namespace_name, deadline);
  });
}

Result<VersionedProperties> Node::GetProperties(std::string namespace_name,
                                                std::chrono::milliseconds timeout) {
  return CallBlocking<VersionedProperties>(this, &Node::GetPropertiesAsync,
                                           std::move(namespace_name), timeout);
}

}  // namespace deed
