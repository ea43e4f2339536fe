// Input limits. A request above one of them fails with kTooLarge and commits nothing.
#pragma once

#include <cstddef>
#include <cstdint>

namespace deed {

inline constexpr size_t kMaxServerIdBytes = 255;
inline constexpr size_t kMaxPrincipalBytes = 512;
inline constexpr size_t kMaxNamespaceBytes = 255;
inline constexpr size_t kMaxPartNameBytes = 1024;
inline constexpr size_t kMaxFilePathBytes = 1024;
inline constexpr size_t kMaxVersionBytes = 64;
// Sum of the sizes of the keys and values of one part's attributes.
inline constexpr size_t kMaxAttributeBytes = size_t{16} << 10;
// The same for the attributes of a namespace's properties.
inline constexpr size_t kMaxPropertyBytes = size_t{256} << 10;
inline constexpr size_t kMaxShardKeyDelimiterBytes = 8;
inline constexpr uint64_t kMaxTtlMs = uint64_t{3650} * 86'400'000;
inline constexpr uint64_t kMaxPeriodMs = kMaxTtlMs;  // Of a retention period or an undo period.
inline constexpr uint64_t kMaxSequence = uint64_t{1} << 60;  // Of a Put or a Clone.
inline constexpr size_t kMaxFilesPerPart = 100'000;
inline constexpr uint64_t kMaxPartBytes = uint64_t{5} << 40;
// Small files plus chunks of large files. The default chunk size cannot reach it.
inline constexpr size_t kMaxExtentsPerPart = 800'000;
// Each source of a Concatenate counts as one mutation.
inline constexpr size_t kMaxMutationsPerTransaction = 20'000;
// Drops, snapshots, renames and exchanges, each of which may visit every part of a namespace.
inline constexpr size_t kMaxBulkMutationsPerTransaction = 100;
inline constexpr size_t kMaxNamespacesPerTransaction = 16;
inline constexpr size_t kMaxListLimit = 10'000;
// A page of a listing is truncated after the part with which its attributes reach this size.
inline constexpr size_t kMaxPageAttributeBytes = size_t{4} << 20;
// The names of one Node::ResolveParts call, and the total size of their stored manifests.
inline constexpr size_t kMaxResolvedPartCount = 10'000;
inline constexpr size_t kMaxResolvedManifestBytes = size_t{32} << 20;
inline constexpr size_t kMaxViewsPerNamespace = 10'000;
inline constexpr uint64_t kMaxViewLeaseMs = 86'400'000;
// Total size of the ranges of one Node::Read or Node::ReadParts call. Node::ReadStream has no
// limit.
inline constexpr size_t kMaxReadBytes = size_t{256} << 20;

// A PartWriter does not block while its part is at most this large, unless it has used OpenFile.
inline constexpr size_t kNonBlockingPartBytes = size_t{4} << 20;

}  // namespace deed
