// The history file format: one JSON object per event and line. See README.md.
#pragma once

#include <cstddef>
#include <functional>
#include <istream>
#include <string>
#include <string_view>

#include "deed/status.h"
#include "history/event.h"

namespace deed::history {

inline constexpr size_t kMaxLineBytes = size_t{128} << 20;

// Appends `event` and a newline to `output`.
void AppendJsonLine(const Event& event, std::string& output);

// Fails with kInvalidArgument, naming the field.
Result<Event> ParseJsonLine(std::string_view line);

// Calls `on_event` for each line that is not blank. An error names the line number.
Status ReadJsonLines(std::istream& input, const std::function<void(const Event&)>& on_event);

}  // namespace deed::history
