// The syntax of the numbers that users supply. All are decimal, also with leading zeros. Empty
// text, a sign, surrounding whitespace and a value outside the inclusive range are
// kInvalidArgument, with a message that the caller prefixes with the name of the input.
#pragma once

#include <cstdint>
#include <string_view>

#include "deed/status.h"

namespace deed {

Result<uint64_t> ParseInteger(std::string_view text, uint64_t min_value, uint64_t max_value);

// Also accepts a fraction and an exponent.
Result<double> ParseDecimal(std::string_view text, double min_value, double max_value);

// Parses an integer with an optional unit, such as "64KiB" or "1 mb". Units are powers of 1,024.
Result<uint64_t> ParseByteCount(std::string_view text, uint64_t min_bytes, uint64_t max_bytes);

}  // namespace deed
