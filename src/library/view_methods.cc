// The methods of deed::Node for views and restores.
#include "library/embedded_node.h"

namespace deed {

void EmbeddedNode::OpenViewAsync(OpenViewRequest request, Callback<View> callback) {
  calls_->StartCall(std::move(callback),
                    [this, request = std::move(request)] { return service().OpenView(request); });
}

void EmbeddedNode::RenewViewAsync(ViewRequest request, Callback<View> callback) {
  calls_->StartCall(std::move(callback),
                    [this, request = std::move(request)] { return service().RenewView(request); });
}

void EmbeddedNode::ReleaseViewAsync(ViewRequest request, Callback<bool> callback) {
  calls_->StartCall(std::move(callback), [this, request = std::move(request)] {
    return service().ReleaseView(request);
  });
}

void EmbeddedNode::ListViewsAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                                  Callback<ViewList> callback) {
  calls_->StartCall(std::move(callback), [this, namespace_name = std::move(namespace_name),
                                          deadline = GetDeadlineAfter(timeout)] {
    return service().ListViews(namespace_name, deadline);
  });
}

void EmbeddedNode::RestoreAsync(RestoreRequest request, Callback<RestoreReport> callback) {
  calls_->StartCall(std::move(callback),
                    [this, request = std::move(request)]() -> Task<Result<RestoreReport>> {
                      DEED_CO_ASSIGN_OR_RETURN(RestoreProgress progress,
                                               co_await service().Restore(request, kNoDeadline));
                      co_return std::move(progress.report);
                    });
}

Result<View> Node::OpenView(OpenViewRequest request) {
  return CallBlocking<View>(this, &Node::OpenViewAsync, std::move(request));
}

Result<View> Node::RenewView(ViewRequest request) {
  return CallBlocking<View>(this, &Node::RenewViewAsync, std::move(request));
}

Result<bool> Node::ReleaseView(ViewRequest request) {
  return CallBlocking<bool>(this, &Node::ReleaseViewAsync, std::move(request));
}

Result<ViewList> Node::ListViews(std::string namespace_name, std::chrono::milliseconds timeout) {
  return CallBlocking<ViewList>(this, &Node::ListViewsAsync, std::move(namespace_name), timeout);
}

Result<RestoreReport> Node::Restore(RestoreRequest request) {
  return CallBlocking<RestoreReport>(this, &Node::RestoreAsync, std::move(request));
}

}  // namespace deed
