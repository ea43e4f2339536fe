#include "migration/export_locations.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "base/bytes.h"
#include "base/names.h"
#include "migration/export_index.h"
#include "runtime/hash.h"

namespace deed {
namespace {

bool HasValidComponents(const std::string& path) {
  const std::vector<absl::string_view> components = absl::StrSplit(path, '/');
  return std::ranges::all_of(components,
                             [](absl::string_view text) { return text.size() <= NAME_MAX; });
}

}  // namespace

std::string GetNameDigest(const std::string& name) {
  return EncodeHex(ViewBytes(ComputeSha256(name)));
}

std::string GetEscapedLocation(const std::string& name) {
  return fmt::format("{}/escaped/{}", kExportMetadataDirectory, GetNameDigest(name));
}

void AssignLocations(bool is_name_usable, PlainPart& part) {
  const bool has_valid_paths =
      part.is_file || std::ranges::all_of(part.files, HasValidComponents, &PlainFile::path);
  part.location = is_name_usable && has_valid_paths ? part.name : GetEscapedLocation(part.name);
  for (PlainFile& file : part.files) {
    file.location = has_valid_paths ? "" : GetNameDigest(file.path);
  }
}

bool IsValidLocation(const std::string& name) {
  const std::string first_component = name.substr(0, name.find('/'));
  return ValidateFilePath(name).ok() && HasValidComponents(name) &&
         !absl::EqualsIgnoreCase(first_component, ToAbslView(kExportMetadataDirectory)) &&
         !absl::EqualsIgnoreCase(first_component, kRecoveryDirectory);
}

}  // namespace deed
