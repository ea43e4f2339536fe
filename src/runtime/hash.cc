#include "runtime/hash.h"

#include <isa-l/crc.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/errors.h"
#include "base/thread_context.h"

namespace deed {
namespace {

// An explicit fetch avoids a provider lookup for each digest.
const EVP_MD* GetSha256Algorithm() {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return kAlgorithm;
}

// ISA-L 2.30 leaves the upper halves of the vector registers in use. Intel processors then run
// SSE code, such as OpenSSL's SHA-256, about a fifth slower.
void ClearUpperVectorRegisters() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) {
    [] [[gnu::target("avx")]] () { __builtin_ia32_vzeroupper(); }();
  }
#endif
}

}  // namespace

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  DEED_CHECK(EVP_DigestInit_ex2(context_.get(), GetSha256Algorithm(), nullptr) == 1);
}

void Sha256::Update(std::string_view bytes) {
  DEED_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

void Sha256::Update(const Cord& bytes) {
  for (const absl::string_view chunk : bytes.Chunks()) {
    Update(ToStdView(chunk));
  }
}

Sha256Digest Sha256::Finish() {
  Sha256Digest digest{};
  DEED_CHECK(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1);
  DEED_CHECK(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return digest;
}

Sha256Digest ComputeSha256(std::string_view bytes) {
  auto& hasher = GetThreadContext<Sha256>();
  hasher.Update(bytes);
  return hasher.Finish();
}

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous_crc) {
  constexpr size_t kMaxPieceBytes = size_t{16} << 20;  // ISA-L takes the size as an int.
  // ISA-L does not write to the buffer, and applies neither the initial nor the final inversion.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  uint32_t state = ~previous_crc;
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxPieceBytes) {
    const size_t size = std::min(bytes.size() - offset, kMaxPieceBytes);
    state = crc32_iscsi(data + offset, static_cast<int>(size), state);
  }
  ClearUpperVectorRegisters();
  return ~state;
}

uint32_t ComputeCrc32c(const Cord& bytes, uint32_t previous_crc) {
  for (const absl::string_view chunk : bytes.Chunks()) {
    previous_crc = ComputeCrc32c(ToStdView(chunk), previous_crc);
  }
  return previous_crc;
}

}  // namespace deed
