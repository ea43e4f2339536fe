// Results on standard output, errors on standard error, and exit codes.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/common_options.h"
#include "deed/status.h"
#include "server/json.h"

namespace deed {

enum class ExitCode {
  kSuccess = 0,
  kFailure = 1,
  kInvalidInput = 2,
  kRefused = 3,
  kUnresolved = 4,
};

// Prints `json` as one line with --json, and otherwise `text`, which includes its line feeds.
void PrintResult(const CommonOptions& options, const Json& json, std::string_view text);

// Returns an object as "key: value" lines, with nested objects and arrays indented.
std::string FormatFields(const Json& object);

// Returns a JSON scalar as text. A string with control characters is quoted and escaped, so that a
// name cannot forge a line or drive the terminal.
std::string FormatValue(const Json& value);

// Returns a tab and the JSON of the `attributes` of a listed part, if it has that field.
std::string FormatAttributeColumn(const Json& part);

// Returns the rows, which have equal lengths, as lines with aligned columns.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

// Returns a Unix time in milliseconds as in RFC 3339, or "-" for anything but a positive integer.
std::string FormatTimestamp(const Json& time_ms);

// Returns a size for people, such as "512 B" or "1.5 MiB".
std::string FormatBytes(uint64_t byte_count);

// Returns the text that gives an outcome object on standard error.
std::string DescribeOutcome(const Json& outcome);

// Prints an outcome object, and returns its exit code.
ExitCode PrintOutcome(const CommonOptions& options, const Json& outcome);

// Prints the message, with --json also the error object on standard output, and returns the exit
// code.
ExitCode PrintError(const CommonOptions& options, const Status& error);

}  // namespace deed
