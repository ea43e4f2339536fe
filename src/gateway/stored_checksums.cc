#include "gateway/stored_checksums.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "s3_server/checksum.h"

namespace deed {
namespace {

constexpr size_t kManifestPrefixBytes = 16;

std::string FormatSuffix(std::string_view manifest_id) {
  return fmt::format("@{}", manifest_id.substr(0, kManifestPrefixBytes));
}

}  // namespace

void AddChecksums(const HttpHeaders& checksums, std::string_view manifest_id,
                  Attributes& attributes) {
  for (const auto& [name, value] : checksums) {
    attributes[name] = value + FormatSuffix(manifest_id);
  }
}

HttpHeaders GetChecksums(const Part& object) {
  const std::string suffix = FormatSuffix(object.info.manifest_id);
  HttpHeaders checksums;
  for (const auto& [name, value] : object.attributes) {
    // A native writer may store any text.
    if (IsAmzChecksumHeader(name) && value.ends_with(suffix) &&
        std::ranges::all_of(value, absl::ascii_isgraph) && Checksum::CreateForHeader(name)) {
      checksums.emplace_back(name, value.substr(0, value.size() - suffix.size()));
    }
  }
  return checksums;
}

Attributes RemoveChecksums(Attributes attributes) {
  std::erase_if(attributes, [](const auto& entry) { return IsAmzChecksumHeader(entry.first); });
  return attributes;
}

}  // namespace deed
