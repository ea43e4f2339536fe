#include "base/name_hash.h"

#include <isa-l/crc.h>

namespace deed {

uint32_t HashName(std::string_view name) {
  // A CRC is linear. The multiplication spreads names that differ in few bits.
  constexpr uint32_t kMultiplier = 0x9e3779b1;
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(name.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(name.size()), UINT32_MAX) * kMultiplier;
}

}  // namespace deed
