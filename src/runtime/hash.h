// SHA-256 and CRC32C. All functions are thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace deed {

using Sha256Digest = std::array<uint8_t, 32>;

class Sha256 {
 public:
  Sha256();

  void Update(std::string_view bytes);
  void Update(const Cord& bytes);

  // Returns the digest of the bytes since the previous call, and starts a new digest.
  Sha256Digest Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

Sha256Digest ComputeSha256(std::string_view bytes);

// `previous_crc` is the CRC32C of the bytes that precede `bytes`.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous_crc = 0);
uint32_t ComputeCrc32c(const Cord& bytes, uint32_t previous_crc = 0);

}  // namespace deed
