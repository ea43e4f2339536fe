#include "pool/generation_marker.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "attempt/listing.h"
#include "attempt/resolver.h"
#include "base/bytes.h"
#include "runtime/hash.h"

namespace deed {
namespace {

std::string GetGenerationMarkerPrefix(std::string_view namespace_name) {
  return fmt::format("generations/{}/", EncodeHex(ViewBytes(ComputeSha256(namespace_name))));
}

}  // namespace

Task<Status> CreateGenerationMarker(PoolAccess& pool, std::string namespace_name,
                                    uint32_t generation, TimePoint deadline) {
  DEED_CHECK(generation % kGenerationsPerMarker == 0);
  co_return co_await EnsureObject(
      pool, GetGenerationMarkerPrefix(namespace_name) + std::to_string(generation),
      {ObjectKind::kGenerationMarker}, deadline);
}

Task<Result<uint32_t>> FindNewestMarkedGeneration(PoolAccess& pool, std::string namespace_name,
                                                  Duration timeout) {
  const std::string prefix = GetGenerationMarkerPrefix(namespace_name);
  uint32_t newest = 0;
  const auto add_marker = [&](const ListedObject& object) {
    if (uint32_t generation = 0; absl::SimpleAtoi(object.key.substr(prefix.size()), &generation)) {
      newest = std::max(newest, generation);
    }
  };
  DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(pool, {.prefix = prefix}, add_marker, timeout));
  co_return newest;
}

}  // namespace deed
