#include "sorted/bloom_filter.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "base/errors.h"

namespace deed {
namespace {

// Yields the bits of one key. A CRC is linear, and steps of a fixed distance collide in a small
// filter, so each probe mixes the whole hash again.
class ProbeSequence {
 public:
  ProbeSequence(uint64_t hash, size_t byte_count) : state_(hash), bit_count_(byte_count * 8) {}

  size_t GetNextBit() {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    state_ = ((state_ ^ (state_ >> 32)) + 1) * kMultiplier;
    return static_cast<size_t>((static_cast<__uint128_t>(state_) * bit_count_) >> 64);
  }

 private:
  uint64_t state_;
  const uint64_t bit_count_;
};

}  // namespace

uint64_t HashFilterKey(std::string_view key) {
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(key.data()), key.size());
}

std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_key) {
  DEED_CHECK(bits_per_key > 0 && bits_per_key <= 64);
  // The error rate is lowest with ln(2) probes for each bit of a key.
  const size_t probe_count = std::max<size_t>(1, bits_per_key * 7 / 10);
  std::string filter(hashes.size() * bits_per_key / 8 + 1, '\0');
  for (const uint64_t hash : hashes) {
    ProbeSequence probes(hash, filter.size());
    for (size_t probe_index = 0; probe_index < probe_count; ++probe_index) {
      const size_t bit = probes.GetNextBit();
      filter[bit / 8] = static_cast<char>(filter[bit / 8] | (1 << (bit % 8)));
    }
  }
  filter.push_back(static_cast<char>(probe_count));
  return filter;
}

bool MayContainHash(std::string_view filter, uint64_t hash) {
  if (filter.size() < 2) {
    return true;
  }
  ProbeSequence probes(hash, filter.size() - 1);
  for (auto probe_count = static_cast<uint8_t>(filter.back()); probe_count > 0; --probe_count) {
    const size_t bit = probes.GetNextBit();
    if ((filter[bit / 8] & (1 << (bit % 8))) == 0) {
      return false;
    }
  }
  return true;
}

}  // namespace deed
