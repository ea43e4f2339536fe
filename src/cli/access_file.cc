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
// Each request is compared with all patterns of its credential.
constexpr size_t kMaxPatternCount = 256;

struct Entry {
  std::string secret;
  AccessScope scope;
};

Status MakeLineError(const toml::source_region& source, std::string_view message) {
  return MakeError(StatusCode::kInvalidArgument, "line {}: {}", source.begin.line, message);
}

Status AddPatterns(const toml::node& value, bool is_exact,
                   std::vector<NamespacePattern>& patterns) {
  const toml::array* array = value.as_array();
  if (array == nullptr || array->size() > kMaxPatternCount) {
    return MakeLineError(value.source(),
                         fmt::format("expected an array of at most {} {}", kMaxPatternCount,
                                     is_exact ? "names" : "prefixes"));
  }
  for (const toml::node& element : *array) {
    const std::optional<std::string> text = element.value_exact<std::string>();
    // AccessScope::Permits takes the empty name for all namespaces.
    if (!text || text->size() > kMaxNamespaceBytes || text->contains('*') ||
        (is_exact && text->empty())) {
      return MakeLineError(
          element.source(),
          is_exact
              ? fmt::format("a name is a string of 1 to {} bytes without '*'", kMaxNamespaceBytes)
              : fmt::format(
                    R"(a prefix is a string of at most {} bytes without '*'; "" matches all)",
                    kMaxNamespaceBytes));
    }
    patterns.push_back({*text, is_exact});
  }
  return {};
}

Result<Entry> ParseEntry(const toml::key& name, const toml::node& node) {
  if (!node.is_table()) {
    return MakeLineError(name.source(), "expected a table [tokens.NAME] or [s3-keys.ID]");
  }
  Entry entry{.scope = {.name = std::string(name.str())}};
  for (const auto& [key, value] : *node.as_table()) {
    if (key == "secret" && value.is_string()) {
      entry.secret = value.ref<std::string>();
    } else if (key == "read" || key == "read-names") {
      DEED_RETURN_IF_ERROR(AddPatterns(value, key == "read-names", entry.scope.read_patterns));
    } else if (key == "write" || key == "write-names") {
      DEED_RETURN_IF_ERROR(AddPatterns(value, key == "write-names", entry.scope.write_patterns));
    } else if (key == "monitor" && value.is_boolean()) {
      entry.scope.may_monitor = value.ref<bool>();
    } else {
      return MakeLineError(key.source(),
                           "expected secret (a string), read, write, read-names, write-names or "
                           "monitor (a boolean); put a name that contains '.' in quotes");
    }
  }
  return entry;
}

// Returns the parser's description up to its first quotation of the file, which may be a secret.
std::string_view GetSyntaxErrorCause(std::string_view description) {
  const size_t quote_offset = description.find('\'');
  const size_t input_offset = description.find(", saw ");
  // In "expected X, saw Y", X is the parser's own text.
  const bool quotes_syntax =
      description.find(": expected ") < quote_offset && input_offset != std::string_view::npos;
  description = description.substr(0, quotes_syntax ? input_offset : quote_offset);
  return description.substr(0, description.find_last_not_of(": ") + 1);
}

Status ParsePolicy(const std::string& text, AccessPolicy& policy) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeLineError(error.source(),
                         fmt::format("invalid TOML at column {}: {}", error.source().begin.column,
                                     GetSyntaxErrorCause(error.description())));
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
