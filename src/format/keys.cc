#include "format/keys.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

#include "base/bytes.h"

namespace deed {
namespace {

constexpr const char* kBindingDirectory = "namespaces/";
// Sorts before '/' and the digits, and keeps a key from being the directory of another.
constexpr const char* kBindingSuffix = ".ns";
constexpr size_t kComponentDigits = 2 * kBindingComponentBytes;

// Decodes the digits after the first directory. The result is arbitrary if they are not a log id.
LogId ParseLogOfKey(std::string_view key) {
  const std::string_view digits = key.substr(key.find('/') + 1, 2 * sizeof(LogId));
  return {ParseBigEndian(DecodeHex(digits).value_or(""))};
}

}  // namespace

std::string GetMemberShardKey(uint32_t shard_index) {
  return fmt::format("members/{}", shard_index);
}

std::string GetUnloadedDirectoryKey(uint32_t directory_index) {
  return fmt::format("{}{}", kUnloadedDirectoryPrefix, directory_index);
}

std::string GetHeadKey(LogId log) { return absl::StrCat("logs/", log.ToString(), "/head"); }

std::string GetFenceKey(LogId log) { return kFenceDirectory + log.ToString(); }

std::string GetRegistrationKey(LogId log) { return kRegistrationDirectory + log.ToString(); }

std::optional<LogId> ParseHeadKey(std::string_view key) {
  const LogId log = ParseLogOfKey(key);
  return GetHeadKey(log) == key ? std::optional(log) : std::nullopt;
}

std::optional<LogId> ParseRegistrationKey(std::string_view key) {
  const LogId log = ParseLogOfKey(key);
  return GetRegistrationKey(log) == key ? std::optional(log) : std::nullopt;
}

std::string GetBindingKeyPrefix(std::string_view prefix) {
  const std::string digits = EncodeHex(prefix);
  return kBindingDirectory +
         absl::StrJoin(absl::StrSplit(digits, absl::ByLength(kComponentDigits)), "/");
}

std::string GetBindingKey(std::string_view namespace_name) {
  return GetBindingKeyPrefix(namespace_name) + kBindingSuffix;
}

std::string GetBindingMarkerKey(std::string_view namespace_name) {
  return std::string(kBindingMarkerPrefix) + GetBindingKey(namespace_name);
}

std::optional<std::string> ParseBindingKey(std::string_view key) {
  std::optional<std::string> name = DecodeHex(absl::StrReplaceAll(
      ToAbslView(key), {{kBindingDirectory, ""}, {kBindingSuffix, ""}, {"/", ""}}));
  return name && GetBindingKey(*name) == key ? name : std::nullopt;
}

std::string FindObjectKey(const std::string& message) {
  const std::vector<std::string> words = absl::StrSplit(message, absl::ByAnyChar(" :,;\""));
  for (const std::string& word : words) {
    if (ObjectId::ParseKey(word) || ParseBindingKey(word) || word.starts_with("gc/") ||
        word.starts_with("zonal/") || (word.starts_with("logs/") && word.ends_with("/head"))) {
      return word;
    }
  }
  return {};
}

}  // namespace deed
