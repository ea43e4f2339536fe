// The byte limits that the writers and the readers of stored objects and peer messages share
// (S34). A list of any length is split at a target size, so its largest entry decides the limit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include "deed/limits.h"
#include "runtime/peer_transport.h"

namespace deed {

// Of the metadata of an object, and of a decompressed section. Protobuf parses no more.
inline constexpr size_t kMaxMessageBytes = std::numeric_limits<int32_t>::max();

// Of an operation with its small files. A larger one fails before it is sent.
inline constexpr size_t kMaxOperationBytes = kMaxPeerMessageBytes / 2;

// Each mutation binds at most one name. The last term covers a version and the field headers.
inline constexpr size_t kMaxReceiptBytes =
    kMaxMutationsPerTransaction * (kMaxNamespaceBytes + kMaxPartNameBytes + 64);

// A block ends with the receipt that reaches this size before compression.
inline constexpr size_t kReceiptBlockBytes = size_t{256} << 10;
// Allows for receipts that compression expands.
inline constexpr size_t kMaxReceiptBlockBytes = (kReceiptBlockBytes + kMaxReceiptBytes) * 9 / 8;

// An extent and its span take at most 80 bytes each. The last term covers the other fields.
inline constexpr size_t kMaxSerializedPartBytes =
    kMaxFilesPerPart * (kMaxFilePathBytes + 16) + kMaxExtentsPerPart * 160 + (size_t{1} << 20);

// A reply holds one part, one receipt or one page of a listing.
static_assert(kMaxSerializedPartBytes < kMaxPeerMessageBytes);
static_assert(kMaxReceiptBytes < kMaxPeerMessageBytes);
static_assert(kMaxListLimit * (kMaxPartNameBytes + kMaxServerIdBytes + 256) < kMaxPeerMessageBytes);
// A change that exceeds its target size ends with two versions of one name, and a receipt.
static_assert(2 * kMaxSerializedPartBytes + kMaxReceiptBytes < kMaxMessageBytes / 2);

}  // namespace deed
