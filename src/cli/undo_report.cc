#include "cli/undo_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <utility>

namespace deed {
namespace {

std::string QuoteForShell(const std::string& text) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-./:").contains(character);
  };
  return std::ranges::all_of(text, is_plain)
             ? text
             : fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

std::string FormatUndoCommand(const CommonOptions& options, const Drop& drop,
                              const std::string& operation_id) {
  const AddressingStyle style = options.store.addressing_style;
  const std::string style_name = style == AddressingStyle::kPath          ? "path"
                                 : style == AddressingStyle::kVirtualHost ? "virtual"
                                                                          : "";
  std::string flags;
  for (const auto& [flag, value] : {std::pair("--before", &operation_id),
                                    {"--to", &drop.namespace_name},
                                    {"--prefix", &drop.prefix},
                                    {"--dir", &options.cluster_directory},
                                    {"--pool", &options.store.pool_url},
                                    {"--endpoint", &options.store.endpoint},
                                    {"--region", &options.store.region},
                                    {"--ca-file", &options.store.ca_file},
                                    {"--addressing-style", &style_name},
                                    {"--sse", &options.store.server_side_encryption},
                                    {"--sse-kms-key-id", &options.store.kms_key_id},
                                    {"--node", &options.node_url},
                                    {"--node-ca-file", &options.node_ca_file},
                                    {"--token-file", &options.token_file}}) {
    if (!value->empty()) {
      flags +=
          fmt::format(" {}{}{}", flag, value->starts_with('-') ? '=' : ' ', QuoteForShell(*value));
    }
  }
  if (options.store.accepts_unreadable_lifecycle) {
    flags += " --accept-unreadable-lifecycle";
  }
  flags += " --keep-existing";
  const std::string name = QuoteForShell(drop.namespace_name);
  return drop.namespace_name.starts_with('-') ? fmt::format("deed restore{} -- {}", flags, name)
                                              : fmt::format("deed restore {}{}", name, flags);
}

}  // namespace

void AddUndoReport(const CommonOptions& options, Client& client, const Drop& drop, Json& outcome) {
  const std::string id_text = GetString(outcome, "operation_id");
  const Result<OperationId> id = OperationId::Parse(id_text);
  Result<Json> report = id.ok() ? client.Restore({.namespace_name = drop.namespace_name,
                                                  .to_namespace = {},
                                                  .before = *id,
                                                  .prefix = drop.prefix,
                                                  .is_dry_run = true,
                                                  .timeout = options.timeout})
                                : id.status();
  if (!report.ok()) {
    return;
  }
  outcome["removed_part_count"] = (*report)["part_count"];
  outcome["removed_bytes"] = (*report)["size"];
  if (report->contains("expiry_time_ms") && (*report)["part_count"] != 0) {
    outcome["undo"] = FormatUndoCommand(options, drop, id_text);
    outcome["undo_expiry_time_ms"] = (*report)["expiry_time_ms"];
  }
}

}  // namespace deed
