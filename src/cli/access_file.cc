#include "cli/access_file.h"

#include <toml++/toml.h>

#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/file_io.h"
#include "deed/limits.h"

namespace deed {
namespace {

constexpr size_t kMaxAccessFileBytes = size_t{4} << 20;
// Each request is compared with all prefixes of its credential.
constexpr size_t kMaxPrefixCount = 256;

struct Entry {
  std::string secret;
  AccessScope scope;
};

Status MakeLineError(const toml::source_region& source, std::string_view message) {
  return MakeError(StatusCode::kInvalidArgument, "line {}: {}", source.begin.line, message);
}

Result<std::vector<std::string>> ParsePrefixes(const toml::node& value) {
  const toml::array* array = value.as_array();
  if (array == nullptr || array->size() > kMaxPrefixCount) {
    return MakeLineError(value.source(),
                         fmt::format("expected an array of at most {} prefixes", kMaxPrefixCount));
  }
  std::vector<std::string> prefixes;
  for (const toml::node& element : *array) {
    const std::optional<std::string> prefix = element.value_exact<std::string>();
    if (!prefix || prefix->size() > kMaxNamespaceBytes || prefix->contains('*')) {
      return MakeLineError(
          element.source(),
          fmt::format(R"(a prefix is a string of at most {} bytes without '*'; "" matches all)",
                      kMaxNamespaceBytes));
    }
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

Result<Entry> ParseEntry(const toml::key& name, const toml::node& node) {
  if (!node.is_table()) {
    return MakeLineError(name.source(), "expected a table [tokens.NAME] or [s3-keys.ID]");
  }
  Entry entry{.scope = {.name = std::string(name.str())}};
  for (const auto& [key, value] : *node.as_table()) {
    if (key == "secret" && value.is_string()) {
      entry.secret = value.ref<std::string>();
    } else if (key == "read") {
      DEED_ASSIGN_OR_RETURN(entry.scope.read_prefixes, ParsePrefixes(value));
    } else if (key == "write") {
      DEED_ASSIGN_OR_RETURN(entry.scope.write_prefixes, ParsePrefixes(value));
    } else if (key == "monitor" && value.is_boolean()) {
      entry.scope.may_monitor = value.ref<bool>();
    } else {
      return MakeLineError(key.source(),
                           "expected secret (a string), read, write or monitor (a boolean); put "
                           "a name that contains '.' in quotes");
    }
  }
  return entry;
}

Status ParsePolicy(const std::string& text, AccessPolicy& policy) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    // The parser's description may quote a secret.
    return MakeLineError(error.source(), "invalid TOML, or a name that is defined twice");
  }
  for (const auto& [kind, entries] : document) {
    if ((kind != "tokens" && kind != "s3-keys") || !entries.is_table()) {
      return MakeLineError(kind.source(), "expected a table [tokens.NAME] or [s3-keys.ID]");
    }
    for (const auto& [name, node] : *entries.as_table()) {
      DEED_ASSIGN_OR_RETURN(Entry entry, ParseEntry(name, node));
      const Status status =
          kind == "tokens" ? policy.AddToken(entry.secret, std::move(entry.scope))
                           : policy.AddGatewayKey(std::move(entry.secret), std::move(entry.scope));
      if (!status.ok()) {
        return MakeLineError(name.source(), status.message());
      }
    }
  }
  return {};
}

}  // namespace

Status ReadAccessFile(const std::string& path, AccessPolicy& policy) {
  DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxAccessFileBytes));
  // Otherwise a local holder of a limited key could bypass its scope through the API.
  policy.RequireToken();
  const Status status = ParsePolicy(text, policy);
  return status.ok() ? status : AddContext(status, "access file " + QuoteText(path));
}

}  // namespace deed
