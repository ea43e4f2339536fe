// Selects the seeds whose main scenario has certain features, so that a search for a rare failure
// spends no time on the others.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace deed::sim {

std::vector<std::string> ListFeatureNames();

// Returns true if `seed` draws all of `feature_names`, each of which is in ListFeatureNames.
bool HasFeatures(uint64_t seed, std::span<const std::string> feature_names);

}  // namespace deed::sim
