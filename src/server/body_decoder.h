#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "server/part_stager.h"
#include "server/tar/tar_reader.h"
#include "service/async_part_writer.h"

namespace deed {

// Passes the received pieces of a body to a writer, and never waits. One thread uses it at a time.
class BodyDecoder {
 public:
  enum class State : uint8_t { kRunnable, kNeedsInput, kNeedsMemory, kFinished };

  // See StageBody for `file_path`.
  BodyDecoder(AsyncPartWriter writer, std::optional<std::string_view> file_path);
  BodyDecoder(const BodyDecoder&) = delete;
  BodyDecoder& operator=(const BodyDecoder&) = delete;
  ~BodyDecoder() = default;

  AsyncPartWriter& writer() { return writer_; }

  void AddInput(Cord piece, bool is_last);
  bool is_input_complete() const { return is_input_complete_; }
  size_t GetInputSize() const { return open_input_.size() - taken_bytes_ + later_input_.size(); }
  // Decode runs only while it has this many bytes of input, or all that remain.
  size_t GetLookAheadBytes() const;

  // Returns kRunnable after about `max_bytes` of content.
  Result<State> Decode(size_t max_bytes);

  // Requires kFinished.
  StagedPart TakePart() { return std::move(part_); }

 private:
  Result<std::string_view> TakeInput();
  std::unique_ptr<TarReader> CreateTarReader();
  Result<FileEvent> ReadEvent();
  Status AddToPartSize(uint64_t size);

  AsyncPartWriter writer_;
  bool is_tar_;
  // The previous result of TakeInput is the first `taken_bytes_` of `open_input_`, which AddInput
  // therefore must not change.
  Cord open_input_;
  size_t taken_bytes_ = 0;
  Cord later_input_;
  bool is_input_complete_ = false;
  std::unique_ptr<TarReader> tar_reader_;  // Null before the first event of an archive.
  std::string_view unwritten_bytes_;
  StagedPart part_;
};

}  // namespace deed
