// The names of the import markers that restores read too (S151). See SequenceClaims.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "service/sequence_offsets.h"

namespace deed {

// A marker outlasts the erasure of its part, so its name has this digest instead of the part's.
std::string ComputeMarkerDigest(std::string_view text);

// Returns the namespace that has the markers of `namespace_name`.
std::string GetImportMarkerNamespace(std::string_view namespace_name);
// Returns the start of the names of all markers of `namespace_name`. It ends with their only slash.
std::string GetImportMarkerPrefix(std::string_view namespace_name);
std::string GetImportClaimPrefix(std::string_view namespace_name);

// Returns the numbers that hyphens separate in `text`, or none if it has another word, as the name
// of a retired marker does.
std::vector<uint64_t> ParseMarkerFields(const std::string& text);

struct ImportClaim {
  uint64_t table_digest = 0;  // Of the exported table.
  uint64_t run_digest = 0;
  uint64_t index = 0;  // The version index of the namespace.
  SequenceRange range = {};
};

// The text follows the claim prefix in the name of the marker.
std::string FormatImportClaim(const ImportClaim& claim);
// Returns nullopt for a retired claim.
std::optional<ImportClaim> ParseImportClaim(const std::string& text);

}  // namespace deed
