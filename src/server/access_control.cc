#include "server/access_control.h"

#include <absl/strings/match.h>

#include <variant>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"

namespace deed {
namespace {

// It has no generic overload, so a new kind of mutation does not compile without its check.
struct MutationChecker {
  Status operator()(const Put& put) const { return CheckWrite(put.namespace_name); }
  Status operator()(const Remove& remove) const { return CheckWrite(remove.namespace_name); }
  Status operator()(const Drop& drop) const { return CheckDrop(drop); }
  // It locks the part, and its namespace may keep the receipt.
  Status operator()(const Require& require) const { return CheckWrite(require.namespace_name); }
  Status operator()(const Rename& rename) const { return CheckBoth(Permission::kWrite, rename); }
  Status operator()(const Concatenate& join) const { return CheckBoth(Permission::kWrite, join); }
  Status operator()(const Clone& clone) const { return CheckBoth(Permission::kRead, clone); }
  Status operator()(const Snapshot& copy) const { return CheckBoth(Permission::kRead, copy); }
  Status operator()(const SetProperties& set) const { return CheckWrite(set.namespace_name); }
  Status operator()(const RequireProperties& require) const {
    return CheckWrite(require.namespace_name);
  }
  Status operator()(const DeleteNamespace& deletion) const { return CheckDrop(deletion); }
  Status operator()(const RenameNamespace& rename) const {
    return CheckBoth(Permission::kWrite, rename);
  }
  Status operator()(const ExchangeNamespaces& exchange) const {
    return CheckBoth(Permission::kWrite, exchange);
  }

  Status CheckWrite(const std::string& name) const { return scope.Check(Permission::kWrite, name); }

  Status CheckDrop(const auto& drop) const {
    return drop.is_permanent ? scope.CheckErasure(drop.namespace_name)
                             : CheckWrite(drop.namespace_name);
  }

  Status CheckBoth(Permission source_permission, const auto& mutation) const {
    DEED_RETURN_IF_ERROR(scope.Check(source_permission, mutation.namespace_name));
    return CheckWrite(mutation.to_namespace.empty() ? mutation.namespace_name
                                                    : mutation.to_namespace);
  }

  const AccessScope& scope;
};

}  // namespace

std::string_view GetBearerToken(const HttpHeaders& headers) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = FindHeader(headers, "Authorization").value_or("");
  return absl::StartsWithIgnoreCase(ToAbslView(value), ToAbslView(kScheme))
             ? value.substr(kScheme.size())
             : "";
}

Status CheckMutations(const AccessScope& scope, const std::vector<Mutation>& mutations) {
  for (const Mutation& mutation : mutations) {
    DEED_RETURN_IF_ERROR(std::visit(MutationChecker{scope}, mutation));
  }
  return {};
}

void RedactOutcome(const AccessScope& scope, Outcome& outcome) {
  std::erase_if(outcome.parts, [&](const BoundName& part) {
    return !scope.Permits(Permission::kRead, part.namespace_name);
  });
  if (!scope.Permits(Permission::kRead, outcome.home_namespace)) {
    outcome.home_namespace.clear();
    outcome.revision.clear();
  }
  if (outcome.kind != OutcomeKind::kCommitted && !scope.Permits(Permission::kRead, "")) {
    outcome.message = GetReasonName(outcome.reason);  // The text may name any part or namespace.
  }
}

Status CheckLocalClient(const HttpHeaders& headers) {
  if (FindHeader(headers, "Origin") ||
      FindHeader(headers, "Sec-Fetch-Site").value_or("none") != "none") {
    return MakeError(StatusCode::kPermissionDenied,
                     "an API without a token refuses requests of web pages, which have an Origin "
                     "or Sec-Fetch-Site header");
  }
  const std::string_view host = FindHeader(headers, "Host").value_or("localhost");
  const Result<HostPort> address = ParseHostPort(host, /*default_port=*/80);
  if (!address.ok() || !IsLoopbackHost(address->host)) {
    return MakeError(StatusCode::kPermissionDenied,
                     "an API without a token requires a loopback Host header, not {}",
                     QuoteText(host));
  }
  return {};
}

}  // namespace deed
