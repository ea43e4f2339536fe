#include "format/compression.h"

#include <zstd.h>

#include <algorithm>
#include <limits>
#include <memory>

#include "base/errors.h"

namespace deed {
namespace {

// Bounds the memory of the decoder. Compress uses at most 19 bits.
constexpr int kMaxWindowBits = 23;
constexpr size_t kMinStepBytes = size_t{4} << 10;
constexpr size_t kMaxStepBytes = size_t{2} << 20;

}  // namespace

std::string Compress(std::string_view bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  DEED_CHECK(!ZSTD_isError(size));
  return frame.substr(0, size);
}

std::optional<std::string> Decompress(std::string_view frame) {
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                   ZSTD_freeDCtx);
  ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax, kMaxWindowBits);
  ZSTD_inBuffer input{frame.data(), frame.size(), 0};
  ZSTD_outBuffer output{};
  std::string bytes;
  // An output that fits in one step is decoded in place, without a window.
  const size_t step_bytes = std::clamp<size_t>(ZSTD_getFrameContentSize(frame.data(), frame.size()),
                                               kMinStepBytes, kMaxStepBytes);
  while (output.pos == output.size && bytes.size() < std::numeric_limits<int>::max()) {
    bytes.resize(bytes.size() + step_bytes);
    output = {bytes.data(), bytes.size(), output.pos};
    const size_t result = ZSTD_decompressStream(context.get(), &output, &input);
    if (ZSTD_isError(result)) {
      break;
    }
    if (result == 0) {
      bytes.resize(output.pos);
      return bytes;
    }
  }
  return std::nullopt;
}

}  // namespace deed
