#pragma once

#include <cstdint>
#include <string_view>

namespace deed {

// Stored shard maps and the clients that create aligned operation ids depend on this function.
uint32_t HashName(std::string_view name);

}  // namespace deed
