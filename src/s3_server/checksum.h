#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace deed {

// A running checksum of a request body.
class Checksum {
 public:
  // Returns the algorithm of Content-MD5 or of an x-amz-checksum-* header, or null for any other
  // header. `header_name` is lowercase.
  static std::unique_ptr<Checksum> CreateForHeader(std::string_view header_name);

  virtual ~Checksum() = default;

  virtual void Update(std::string_view bytes) = 0;

  // Returns the big-endian bytes of the checksum. Call it once.
  virtual std::string Finish() = 0;
};

}  // namespace deed
