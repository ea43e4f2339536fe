#pragma once

#include <cstddef>
#include <map>

#include "deed/part_writer.h"
#include "emulator/model/seeded_random.h"

namespace deed::sim::load {

// The encoded files of a part. Any node can commit `upload`, any number of times.
struct Payload {
  Upload upload;
  size_t size = 0;
};

// Parts have real bytes of their full size, so every byte limit of the nodes applies. Those of
// similar size share one buffer, so they cost no hashing, copying or memory.
class PayloadFactory {
 public:
  PayloadFactory(size_t file_count, SeededRandom random)
      : file_count_(file_count), random_(random) {}

  // Rounds `size` by at most 2.2%, and limits it to what a segment stores inline.
  const Payload& GetSharedPayload(double size);

  // Returns a payload with new random bytes.
  Payload CreatePayload(double size);

 private:
  size_t file_count_;
  SeededRandom random_;
  std::map<int64_t, Payload> payloads_by_size_class_;
};

}  // namespace deed::sim::load
