#include "format/compression.h"

#include <algorithm>
#include <memory>

#include "base/errors.h"
#include "base/thread_context.h"
#include "format/size_limits.h"

namespace deed {
namespace {

// Bounds the memory of the decoder. Compress uses at most 19 bits.
constexpr int kMaxWindowBits = 23;
constexpr size_t kMinStepBytes = size_t{4} << 10;
constexpr size_t kMaxStepBytes = size_t{2} << 20;

struct CompressorContext {
  std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> pointer{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

struct DecompressorContext {
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> pointer{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

// Each thread keeps its contexts. Creating one executes CPUID, which traps in a virtual machine.
ZSTD_CCtx* GetCompressor() { return GetThreadContext<CompressorContext>().pointer.get(); }
ZSTD_DCtx* GetDecompressor() { return GetThreadContext<DecompressorContext>().pointer.get(); }

}  // namespace

std::string Compress(std::string_view bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compressCCtx(GetCompressor(), frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  DEED_CHECK(!ZSTD_isError(size));
  return frame.substr(0, size);
}

std::string_view SkipFrames(std::string_view frames, size_t count) {
  for (; count > 0 && !frames.empty(); --count) {
    const size_t size = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
    frames.remove_prefix(ZSTD_isError(size) ? frames.size() : size);
  }
  return frames;
}

DecompressingStream::DecompressingStream(std::string_view frame)
    : input_{frame.data(), frame.size(), 0} {
  ZSTD_DCtx_reset(GetDecompressor(), ZSTD_reset_session_only);
  ZSTD_DCtx_setParameter(GetDecompressor(), ZSTD_d_windowLogMax, kMaxWindowBits);
}

int DecompressingStream::Read(void* buffer, int size) {
  if (is_at_end_) {
    return 0;
  }
  ZSTD_outBuffer output{buffer, static_cast<size_t>(size), 0};
  const size_t result = ZSTD_decompressStream(GetDecompressor(), &output, &input_);
  is_at_end_ = result == 0;
  const bool is_truncated = !is_at_end_ && output.pos < output.size;
  return ZSTD_isError(result) || is_truncated ? -1 : static_cast<int>(output.pos);
}

std::optional<std::string> Decompress(std::string_view frame) {
  DecompressingStream stream(frame);
  std::string bytes;
  // An output that fits in one step is decoded in place, without a window.
  const size_t step_bytes = std::clamp<size_t>(ZSTD_getFrameContentSize(frame.data(), frame.size()),
                                               kMinStepBytes, kMaxStepBytes);
  while (!stream.is_at_end()) {
    const size_t start = bytes.size();
    bytes.resize(start + step_bytes);
    const int size = stream.Read(bytes.data() + start, static_cast<int>(step_bytes));
    if (size < 0 || start + size > kMaxMessageBytes) {
      return std::nullopt;
    }
    bytes.resize(start + size);
  }
  return bytes;
}

}  // namespace deed
