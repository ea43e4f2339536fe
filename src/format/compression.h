#pragma once

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zstd.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace deed {

// Returns a zstd frame.
std::string Compress(std::string_view bytes);

// Decodes one zstd frame in steps, with at most 8 MiB of memory. `frame` must outlive it.
class DecompressingStream final : public google::protobuf::io::CopyingInputStream {
 public:
  explicit DecompressingStream(std::string_view frame);

  // Returns the number of bytes, which is less than `size` only at the end of the frame, or -1 if
  // the frame is malformed.
  int Read(void* buffer, int size) override;

  bool is_at_end() const { return is_at_end_; }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  ZSTD_inBuffer input_;
  bool is_at_end_ = false;
};

// Returns nullopt for a malformed frame, or one of 2 GiB or more. The output grows with the decoded
// bytes, whatever size the frame declares.
std::optional<std::string> Decompress(std::string_view frame);

}  // namespace deed
