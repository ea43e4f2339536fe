#include "repair/hidden_namespaces.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/properties.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "node/node_components.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxMarkerChecksInFlight = 16;

// Returns mutations that set the current properties again, and that are refused after a concurrent
// deletion. Returns none if the namespace is deleted, or has neither parts nor properties.
Task<Result<std::vector<Mutation>>> PlanPropertyRewrite(NodeCore& node, std::string name,
                                                        TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Properties stored,
      co_await node.components().sharded_reader.ReadProperties(name, deadline));
  std::vector<Mutation> mutations;
  if (const std::optional<VersionedProperties> current = DecodeProperties(stored)) {
    mutations.emplace_back(SetProperties{name, current->properties, current->version});
  } else if (!stored.is_deleted()) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await node.ListParts(name, {.limit = 1}, deadline));
    if (!page.parts.empty()) {
      mutations = {Require{name, page.parts.front().name}, SetProperties{name, {}}};
    }
  }
  co_return mutations;
}

// No mutation can remove a marker. But a transaction that locks it, and sets the properties of its
// namespace, removes it as after a deletion.
Task<Status> UnhideNamespace(NodeCore& node, std::string name, Duration timeout,
                             std::vector<RepairAction>& actions) {
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<Mutation> mutations,
      co_await PlanPropertyRewrite(node, name, node.components().runtime.GetTime() + timeout));
  if (mutations.empty()) {
    co_return Status();
  }
  mutations.emplace_back(Require{kDeletionNamespace, name});
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await node.Commit({.mutations = std::move(mutations),
                            .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)}));
  if (outcome.kind != OutcomeKind::kCommitted) {
    co_return MakeError(
        StatusCode::kUnavailable,
        "the removal of the deletion marker of namespace {} is {}: {}; repeat the repair",
        QuoteText(name), GetOutcomeName(outcome.kind), outcome.message);
  }
  actions.push_back({GetBindingKey(kDeletionNamespace),
                     fmt::format("remove the deletion marker of namespace {}, which is not deleted",
                                 QuoteText(name))});
  co_return Status();
}

// Deletes `name` again if it is deleted and has no marker. The first mutation is refused if a
// caller has created the namespace meanwhile.
Task<Status> HideNamespace(NodeCore& node, std::string name, Duration timeout,
                           std::vector<RepairAction>& actions) {
  const TimePoint deadline = node.components().runtime.GetTime() + timeout;
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::Properties stored,
      co_await node.components().sharded_reader.ReadProperties(name, deadline));
  if (!stored.is_deleted()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                           co_await node.ListParts(name, {.limit = 1}, deadline));
  if (!page.parts.empty()) {
    co_return Status();  // The operator decides on them.
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const Outcome outcome,
      co_await node.Commit({.mutations = {SetProperties{name, {}}, DeleteNamespace{name}},
                            .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)}));
  if (outcome.kind == OutcomeKind::kCommitted) {
    actions.push_back({GetBindingKey(kDeletionNamespace),
                       fmt::format("add the deletion marker of namespace {}", QuoteText(name))});
  } else if (outcome.kind != OutcomeKind::kRefused || outcome.reason != Reason::kAlreadyExists) {
    co_return MakeError(StatusCode::kUnavailable,
                        "the deletion marker of namespace {} is {}: {}; repeat the repair",
                        QuoteText(name), GetOutcomeName(outcome.kind), outcome.message);
  }
  co_return Status();
}

Task<Status> HideNamespaces(NodeCore& node, Duration timeout, std::vector<RepairAction>& actions) {
  Runtime& runtime = node.components().runtime;
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await node.ListNamespaces(options, runtime.GetTime() + timeout));
    const std::vector<std::string>& names = page.namespace_names;
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
        runtime, names.size(), kMaxMarkerChecksInFlight,
        [&](size_t index) { return HideNamespace(node, names[index], timeout, actions); }));
    is_truncated = page.is_truncated;
    options.start_after = names.empty() ? options.start_after : names.back();
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<RepairAction>>> RepairDeletionMarkers(NodeCore& node, Duration timeout) {
  Runtime& runtime = node.components().runtime;
  timeout = std::max<Duration>(timeout, kDefaultTimeout);  // It may include a takeover.
  std::vector<RepairAction> actions;
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPage page,
        co_await node.ListParts(kDeletionNamespace, options, runtime.GetTime() + timeout));
    const auto unhide = [&](size_t index) {
      return UnhideNamespace(node, page.parts[index].name, timeout, actions);
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime, page.parts.size(), kMaxMarkerChecksInFlight, unhide));
    is_truncated = page.is_truncated;
    options.start_after = page.parts.empty() ? options.start_after : page.parts.back().name;
  }
  DEED_CO_RETURN_IF_ERROR(co_await HideNamespaces(node, timeout, actions));
  co_return actions;
}

}  // namespace deed
