// The blocking methods of deed::Node, in terms of its asynchronous ones.
#include "deed/node.h"
#include "library/blocking_call.h"

namespace deed {

Result<Outcome> Node::Commit(Transaction transaction) {
  return CallBlocking<Outcome>(this, &Node::CommitAsync, std::move(transaction));
}

OperationId Node::CreateOperationId(std::string_view home_namespace, std::string_view first_name) {
  return CreateOperationId().AlignWith(home_namespace, first_name);
}

OperationId Node::CreateOperationId(const std::vector<Mutation>& mutations) {
  return AlignOperationId(CreateOperationId(), mutations);
}

Result<Outcome> Node::WaitForOperation(OperationRequest request) {
  return CallBlocking<Outcome>(this, &Node::WaitForOperationAsync, std::move(request));
}

Result<Outcome> Node::AbortOperation(OperationRequest request) {
  return CallBlocking<Outcome>(this, &Node::AbortOperationAsync, std::move(request));
}

Result<Part> Node::Resolve(PartRequest request) {
  return CallBlocking<Part>(this, &Node::ResolveAsync, std::move(request));
}

Result<PartPage> Node::ListParts(std::string namespace_name, ListOptions options,
                                 std::chrono::milliseconds timeout) {
  return CallBlocking<PartPage>(this, &Node::ListPartsAsync, std::move(namespace_name),
                                std::move(options), timeout);
}

Result<ResolvedParts> Node::ResolveParts(ResolveRequest request) {
  return CallBlocking<ResolvedParts>(this, &Node::ResolvePartsAsync, std::move(request));
}

Result<ChangePage> Node::ReadChanges(ChangeRequest request) {
  return CallBlocking<ChangePage>(this, &Node::ReadChangesAsync, std::move(request));
}

Result<NamespacePage> Node::ListNamespaces(ListOptions options, std::chrono::milliseconds timeout) {
  return CallBlocking<NamespacePage>(this, &Node::ListNamespacesAsync, std::move(options), timeout);
}

Result<NodeStatus> Node::GetStatus() {
  return CallBlocking<NodeStatus>(this, &Node::GetStatusAsync);
}

Result<std::string> Node::GetMetrics() {
  return CallBlocking<std::string>(this, &Node::GetMetricsAsync);
}

Result<std::vector<MemberStatus>> Node::ListMembers(std::chrono::milliseconds timeout) {
  return CallBlocking<std::vector<MemberStatus>>(this, &Node::ListMembersAsync, timeout);
}

Result<CollectorStatus> Node::GetCollectorStatus(std::chrono::milliseconds timeout) {
  return CallBlocking<CollectorStatus>(this, &Node::GetCollectorStatusAsync, timeout);
}

}  // namespace deed
