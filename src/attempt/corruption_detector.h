#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "runtime/hash.h"

namespace deed {

// Tells a damaged object, which gives the same reply each time, from a network that damages
// replies.
class CorruptionDetector {
 public:
  // Records a reply that failed verification. Returns true if the object itself must be damaged.
  bool RecordCorruptReply(const Cord& body) {
    const uint32_t crc32c = ComputeCrc32c(body);
    equal_reply_count_ = std::exchange(last_crc32c_, crc32c) == crc32c ? equal_reply_count_ + 1 : 1;
    return equal_reply_count_ >=
           (body.size() < kTinyReplyBytes ? 2 * kRequiredReplyCount : kRequiredReplyCount);
  }

 private:
  static constexpr int kRequiredReplyCount = 6;
  // A shorter reply has so few bits that the network may damage the same one repeatedly.
  static constexpr size_t kTinyReplyBytes = 32;

  uint32_t last_crc32c_ = 0;
  int equal_reply_count_ = 0;
};

}  // namespace deed
