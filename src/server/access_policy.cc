#include "server/access_policy.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "format/principal.h"

namespace deed {
namespace {

constexpr size_t kMaxSecretBytes = 4096;
constexpr size_t kMaxCredentialNameBytes = 500;  // With its prefix, it is a valid principal.

// The prefix "b/" must not expose the unfinished uploads of bucket "b".
std::string_view GetOwningNamespace(std::string_view name) {
  for (const std::string_view suffix : {kUploadNamespaceSuffix, kMarkerNamespaceSuffix}) {
    if (name.ends_with(suffix) && name.find('/') == name.size() - suffix.size()) {
      return name.substr(0, name.size() - suffix.size());
    }
  }
  return name;
}

bool MatchesAny(const std::vector<NamespacePattern>& patterns, std::string_view name) {
  return std::ranges::any_of(
      patterns, [&](const NamespacePattern& pattern) { return pattern.Matches(name); });
}

Status MakeViolation(const AccessScope& scope, std::string_view action) {
  return MakeError(StatusCode::kPermissionDenied, "credential {} does not permit {}",
                   QuoteText(scope.name), action)
      .WithDetail(ScopeViolation());
}

}  // namespace

bool AccessScope::Permits(Permission permission, std::string_view namespace_name) const {
  const std::string_view owner = GetOwningNamespace(namespace_name);
  return MatchesAny(write_patterns, owner) ||
         (permission == Permission::kRead && MatchesAny(read_patterns, owner));
}

Status AccessScope::Check(Permission permission, std::string_view namespace_name) const {
  if (Permits(permission, namespace_name)) {
    return {};
  }
  return MakeViolation(
      *this, fmt::format("{} {}", permission == Permission::kRead ? "reading" : "writing",
                         namespace_name.empty() ? "all namespaces"
                                                : "namespace " + QuoteText(namespace_name)));
}

Status AccessScope::CheckErasure(std::string_view namespace_name) const {
  DEED_RETURN_IF_ERROR(Check(Permission::kWrite, namespace_name));
  return may_erase ? Status()
                   : MakeViolation(*this,
                                   "permanent drops, which need `erase = true` in the access file");
}

Status AccessScope::CheckMonitoring() const {
  return may_monitor || Permits(Permission::kRead, "") ? Status()
                                                       : MakeViolation(*this, "monitoring");
}

std::vector<NamespacePattern> AccessScope::GetReadablePatterns(std::string_view prefix) const {
  std::vector<NamespacePattern> granted = read_patterns;
  granted.insert(granted.end(), write_patterns.begin(), write_patterns.end());
  std::ranges::sort(granted);  // A prefix precedes all patterns that it covers.
  std::vector<NamespacePattern> patterns;
  for (NamespacePattern& entry : granted) {
    if (!entry.is_exact && entry.Matches(prefix)) {
      return {{.text = std::string(prefix)}};
    }
    if (entry.text.starts_with(prefix) &&
        (patterns.empty() || !patterns.back().Matches(entry.text))) {
      patterns.push_back(std::move(entry));
    }
  }
  return patterns;
}

Status AccessPolicy::AddToken(std::string_view token, AccessScope scope) {
  DEED_RETURN_IF_ERROR(ValidateSecret("the secret of token " + QuoteText(scope.name), token));
  DEED_RETURN_IF_ERROR(ValidateName("the name of a token", scope.name, kMaxCredentialNameBytes));
  scope.principal = "token:" + scope.name;
  return AddTokenDigest(ComputeSha256(token),
                        std::make_shared<const AccessScope>(std::move(scope)));
}

Status AccessPolicy::AddAll(const AccessPolicy& other) {
  requires_token_ = requires_token_ || other.requires_token_;
  for (const auto& [digest, scope] : other.scopes_by_digest_) {
    DEED_RETURN_IF_ERROR(AddTokenDigest(digest, scope));
  }
  for (const auto& [id, key] : other.gateway_keys_) {
    DEED_RETURN_IF_ERROR(AddGatewayKey(key.secret, *key.scope));
  }
  return {};
}

Status AccessPolicy::AddTokenDigest(const Sha256Digest& digest, const ScopePointer& scope) {
  const auto [entry, is_new] = scopes_by_digest_.emplace(digest, scope);
  if (!is_new) {
    return MakeError(StatusCode::kInvalidArgument, "token {} must differ from token {}",
                     QuoteText(scope->name), QuoteText(entry->second->name));
  }
  RequireToken();
  return {};
}

Status AccessPolicy::AddGatewayKey(std::string secret, AccessScope scope) {
  const std::string id = scope.name;
  DEED_RETURN_IF_ERROR(ValidateSecret("the secret of gateway key " + QuoteText(id), secret));
  if (!ValidateSecret("id", id).ok() || id.find_first_of("/,") != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "access key id {} must be printable ASCII without spaces, '/' and ','",
                     QuoteText(id));
  }
  DEED_RETURN_IF_ERROR(ValidateName("an access key id", id, kMaxCredentialNameBytes));
  scope.principal = std::string(kGatewayPrincipalPrefix) + id;
  GatewayKey key{std::move(secret), std::make_shared<const AccessScope>(std::move(scope))};
  if (!gateway_keys_.emplace(id, std::move(key)).second) {
    return MakeError(StatusCode::kInvalidArgument, "access key id {} is defined twice",
                     QuoteText(id));
  }
  return {};
}

void AccessPolicy::RetainSecrets(const std::set<std::string>& secrets) {
  std::set<Sha256Digest> digests;
  for (const std::string& secret : secrets) {
    digests.insert(ComputeSha256(secret));
  }
  std::erase_if(scopes_by_digest_,
                [&](const auto& entry) { return !digests.contains(entry.first); });
  std::erase_if(gateway_keys_,
                [&](const auto& entry) { return !secrets.contains(entry.second.secret); });
}

void AccessPolicy::RetainNames(const std::set<std::string>& names) {
  std::erase_if(scopes_by_digest_,
                [&](const auto& entry) { return !names.contains(entry.second->name); });
  std::erase_if(gateway_keys_, [&](const auto& entry) { return !names.contains(entry.first); });
}

void AccessPolicy::RetainCommonCredentials(const AccessPolicy& other) {
  std::erase_if(scopes_by_digest_, [&](const auto& entry) {
    return other.FindEqualToken(entry.first, *entry.second) == nullptr;
  });
  std::erase_if(gateway_keys_,
                [&](const auto& entry) { return other.FindEqualKey(entry.second) == nullptr; });
}

void AccessPolicy::UpdateScopes(const AccessPolicy& other) {
  // A name that has another secret there is revoked, whichever entry now has its secret.
  std::set<std::string_view> token_names;
  for (const auto& [digest, scope] : other.scopes_by_digest_) {
    token_names.insert(scope->name);
  }
  std::erase_if(scopes_by_digest_, [&](const auto& entry) {
    return token_names.contains(entry.second->name) &&
           other.FindEqualToken(entry.first, *entry.second) == nullptr;
  });
  std::erase_if(gateway_keys_, [&](const auto& entry) {
    return other.FindGatewayKey(entry.first) != nullptr &&
           other.FindEqualKey(entry.second) == nullptr;
  });
  for (auto& [digest, scope] : scopes_by_digest_) {
    if (ScopePointer new_scope = other.FindEqualToken(digest, *scope)) {
      scope = std::move(new_scope);
    }
  }
  for (auto& [id, key] : gateway_keys_) {
    if (ScopePointer new_scope = other.FindEqualKey(key)) {
      key.scope = std::move(new_scope);
    }
  }
}

ScopePointer AccessPolicy::FindEqualToken(const Sha256Digest& digest,
                                          const AccessScope& scope) const {
  const auto entry = scopes_by_digest_.find(digest);
  return entry != scopes_by_digest_.end() && entry->second->name == scope.name ? entry->second
                                                                               : nullptr;
}

ScopePointer AccessPolicy::FindEqualKey(const GatewayKey& key) const {
  const GatewayKey* own_key = FindGatewayKey(key.scope->name);
  return own_key != nullptr && own_key->secret == key.secret ? own_key->scope : nullptr;
}

ScopePointer AccessPolicy::FindToken(std::string_view token) const {
  const auto entry = scopes_by_digest_.find(ComputeSha256(token));
  return entry == scopes_by_digest_.end() ? nullptr : entry->second;
}

const AccessPolicy::GatewayKey* AccessPolicy::FindGatewayKey(std::string_view access_key_id) const {
  const auto entry = gateway_keys_.find(access_key_id);
  return entry == gateway_keys_.end() ? nullptr : &entry->second;
}

ScopePointer AccessPolicy::FindGatewayScope(std::string_view principal) const {
  const GatewayKey* key = principal.starts_with(kGatewayPrincipalPrefix)
                              ? FindGatewayKey(principal.substr(kGatewayPrincipalPrefix.size()))
                              : nullptr;
  return key == nullptr ? nullptr : key->scope;
}

Status ValidateSecret(std::string_view field, std::string_view secret) {
  if (secret.empty() || secret.size() > kMaxSecretBytes ||
      !std::ranges::all_of(secret, absl::ascii_isgraph)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} must be 1 to {} printable ASCII characters without spaces", field,
                     kMaxSecretBytes);
  }
  return {};
}

}  // namespace deed
