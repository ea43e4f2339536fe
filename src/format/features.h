// The feature table: what each format version has, and every comparison of format versions.
//
// The format version covers the stored objects, the peer messages and the rules of the protocol.
// Code that depends on a rule or an object asks for its Feature, and never whether a version is the
// current one, because that answer changes with the next release. scripts/check_layers.py rejects a
// comparison of format versions in any other file.
#pragma once

#include <cstdint>
#include <utility>

namespace deed {

// A release increments it if a process of the previous release must not run beside it (S105).
inline constexpr uint16_t kFormatVersion = 6;

// The value of a feature is the first format version that has it.
enum class Feature : uint16_t {
  // `gc/state`, the member shards, the registrations and the binding markers all exist (S26).
  kAllRegisters = 3,
  // The writer of a log reads its fence object, so a sealer must create that (S131).
  kFenceObject = 5,
  // The writer of a zonal log reads only its mirrors, so a sealer must fence one (S213).
  kMirrorCheck = 6,
  // The periods in `gc/state` are the pool's own, and do not follow its servers (S82).
  kPoolPeriods = 6,
};

// `version` may be that of an object, a process or a pool. A pool of version 1 or 2 stores 0.
constexpr bool HasFeature(uint32_t version, Feature feature) {
  return version >= std::to_underlying(feature);
}

// Returns true if a process with `process_version` must not use what has `version`.
constexpr bool IsLaterFormat(uint32_t version, uint32_t process_version) {
  return version > process_version;
}

// Returns true if a process with `process_version` upgrades a pool or a register that has
// `version`, and rejects a peer that has it.
constexpr bool IsEarlierFormat(uint32_t version, uint32_t process_version) {
  return version < process_version;
}

constexpr bool IsDecodableFormat(uint16_t trailer_version) {
  return trailer_version >= 1 && trailer_version <= kFormatVersion;
}

}  // namespace deed
