// top.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "bench/prices.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/option_validators.h"

namespace deed {
namespace {

struct TopArguments {
  size_t row_count = 20;
  std::string sort_key = "requests";
};

double GetNumber(const Json& object, const char* key) {
  const auto field = object.find(key);
  return field != object.end() && field->is_number() ? field->get<double>() : 0;
}

double GetDollarsPerHour(const Json& rates) {
  constexpr double kMillionSecondsPerHour = 3600 / 1e6;
  return kMillionSecondsPerHour *
         (GetNumber(rates, "store_writes_per_second") * bench::kDollarsPerMillionPuts +
          GetNumber(rates, "store_reads_per_second") * bench::kDollarsPerMillionGets);
}

double GetSortValue(const Json& row, const std::string& sort_key) {
  if (sort_key == "bytes") {
    return GetNumber(row, "written_bytes_per_second") + GetNumber(row, "read_bytes_per_second");
  }
  if (sort_key == "latency") {
    return std::max(GetNumber(row, "write_p99_ms"), GetNumber(row, "read_p99_ms"));
  }
  return sort_key == "cost"
             ? GetDollarsPerHour(row)
             : GetNumber(row, "writes_per_second") + GetNumber(row, "reads_per_second");
}

void SelectTopRows(const TopArguments& arguments, Json::array_t& rows) {
  std::erase_if(rows, std::not_fn(&Json::is_object));
  std::ranges::sort(rows, std::greater(),
                    [&](const Json& row) { return GetSortValue(row, arguments.sort_key); });
  rows.resize(std::min(rows.size(), arguments.row_count));
  for (Json& row : rows) {
    row["dollars_per_hour"] = GetDollarsPerHour(row);
  }
}

std::string FormatTopRows(const char* name_heading, const Json& rows) {
  std::vector<std::vector<std::string>> table = {{name_heading, "WRITES/S", "READS/S", "FAILED/S",
                                                  "WRITTEN/S", "READ/S", "WRITE_P50/P99_MS",
                                                  "READ_P50/P99_MS", "$/HOUR"}};
  for (const Json& row : rows) {
    const auto format_rate = [&](const char* key) {
      return fmt::format("{:.1f}", GetNumber(row, key));
    };
    const auto format_bytes = [&](const char* key) {
      return FormatBytes(static_cast<uint64_t>(GetNumber(row, key)));
    };
    const auto format_latency = [&](const char* median_key, const char* tail_key) {
      return GetNumber(row, tail_key) == 0
                 ? "-"
                 : fmt::format("{:.0f}/{:.0f}", GetNumber(row, median_key),
                               GetNumber(row, tail_key));
    };
    const std::string name = GetString(row, "name");
    table.push_back({name.empty() ? "(others)" : FormatValue(name),
                     format_rate("writes_per_second"), format_rate("reads_per_second"),
                     format_rate("failures_per_second"), format_bytes("written_bytes_per_second"),
                     format_bytes("read_bytes_per_second"),
                     format_latency("write_p50_ms", "write_p99_ms"),
                     format_latency("read_p50_ms", "read_p99_ms"),
                     fmt::format("{:.3f}", GetDollarsPerHour(row))});
  }
  return '\n' + FormatTable(table);
}

Result<ExitCode> PrintTop(const CommonOptions& options, const TopArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  DEED_ASSIGN_OR_RETURN(Json top, client->GetTop());
  top["dollars_per_hour"] = GetDollarsPerHour(top);
  for (const char* key : {"namespaces", "principals"}) {
    SelectTopRows(arguments, top[key].get_ref<Json::array_t&>());
  }
  std::string text =
      fmt::format("{} nodes, {:.1f} store writes/s, {:.1f} store reads/s, ${:.3f} per hour\n",
                  FormatValue(top["node_count"]), GetNumber(top, "store_writes_per_second"),
                  GetNumber(top, "store_reads_per_second"), GetDollarsPerHour(top));
  for (const Json& server_id : top["unreachable_server_ids"]) {
    text += fmt::format("unreachable: {}\n", FormatValue(server_id));
  }
  PrintResult(options, top,
              text + FormatTopRows("NAMESPACE", top["namespaces"]) +
                  FormatTopRows("PRINCIPAL", top["principals"]));
  return ExitCode::kSuccess;
}

}  // namespace

void AddTopCommand(Program& program) {
  constexpr uint64_t kMaxRowCount = 1000;
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = program.AddCommand(
      "top", "Show the fleet's busiest namespaces and principals",
      [arguments](const CommonOptions& options) { return PrintTop(options, *arguments); });
  command.add_option("--limit", arguments->row_count, "Most rows of each table")
      ->transform(RequireInteger(1, kMaxRowCount))
      ->capture_default_str();
  command.add_option("--sort", arguments->sort_key, "Order of the rows")
      ->check(CLI::IsMember({"requests", "bytes", "latency", "cost"}))
      ->capture_default_str();
}

}  // namespace deed
