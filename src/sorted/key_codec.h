// Prefix compression. A key is stored as the size of the prefix that it shares with the previous
// key, the size of its rest, and that rest.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "sorted/byte_codec.h"

namespace deed {

// With an empty `previous_key`, decoding can start at this key.
inline void AppendKey(std::string_view previous_key, std::string_view key, std::string& output) {
  const size_t shared_size = std::ranges::mismatch(key, previous_key).in1 - key.begin();
  AppendUnsigned(shared_size, output);
  AppendSized(key.substr(shared_size), output);
}

// Replaces `key`, the previous one, by the next. Returns true if that is well-formed and greater.
inline bool ReadKey(ByteDecoder& decoder, std::string& key) {
  const uint64_t shared_size = decoder.ReadUnsigned();
  const std::string_view suffix = decoder.ReadSized();
  if (decoder.is_malformed() || shared_size > key.size()) {
    decoder.SetMalformed();
    return false;
  }
  const bool is_greater = suffix > std::string_view(key).substr(shared_size);
  key.resize(shared_size);
  key += suffix;
  return is_greater;
}

}  // namespace deed
