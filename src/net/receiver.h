// Internal to the net layer: the destinations of a connection's input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "net/channel.h"

namespace deed {

// Reads from a Channel without waiting. It may run on a worker thread, also after its Task was
// cancelled, so it owns everything that it uses.
class Receiver {
 public:
  enum class State : uint8_t { kComplete, kNeedsInput, kLimitReached };

  virtual ~Receiver() = default;

  virtual Result<State> ReceiveFrom(Channel& channel) = 0;
};

// Is complete once `text` is not empty.
struct TextReceiver final : Receiver {
  Result<State> ReceiveFrom(Channel& channel) override;

  std::string text;
};

// Reads a known number of bytes into their final memory.
class BlockReceiver final : public Receiver {
 public:
  // With `reads_ahead`, it asks for one more byte. A short read then proves that the socket is
  // empty, which saves a system call.
  explicit BlockReceiver(size_t size, bool reads_ahead = false);

  // Copies the prefix of `bytes` that the block lacks, and returns its size.
  size_t AppendPrefix(std::string_view bytes);
  Result<State> ReceiveFrom(Channel& channel) override;

  bool IsComplete() const { return offset_ >= size_; }
  // These require IsComplete. The first returns the byte that follows the block, if it was read.
  std::string_view GetSurplus() const { return {data_.get() + size_, offset_ - size_}; }
  Cord TakeBlock();

 private:
  size_t size_;
  size_t capacity_;
  size_t offset_ = 0;
  std::unique_ptr<char[]> data_;  // NOLINT(*-c-arrays)
};

}  // namespace deed
