#pragma once

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zstd.h>

#include <optional>
#include <string>
#include <string_view>

namespace deed {

// Returns a zstd frame.
std::string Compress(std::string_view bytes);

// Returns what follows the first `count` of `frames`, or nothing if one of those is malformed.
std::string_view SkipFrames(std::string_view frames, size_t count);

// Decodes the zstd frame at the start of `frame` in steps, with at most 8 MiB of memory. `frame`
// must outlive it, and a thread has one stream at a time.
class DecompressingStream final : public google::protobuf::io::CopyingInputStream {
 public:
  explicit DecompressingStream(std::string_view frame);

  // Returns the number of bytes, which is less than `size` only at the end of the frame, or -1 if
  // the frame is malformed.
  int Read(void* buffer, int size) override;

  bool is_at_end() const { return is_at_end_; }

 private:
  ZSTD_inBuffer input_;
  bool is_at_end_ = false;
};

// Returns nullopt for a malformed frame, or one of 2 GiB or more. The output grows with the decoded
// bytes, whatever size the frame declares.
std::optional<std::string> Decompress(std::string_view frame);

}  // namespace deed
