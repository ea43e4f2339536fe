#include "emulator/model/stored_object.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"

namespace deed {

EtagHasher::EtagHasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  static const EVP_MD* const kMd5 = EVP_MD_fetch(nullptr, "MD5", nullptr);
  DEED_CHECK(EVP_DigestInit_ex2(context_.get(), kMd5, nullptr) == 1);
}

void EtagHasher::Update(const Cord& bytes) {
  for (const absl::string_view chunk : bytes.Chunks()) {
    DEED_CHECK(EVP_DigestUpdate(context_.get(), chunk.data(), chunk.size()) == 1);
  }
}

std::string EtagHasher::Finish() {
  std::array<uint8_t, 16> digest{};
  DEED_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  return EncodeHex(ViewBytes(digest));
}

StoredObject MakeStoredObject(Cord body, uint64_t max_etag_input_bytes) {
  EtagHasher hasher;
  const uint64_t size = body.size();
  hasher.Update(body.Subcord(size - std::min(size, max_etag_input_bytes), size));
  return {.body = std::move(body), .size = size, .etag = hasher.Finish()};
}

Cord FlipBit(const Cord& bytes, uint64_t offset) {
  DEED_CHECK(offset < bytes.size());
  Cord result = bytes.Subcord(0, offset);
  result.Append(std::string(1, static_cast<char>(bytes[offset] ^ 1)));
  result.Append(bytes.Subcord(offset + 1, bytes.size()));
  return result;
}

}  // namespace deed
