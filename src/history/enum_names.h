// The names of enumerators in history files and messages, indexed by value.
#pragma once

#include <array>
#include <string_view>

namespace deed::history {

inline constexpr std::array<std::string_view, 7> kMutationTypeNames = {
    "put", "remove", "rename", "clone", "drop", "snapshot", "require"};
inline constexpr std::array<std::string_view, 3> kTryKindNames = {"submit", "wait", "abort"};
inline constexpr std::array<std::string_view, 3> kOutcomeNames = {"unresolved", "committed",
                                                                  "refused"};

}  // namespace deed::history
