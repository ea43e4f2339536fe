#include "gateway/stored_checksums.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "s3_server/checksum.h"

namespace deed {
namespace {

constexpr size_t kManifestPrefixBytes = 16;
constexpr const char* kRcloneMetadataName = "x-amz-meta-md5chksum";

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

bool IsRcloneRequest(const HttpHeaders& request_headers) {
  return FindHeader(request_headers, "User-Agent").value_or("").starts_with("rclone/");
}

void AppendRcloneChecksum(const HttpHeaders& request_headers, HttpHeaders& checksums) {
  const std::optional<std::string_view> digest = FindHeader(request_headers, "Content-MD5");
  if (digest && IsRcloneRequest(request_headers) &&
      !FindHeader(request_headers, kRcloneMetadataName)) {
    checksums.emplace_back(kRcloneChecksumName, *digest);
  }
}

void ApplyRcloneChecksum(const HttpHeaders& request_headers, const Part& object,
                         HttpHeaders& metadata) {
  const auto entry = object.attributes.find(kRcloneChecksumName);
  if (entry == object.attributes.end()) {
    return;
  }
  const std::string& value = entry->second;
  std::erase_if(metadata, [&](const auto& header) {
    return header.first == kRcloneMetadataName && value.starts_with(header.second + '@');
  });
  const std::string suffix = FormatSuffix(object.info.manifest_id);
  if (IsRcloneRequest(request_headers) && !FindHeader(metadata, kRcloneMetadataName) &&
      value.ends_with(suffix) && std::ranges::all_of(value, absl::ascii_isgraph)) {
    metadata.emplace_back(kRcloneMetadataName, value.substr(0, value.size() - suffix.size()));
  }
}

Attributes RemoveChecksums(Attributes attributes) {
  std::erase_if(attributes, [](const auto& entry) { return IsAmzChecksumHeader(entry.first); });
  return attributes;
}

}  // namespace deed
