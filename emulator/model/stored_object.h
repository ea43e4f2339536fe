#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace deed {

struct StoredObject {
  Cord body;
  uint64_t size = 0;
  std::string etag;  // Without quotes.
  uint64_t modified_time_ms = 0;
  std::string metadata;  // Opaque to the model.
};

// Computes an ETag: the MD5 of the body, so identical bytes have identical ETags.
class EtagHasher {
 public:
  EtagHasher();

  void Update(const Cord& bytes);

  // Returns lowercase hexadecimal. Call it once.
  std::string Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// Returns an object with the size of `body`, and the ETag of its last `max_etag_input_bytes`.
StoredObject MakeStoredObject(Cord body, uint64_t max_etag_input_bytes = UINT64_MAX);

// Returns `bytes` with the lowest bit of the byte at `offset` inverted.
Cord FlipBit(const Cord& bytes, uint64_t offset);

}  // namespace deed
