// Decoding of objects that were taken from the store model directly, and so cannot be damaged.
#pragma once

#include <string_view>

#include "base/errors.h"
#include "format/envelope.h"

namespace deed::sim {

template <typename Message>
Message ParseOrAbort(std::string_view bytes) {
  Message message;
  DEED_CHECK(ParseMessage(bytes, message).ok());
  return message;
}

// Returns the metadata of a whole object.
template <typename Message>
Message DecodeOrAbort(const Cord& object) {
  return ParseOrAbort<Message>(*DecodeMetadata(object, *DecodeTrailer(object)));
}

}  // namespace deed::sim
