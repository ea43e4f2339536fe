#include "service/import_claims.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

#include "base/bytes.h"
#include "base/names.h"
#include "runtime/hash.h"

namespace deed {

std::string ComputeMarkerDigest(std::string_view text) {
  constexpr size_t kDigestBytes = 16;
  return EncodeHex(ViewBytes(ComputeSha256(text)).substr(0, kDigestBytes));
}

std::string GetImportMarkerNamespace(std::string_view namespace_name) {
  return std::string(namespace_name < kMarkerNamespaces.front() ? kMarkerNamespaces.front()
                                                                : kMarkerNamespaces.back());
}

std::string GetImportMarkerPrefix(std::string_view namespace_name) {
  return ComputeMarkerDigest(namespace_name) + '/';
}

std::string GetImportClaimPrefix(std::string_view namespace_name) {
  return GetImportMarkerPrefix(namespace_name) + "claim-";
}

std::vector<uint64_t> ParseMarkerFields(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, '-');
  std::vector<uint64_t> fields;
  for (const std::string& word : words) {
    if (!absl::SimpleAtoi(word, &fields.emplace_back())) {
      return {};
    }
  }
  return fields;
}

std::string FormatImportClaim(const ImportClaim& claim) {
  return fmt::format("{}-{}-{}-{}-{}", claim.table_digest, claim.run_digest, claim.index,
                     claim.range.offset, claim.range.max_sequence);
}

std::optional<ImportClaim> ParseImportClaim(const std::string& text) {
  const std::vector<uint64_t> fields = ParseMarkerFields(text);
  if (fields.size() != 5) {
    return std::nullopt;
  }
  return ImportClaim{fields[0], fields[1], fields[2], {fields[3], fields[4]}};
}

}  // namespace deed
