#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace deed {

inline constexpr std::string_view kAmzChecksumPrefix = "x-amz-checksum-";
inline constexpr std::string_view kChecksumTypeHeader = "x-amz-checksum-type";
inline constexpr std::string_view kFullObjectChecksumType = "FULL_OBJECT";
inline constexpr std::string_view kCompositeChecksumType = "COMPOSITE";

// Returns true if the lowercase `header_name` carries a checksum, of any algorithm.
bool IsAmzChecksumHeader(std::string_view header_name);

// Returns the XML element for a header: ChecksumCRC32 for x-amz-checksum-crc32.
std::string GetChecksumElementName(std::string_view header_name);

// Returns the header for an algorithm: x-amz-checksum-crc32 for CRC32.
std::string GetChecksumHeaderName(std::string_view algorithm);

// A running checksum of a request body.
class Checksum {
 public:
  // Returns the algorithm of Content-MD5 or of an x-amz-checksum-* header, or null for any other
  // header and for MD5 if OpenSSL lacks it. `header_name` is lowercase.
  static std::unique_ptr<Checksum> CreateForHeader(std::string_view header_name);

  virtual ~Checksum() = default;

  virtual void Update(std::string_view bytes) = 0;

  // Returns true if Update takes about as long as a copy of the bytes.
  virtual bool IsAccelerated() const { return false; }

  // Has the effect of Update with `byte_count` bytes whose own checksum is `checksum`. Returns
  // false if the algorithm is no CRC, and so cannot do that.
  virtual bool Combine(std::string_view /*checksum*/, uint64_t /*byte_count*/) { return false; }

  // Returns the big-endian bytes of the checksum. Call it once.
  virtual std::string Finish() = 0;
};

}  // namespace deed
