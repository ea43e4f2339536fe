// The methods of deed::Node that use the properties of a namespace.
#include "base/name_hash.h"
#include "library/embedded_node.h"

namespace deed {

void EmbeddedNode::GetPropertiesAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                                      Callback<VersionedProperties> callback) {
  calls_->StartCall(std::move(callback), [this, namespace_name = std::move(namespace_name),
                                          deadline = GetDeadlineAfter(timeout)] {
    return service().GetProperties(namespace_name, deadline);
  });
}

std::string EmbeddedNode::FindShardKeyDelimiter(std::string_view namespace_name) {
  if (IsInherited()) {  // The mutex may have been locked during the fork.
    return "";
  }
  const std::lock_guard lock(delimiter_mutex_);
  const auto entry = shard_key_delimiters_.find(namespace_name);
  return entry == shard_key_delimiters_.end() ? "" : entry->second;
}

void EmbeddedNode::RecordDelimiter(const Outcome& outcome) {
  if (const std::lock_guard lock(delimiter_mutex_); !outcome.shard_key_delimiter.empty()) {
    shard_key_delimiters_[outcome.home_namespace] = outcome.shard_key_delimiter;
  } else if (outcome.kind == OutcomeKind::kCommitted) {
    shard_key_delimiters_.erase(outcome.home_namespace);
  }
}

Result<VersionedProperties> Node::GetProperties(std::string namespace_name,
                                                std::chrono::milliseconds timeout) {
  return CallBlocking<VersionedProperties>(this, &Node::GetPropertiesAsync,
                                           std::move(namespace_name), timeout);
}

OperationId Node::CreateOperationId(std::string_view home_namespace, std::string_view first_name) {
  return CreateOperationId().AlignWith(
      home_namespace, GetShardKey(first_name, FindShardKeyDelimiter(home_namespace)));
}

OperationId Node::CreateOperationId(const std::vector<Mutation>& mutations) {
  return AlignOperationId(CreateOperationId(), mutations,
                          FindShardKeyDelimiter(GetHomeNamespace(mutations)));
}

}  // namespace deed
