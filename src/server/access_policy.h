// Who may call the HTTP API and the gateway, and on which namespaces. See docs/access.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "deed/status.h"
#include "format/gateway_names.h"
#include "runtime/hash.h"

namespace deed {

enum class Permission { kRead, kWrite };

// The detail of a kPermissionDenied that is about the caller, and not about the store.
struct ScopeViolation {};

// One namespace, or all whose names start with `text`.
struct NamespacePattern {
  auto operator<=>(const NamespacePattern&) const = default;

  bool Matches(std::string_view name) const {
    return is_exact ? name == text : name.starts_with(text);
  }

  std::string text;
  bool is_exact = false;
};

// What one token or gateway key permits. The empty prefix matches every namespace.
struct AccessScope {
  static AccessScope CreateUnrestricted(std::string name) {
    return {.name = std::move(name), .write_patterns = {NamespacePattern()}, .may_erase = true};
  }

  // Permission to write includes reading. An empty `namespace_name` stands for all namespaces.
  bool Permits(Permission permission, std::string_view namespace_name) const;
  // The same with an error that has a ScopeViolation.
  Status Check(Permission permission, std::string_view namespace_name) const;
  // For a drop that cannot be undone.
  Status CheckErasure(std::string_view namespace_name) const;
  // For the reports on a node or the pool, which name any namespace.
  Status CheckMonitoring() const;

  // Returns the sorted, disjoint patterns of the readable namespaces that start with `prefix`.
  std::vector<NamespacePattern> GetReadablePatterns(std::string_view prefix) const;

  bool HasRateLimit() const { return max_requests_per_second > 0 || max_bytes_per_second > 0; }

  std::string name;  // For messages; not a secret.
  std::vector<NamespacePattern> read_patterns = {};
  std::vector<NamespacePattern> write_patterns = {};
  bool may_monitor = false;
  bool may_erase = false;  // In the namespaces that it may write.
  // On each node. Zero is no limit.
  uint64_t max_requests_per_second = 0;
  uint64_t max_bytes_per_second = 0;
  std::string principal = {};  // Of its transactions. An AccessPolicy sets it.
};

using ScopePointer = std::shared_ptr<const AccessScope>;

// Immutable once it is in use: a reload replaces the whole policy.
class AccessPolicy {
 public:
  struct GatewayKey {
    std::string secret;
    ScopePointer scope;  // Its name is the access key id.
  };

  // Each fails for a duplicate or malformed credential. No message contains a secret.
  Status AddToken(std::string_view token, AccessScope scope);
  Status AddGatewayKey(std::string secret, AccessScope scope);
  Status AddAll(const AccessPolicy& other);
  // Closes the API even if the policy has no token.
  void RequireToken() { requires_token_ = true; }

  // For a reload that has failed, and must still apply the revocations.
  // Removes the credentials whose secret is not among `secrets`.
  void RetainSecrets(const std::set<std::string>& secrets);
  // Removes the credentials whose name is not among `names`.
  void RetainNames(const std::set<std::string>& names);
  // Removes the credentials that `other` does not have with the same name and secret.
  void RetainCommonCredentials(const AccessPolicy& other);
  // Takes the scope of each credential that `other` has with the same name and secret.
  void UpdateScopes(const AccessPolicy& other);

  // Each returns null for an unknown credential. Only digests of tokens are compared, so the time
  // reveals nothing about them.
  ScopePointer FindToken(std::string_view token) const;
  const GatewayKey* FindGatewayKey(std::string_view access_key_id) const;

  ScopePointer FindGatewayScope(std::string_view principal) const;

  bool empty() const { return scopes_by_digest_.empty() && gateway_keys_.empty(); }
  bool requires_token() const { return requires_token_; }
  const auto& gateway_keys() const { return gateway_keys_; }

 private:
  Status AddTokenDigest(const Sha256Digest& digest, const ScopePointer& scope);
  // Each returns null unless a credential has this name and this secret.
  ScopePointer FindEqualToken(const Sha256Digest& digest, const AccessScope& scope) const;
  ScopePointer FindEqualKey(const GatewayKey& key) const;

  bool requires_token_ = false;
  std::map<Sha256Digest, ScopePointer> scopes_by_digest_;
  std::map<std::string, GatewayKey, std::less<>> gateway_keys_;
};

using PolicyPointer = std::shared_ptr<const AccessPolicy>;

// Requires 1 to 4,096 printable ASCII characters without spaces. The message names `field`.
Status ValidateSecret(std::string_view field, std::string_view secret);

}  // namespace deed
