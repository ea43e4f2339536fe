// A Bloom filter. Its stored form is its bits, followed by one byte with the number of probes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace deed {

// Stored filters depend on this function.
uint64_t HashFilterKey(std::string_view key);

// With 20 `bits_per_key`, one of 15,000 absent keys passes the filter.
std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_key);

// Returns false only if `filter` was built without `hash`. An empty string excludes nothing.
bool MayContainHash(std::string_view filter, uint64_t hash);

}  // namespace deed
