#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace deed {

// Returns a zstd frame.
std::string Compress(std::string_view bytes);

// Returns nullopt for a malformed frame, or one of 2 GiB or more. The output grows with the decoded
// bytes, whatever size the frame declares.
std::optional<std::string> Decompress(std::string_view frame);

}  // namespace deed
