// scan.
#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/option_validators.h"
#include "deed/limits.h"

namespace deed {
namespace {

// Bounds the memory of the command, and lets the output start early.
constexpr uint64_t kMaxBatchBytes = uint64_t{64} << 20;
constexpr size_t kMaxBatchRangeCount = 200'000;

struct ScanArguments {
  std::string namespace_name;
  std::vector<std::string> paths;
  FileRange range;
  ListOptions page{.limit = kMaxListLimit};
};

Status WriteOutput(std::string_view bytes) { return WriteBytes(stdout, "standard output", bytes); }

// Writes the ranges of the parts that it receives, in that order.
class Scanner {
 public:
  Scanner(Client& client, const ScanArguments& arguments, std::chrono::milliseconds timeout)
      : client_(client), arguments_(arguments), timeout_(timeout) {
    for (const std::string& path : arguments.paths) {
      batch_.default_ranges.push_back({path, arguments.range.offset, arguments.range.length});
    }
  }

  // `part` is an entry of a listing.
  Status AddPart(const Json& part) {
    const size_t path_count = arguments_.paths.size();
    const uint64_t max_bytes =
        path_count * std::min(part.value("size", kMaxPartBytes), arguments_.range.length);
    if (batch_bytes_ + max_bytes > kMaxBatchBytes ||
        batch_.parts.size() * path_count >= kMaxBatchRangeCount) {
      DEED_RETURN_IF_ERROR(Flush());
    }
    if (max_bytes > kMaxBatchBytes) {
      return StreamPart({arguments_.namespace_name, GetString(part, "name"),
                         GetString(part, "version"), timeout_});
    }
    batch_.parts.push_back({GetString(part, "name"), GetString(part, "version")});
    batch_bytes_ += max_bytes;
    return {};
  }

  Status Flush() {
    batch_bytes_ = 0;
    const std::vector<BatchRead::Entry> parts = std::exchange(batch_.parts, {});
    return parts.empty() ? Status() : WriteParts(parts);
  }

 private:
  // Divides a batch that is too large for the node's memory limit.
  Status WriteParts(std::span<const BatchRead::Entry> parts) {
    const Result<Cord> bytes = client_.ReadBatch(
        arguments_.namespace_name, {{parts.begin(), parts.end()}, batch_.default_ranges});
    if (bytes.code() == StatusCode::kTooLarge) {
      if (parts.size() == 1) {
        return StreamPart({arguments_.namespace_name, parts[0].name, parts[0].version, timeout_});
      }
      DEED_RETURN_IF_ERROR(WriteParts(parts.first(parts.size() / 2)));
      return WriteParts(parts.subspan(parts.size() / 2));
    }
    DEED_RETURN_IF_ERROR(bytes.status());
    for (const absl::string_view chunk : bytes->Chunks()) {
      DEED_RETURN_IF_ERROR(WriteOutput(ToStdView(chunk)));
    }
    return {};
  }

  Status StreamPart(const PartRequest& part) {
    for (const FileRange& range : batch_.default_ranges) {
      DEED_RETURN_IF_ERROR(client_.ReadFile(part, range, WriteOutput));
    }
    return {};
  }

  Client& client_;
  const ScanArguments& arguments_;
  const std::chrono::milliseconds timeout_;
  BatchRead batch_;
  uint64_t batch_bytes_ = 0;  // An upper bound.
};

Result<ExitCode> ScanParts(const CommonOptions& options, const ScanArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  Scanner scanner(*client, arguments, options.timeout);
  ListOptions list_options = arguments.page;
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(Json page, client->ListParts(arguments.namespace_name, list_options));
    for (const Json& part : page["parts"]) {
      DEED_RETURN_IF_ERROR(scanner.AddPart(part));
      list_options.start_after = GetString(part, "name");
    }
    DEED_RETURN_IF_ERROR(scanner.Flush());
    list_options.revision = GetString(page, "revision");
    is_truncated = page["truncated"] == true;
  }
  return ExitCode::kSuccess;
}

}  // namespace

void AddScanCommand(Program& program) {
  const auto arguments = std::make_shared<ScanArguments>();
  CLI::App& command = program.AddCommand(
      "scan", "Write files of every part to standard output",
      [arguments](const CommonOptions& options) { return ScanParts(options, *arguments); });
  command.add_option("NAMESPACE", arguments->namespace_name, "Namespace")->required();
  TakeLiteralArguments(command.add_option("PATH", arguments->paths, "Files within each part"))
      ->required();
  command.add_option("--prefix", arguments->page.prefix, "Only parts with this prefix");
  AddTextOption(command, "--revision", arguments->page.revision, "REVISION",
                "Read the instant of an earlier listing");
  AddBytesOption(command, "--offset", arguments->range.offset, "First byte of each file");
  AddBytesOption(command, "--length", arguments->range.length, "Most bytes of each file",
                 /*min_bytes=*/1)
      ->default_str("");
}

}  // namespace deed
