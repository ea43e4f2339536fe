#include "cli/access_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <set>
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

Status ReadAccessFlag(const toml::key& key, const toml::node& value, bool& flag) {
  flag = value.value_exact<bool>().value_or(false);
  return value.is_boolean()
             ? Status()
             : MakeLineError(key.source(), fmt::format("{} must be true or false", key.str()));
}

Status ReadRate(const toml::key& key, const toml::node& value, uint64_t& rate) {
  const int64_t number = value.value_exact<int64_t>().value_or(0);
  if (number <= 0) {
    return MakeLineError(key.source(), fmt::format("{} must be a positive integer", key.str()));
  }
  rate = static_cast<uint64_t>(number);
  return {};
}

Status ParseEntryField(const toml::key& key, const toml::node& value, Entry& entry) {
  AccessScope& scope = entry.scope;
  if (key == "secret") {
    entry.secret = value.value_exact<std::string>().value_or("");
    return value.is_string() ? Status() : MakeLineError(key.source(), "secret must be a string");
  }
  if (key == "read" || key == "read-names") {
    return AddPatterns(value, key == "read-names", scope.read_patterns);
  }
  if (key == "write" || key == "write-names") {
    return AddPatterns(value, key == "write-names", scope.write_patterns);
  }
  if (key == "monitor" || key == "erase") {
    return ReadAccessFlag(key, value, key == "erase" ? scope.may_erase : scope.may_monitor);
  }
  if (key == "requests-per-second") {
    return ReadRate(key, value, scope.max_requests_per_second);
  }
  if (key == "bytes-per-second") {
    return ReadRate(key, value, scope.max_bytes_per_second);
  }
  // The key is not quoted, since it may be a misplaced secret.
  return MakeLineError(key.source(),
                       "expected secret, read, write, read-names, write-names, erase, "
                       "monitor, requests-per-second or bytes-per-second; put a name that contains "
                       "'.' in quotes");
}

Result<Entry> ParseEntry(const toml::key& name, const toml::node& node) {
  if (!node.is_table()) {
    return MakeLineError(name.source(), "expected a table [tokens.NAME] or [s3-keys.ID]");
  }
  Entry entry{.scope = {.name = std::string(name.str())}};
  for (const auto& [key, value] : *node.as_table()) {
    DEED_RETURN_IF_ERROR(ParseEntryField(key, value, entry));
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

Result<toml::table> ParseAccessDocument(const std::string& text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeLineError(error.source(),
                         fmt::format("invalid TOML at column {}: {}", error.source().begin.column,
                                     GetSyntaxErrorCause(error.description())));
  }
}

Status AddEntry(const toml::key& kind, const toml::key& name, const toml::node& node,
                AccessPolicy& policy) {
  DEED_ASSIGN_OR_RETURN(Entry entry, ParseEntry(name, node));
  const Status status = kind == "tokens"
                            ? policy.AddToken(entry.secret, std::move(entry.scope))
                            : policy.AddGatewayKey(std::move(entry.secret), std::move(entry.scope));
  return status.ok() ? status : MakeLineError(name.source(), status.message());
}

Status ParsePolicy(const std::string& text, AccessPolicy& policy) {
  DEED_ASSIGN_OR_RETURN(const toml::table document, ParseAccessDocument(text));
  for (const auto& [kind, entries] : document) {
    if ((kind != "tokens" && kind != "s3-keys") || !entries.is_table()) {
      return MakeLineError(kind.source(), "expected a table [tokens.NAME] or [s3-keys.ID]");
    }
    for (const auto& [name, node] : *entries.as_table()) {
      DEED_RETURN_IF_ERROR(AddEntry(kind, name, node, policy));
    }
  }
  return {};
}

// Returns the texts between quotes and spaces, except in the lines that are comments.
std::set<std::string> FindPossibleSecrets(const std::string& text) {
  std::set<std::string> secrets;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (!ToStdView(absl::StripLeadingAsciiWhitespace(line)).starts_with('#')) {
      secrets.merge(std::set<std::string>(absl::StrSplit(line, absl::ByAnyChar("\"' \t\r"))));
    }
  }
  return secrets;
}

}  // namespace

Status ReadAccessFile(const std::string& path, AccessPolicy& policy) {
  DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxAccessFileBytes));
  // Otherwise a local holder of a limited key could bypass its scope through the API.
  policy.RequireToken();
  const Status status = ParsePolicy(text, policy);
  return status.ok() ? status : AddContext(status, "access file " + QuoteText(path));
}

void ApplyRevocations(const std::string& path, AccessPolicy& previous) {
  const Result<std::string> text = ReadTextFile(path, kMaxAccessFileBytes);
  if (!text.ok()) {
    return;
  }
  const Result<toml::table> document = ParseAccessDocument(*text);
  if (!document.ok()) {
    AccessPolicy remaining = previous;
    remaining.RetainSecrets(FindPossibleSecrets(*text));
    if (!remaining.empty()) {
      previous = std::move(remaining);
    }
    return;
  }
  std::set<std::string> secrets = FindPossibleSecrets(*text);
  std::set<std::string> names;
  for (const auto& [kind, entries] : *document) {
    names.emplace(kind.str());  // A mistyped header revokes nothing.
    if (!entries.is_table()) {
      continue;
    }
    for (const auto& [name, node] : *entries.as_table()) {
      names.emplace(name.str());
      if (kind != "tokens" && kind != "s3-keys") {
        continue;
      }
      secrets.insert(node.at_path("secret").value_or(std::string()));  // It may have escapes.
      if (AccessPolicy entry; AddEntry(kind, name, node, entry).ok()) {
        previous.UpdateScopes(entry);
      }
    }
  }
  previous.RetainSecrets(secrets);
  previous.RetainNames(names);
}

}  // namespace deed
