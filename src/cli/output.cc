#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstdio>

#include "base/control_characters.h"
#include "cli/signal_report.h"
#include "server/error_encoding.h"

namespace deed {
namespace {

// A write error is sticky, and Program reports it when the command ends.
void WriteText(std::FILE* file, std::string_view text) {
  static_cast<void>(std::fwrite(text.data(), 1, text.size(), file));
}

std::string FormatRow(const Json& row) {
  return absl::StrJoin(row.begin(), row.end(), "\t",
                       [](std::string* text, const Json& value) { *text += FormatValue(value); });
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the program's own results.
void AppendFields(const Json& object, const std::string& indent, std::string& text) {
  for (const auto& [key, value] : object.items()) {
    text += indent + FormatValue(key) + ':';
    text += value.is_structured() ? "\n" : ' ' + FormatValue(value) + '\n';
    if (value.is_object()) {
      AppendFields(value, indent + "  ", text);
    } else if (value.is_array()) {
      for (const Json& row : value) {
        text += indent + "  " + FormatRow(row) + '\n';
      }
    }
  }
}

}  // namespace

void PrintResult(const CommonOptions& options, const Json& json, std::string_view text) {
  WriteText(stdout, options.is_json ? FormatJson(json) : text);
  static_cast<void>(std::fflush(stdout));
}

std::string FormatFields(const Json& object) {
  std::string text;
  AppendFields(object, "", text);
  return text;
}

std::string FormatValue(const Json& value) {
  if (const auto* text = value.get_ptr<const std::string*>();
      text != nullptr && std::ranges::none_of(*text, absl::ascii_iscntrl) &&
      EscapeUnicodeControls(*text) == *text) {
    return *text;
  }
  return EscapeUnicodeControls(FormatCompactJson(value));
}

std::string FormatAttributeColumn(const Json& part) {
  return part.contains("attributes") ? '\t' + FormatValue(part["attributes"]) : "";
}

std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.at(0).size());
  for (const std::vector<std::string>& row : rows) {
    std::ranges::transform(row, widths, widths.begin(), [](const std::string& cell, size_t width) {
      return std::max(width, cell.size());
    });
  }
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    for (size_t index = 0; index + 1 < widths.size(); ++index) {
      text += fmt::format("{:<{}}  ", row.at(index), widths.at(index));
    }
    text += row.back() + '\n';
  }
  return text;
}

std::string FormatTimestamp(const Json& time_ms) {
  return time_ms.is_number_integer() && time_ms > 0
             ? absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ",
                                absl::FromUnixMillis(time_ms.get<int64_t>()), absl::UTCTimeZone())
             : "-";
}

std::string FormatBytes(uint64_t byte_count) {
  const size_t exponent = byte_count == 0 ? 0 : (std::bit_width(byte_count) - 1) / 10;
  if (exponent == 0) {
    return fmt::format("{} B", byte_count);
  }
  const auto unit = static_cast<double>(uint64_t{1} << (10 * exponent));
  return fmt::format("{:.1f} {}iB", static_cast<double>(byte_count) / unit,
                     std::string_view("KMGTPE")[exponent - 1]);
}

std::string DescribeOutcome(const Json& outcome) {
  return "the outcome is " + FormatCompactJson(outcome);
}

ExitCode PrintOutcome(const CommonOptions& options, const Json& outcome) {
  SetSignalReport(DescribeOutcome(outcome));
  PrintResult(options, outcome, FormatFields(outcome));
  // The exit code must remain the outcome's, because kFailure would claim that nothing has changed.
  if (std::ferror(stdout) != 0) {
    std::clearerr(stdout);
    WriteText(stderr, "deed: cannot write standard output; " + DescribeOutcome(outcome) + '\n');
  }
  const std::string kind = GetString(outcome, "outcome");
  if (kind == "committed") {
    return ExitCode::kSuccess;
  }
  return kind == "refused" ? ExitCode::kRefused : ExitCode::kUnresolved;
}

ExitCode PrintError(const CommonOptions& options, const Status& error) {
  PrintResult(options, EncodeError(error), "");
  WriteText(stderr, fmt::format("deed: {}: {}\n", GetCodeName(error.code()), error.message()));
  return IsRequestError(error.code()) ? ExitCode::kInvalidInput : ExitCode::kFailure;
}

}  // namespace deed
