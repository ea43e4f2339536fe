#include "s3_server/checksum.h"

#include <absl/strings/ascii.h>
#include <isa-l/crc.h>
#include <openssl/evp.h>

#include <boost/crc.hpp>
#include <cstdint>

#include "base/bytes.h"
#include "base/errors.h"
#include "runtime/hash.h"

namespace deed {
namespace {

class DigestChecksum final : public Checksum {
 public:
  explicit DigestChecksum(const EVP_MD* algorithm) : digest_(EVP_MD_get_size(algorithm), '\0') {
    DEED_CHECK(EVP_DigestInit_ex2(context_.get(), algorithm, nullptr) == 1);
  }

  void Update(std::string_view bytes) override {
    DEED_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }

  std::string Finish() override {
    auto* output = reinterpret_cast<uint8_t*>(digest_.data());
    DEED_CHECK(EVP_DigestFinal_ex(context_.get(), output, nullptr) == 1);
    return digest_;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  std::string digest_;
};

template <typename Value>
class CrcChecksum final : public Checksum {
 public:
  using Extend = Value (*)(std::string_view bytes, Value previous_crc);

  CrcChecksum(Extend extend, Value reflected_polynomial)
      : extend_(extend), polynomial_(reflected_polynomial) {}

  void Update(std::string_view bytes) override { crc_ = extend_(bytes, crc_); }

  // ISA-L 2.30 lacks the 64-bit polynomial.
  bool IsAccelerated() const override { return sizeof(Value) == sizeof(uint32_t); }

  // crc(A + B) = crc(A) * x^(8 * size(B)) + crc(B), modulo the polynomial.
  bool Combine(std::string_view checksum, uint64_t byte_count) override {
    for (Value power = kOne >> 8; byte_count > 0; byte_count >>= 1) {
      crc_ = (byte_count & 1) != 0 ? Multiply(crc_, power) : crc_;
      power = Multiply(power, power);
    }
    crc_ ^= static_cast<Value>(ParseBigEndian(checksum));
    return true;
  }

  std::string Finish() override {
    std::string bytes;
    AppendBigEndian(crc_, sizeof(Value), bytes);
    return bytes;
  }

 private:
  // In the reflected order, the highest bit is the coefficient of x^0.
  static constexpr Value kOne = Value{1} << (8 * sizeof(Value) - 1);

  Value Multiply(Value left, Value right) const {
    Value product = 0;
    for (Value bit = kOne; bit != 0; bit >>= 1) {
      product ^= (left & bit) != 0 ? right : 0;
      right = (right >> 1) ^ ((right & 1) != 0 ? polynomial_ : 0);
    }
    return product;
  }

  Extend extend_;
  Value polynomial_;
  Value crc_ = 0;
};

uint32_t ComputeCrc32(std::string_view bytes, uint32_t previous_crc) {
  return crc32_gzip_refl(previous_crc, reinterpret_cast<const uint8_t*>(bytes.data()),
                         bytes.size());
}

uint64_t ComputeCrc64Nvme(std::string_view bytes, uint64_t previous_crc) {
  constexpr uint64_t kAllOnes = ~uint64_t{0};
  // Boost takes the initial remainder unreflected.
  boost::crc_optimal<64, 0xad93d23594c93659, kAllOnes, kAllOnes, true, true> crc(
      __builtin_bitreverse64(~previous_crc));
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace

bool IsAmzChecksumHeader(std::string_view header_name) {
  return header_name.starts_with(kAmzChecksumPrefix) && !header_name.ends_with("-algorithm") &&
         !header_name.ends_with("-mode") && !header_name.ends_with("-type");
}

std::string GetChecksumElementName(std::string_view header_name) {
  return "Checksum" +
         absl::AsciiStrToUpper(ToAbslView(header_name.substr(kAmzChecksumPrefix.size())));
}

std::string GetChecksumHeaderName(std::string_view algorithm) {
  return std::string(kAmzChecksumPrefix) + absl::AsciiStrToLower(ToAbslView(algorithm));
}

std::unique_ptr<Checksum> Checksum::CreateForHeader(std::string_view header_name) {
  if (header_name == "content-md5" || header_name == "x-amz-checksum-md5") {
    static const EVP_MD* const kMd5 = EVP_MD_fetch(nullptr, "MD5", nullptr);
    return kMd5 != nullptr ? std::make_unique<DigestChecksum>(kMd5) : nullptr;
  }
  if (header_name == "x-amz-checksum-sha1") {
    return std::make_unique<DigestChecksum>(EVP_sha1());
  }
  if (header_name == "x-amz-checksum-sha256") {
    return std::make_unique<DigestChecksum>(EVP_sha256());
  }
  if (header_name == "x-amz-checksum-sha512") {
    return std::make_unique<DigestChecksum>(EVP_sha512());
  }
  if (header_name == "x-amz-checksum-crc32") {
    return std::make_unique<CrcChecksum<uint32_t>>(ComputeCrc32, 0xedb88320);
  }
  if (header_name == "x-amz-checksum-crc32c") {
    return std::make_unique<CrcChecksum<uint32_t>>(
        static_cast<CrcChecksum<uint32_t>::Extend>(ComputeCrc32c), 0x82f63b78);
  }
  if (header_name == "x-amz-checksum-crc64nvme") {
    return std::make_unique<CrcChecksum<uint64_t>>(ComputeCrc64Nvme, 0x9a6c9329ac4bc9b5);
  }
  return nullptr;
}

}  // namespace deed
