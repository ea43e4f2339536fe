#include "cli/migration/migration_command.h"

#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "base/numbers.h"
#include "cli/program.h"
#include "deed/limits.h"
#include "store/store_config.h"

namespace deed {
namespace {

constexpr uint64_t kMaxConcurrency = 4096;
constexpr uint64_t kMinBufferLimitBytes = uint64_t{64} << 20;

Result<Share> ParseShare(std::string_view text) {
  const size_t slash_index = text.find('/');
  const Result<uint64_t> count = ParseInteger(text.substr(slash_index + 1), 1, kMaxShareCount);
  if (slash_index != std::string_view::npos && count.ok()) {
    if (const auto number = ParseInteger(text.substr(0, slash_index), 1, *count); number.ok()) {
      return Share{*number, *count};
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "must be I/N, with 1 <= I <= N <= {}",
                   kMaxShareCount);
}

}  // namespace

void AddPipelineOptions(CLI::App& command, PipelineOptions& pipeline) {
  command.add_option("--concurrency", pipeline.concurrency, "Most parts at a time")
      ->transform(RequireInteger(1, kMaxConcurrency))
      ->capture_default_str();
  AddBytesOption(command, "--buffer-limit", pipeline.buffer_limit_bytes,
                 "Bound on the bytes of the running parts, and on the node's buffers",
                 kMinBufferLimitBytes);
}

void AddMigrationOptions(CLI::App& command, MigrationArguments& arguments) {
  command.add_option("NAMESPACE", arguments.namespace_name, "Namespace")->required();
  command.add_option("--prefix", arguments.selection.prefix, "Only parts with this prefix");
  command
      .add_option_function<std::string>(
          "--share",
          [&arguments](const std::string& text) { arguments.selection.share = *ParseShare(text); },
          "Only the Ith of N equal shares of the parts, for one of N machines")
      ->check([](const std::string& text) { return ParseShare(text).status().message(); })
      ->type_name("I/N");
  command.add_flag("--allow-empty", arguments.selection.allows_empty,
                   "Succeed even if no part is selected");
  AddPipelineOptions(command, arguments.pipeline);
}

Result<NodeOptions> GetPipelineNodeOptions(const CommonOptions& options,
                                           const PipelineOptions& pipeline) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node, GetAdminOptions(options));
  node.buffer_limit_bytes = pipeline.buffer_limit_bytes;
  node.cache_limit_bytes = 0;  // No byte is read twice.
  return node;
}

Result<NodeOptions> GetMigrationNodeOptions(const CommonOptions& options,
                                            const MigrationArguments& arguments) {
  DEED_RETURN_IF_ERROR(ValidateName("namespace", arguments.namespace_name, kMaxNamespaceBytes));
  return GetPipelineNodeOptions(options, arguments.pipeline);
}

StoreOptions GetSecondStoreOptions(const SecondStoreArguments& arguments,
                                   const std::string& variable_prefix, StoreOptions store) {
  const auto read_variable = [&](const char* name) {
    return ReadProcessEnvironment((variable_prefix + name).c_str());
  };
  store.pool_url = arguments.url;
  store.endpoint = arguments.endpoint.empty() ? store.endpoint : arguments.endpoint;
  store.region = arguments.region.empty() ? store.region : arguments.region;
  if (std::string key_id = read_variable("ACCESS_KEY_ID"); !key_id.empty()) {
    store.access_key_id = std::move(key_id);
    store.secret_access_key = read_variable("SECRET_ACCESS_KEY");
    store.session_token = read_variable("SESSION_TOKEN");
  }
  return store;
}

Status CheckNoOverlap(const StoreOptions& pool_options, const StoreOptions& second_options,
                      std::string_view role, const std::string& key_prefix) {
  DEED_ASSIGN_OR_RETURN(const StoreConfig pool, ResolveStoreConfig(pool_options));
  const Result<StoreConfig> second = ResolveStoreConfig(second_options);
  if (!second.ok()) {
    return AddContext(second.status(), role);
  }
  const std::string used_prefix = second->key_prefix + key_prefix;
  if (second->endpoint == pool.endpoint && second->bucket == pool.bucket &&
      (used_prefix.starts_with(pool.key_prefix) || pool.key_prefix.starts_with(used_prefix))) {
    return MakeError(StatusCode::kInvalidArgument, "{} {} overlaps the pool {}", role,
                     QuoteText(second_options.pool_url), QuoteText(pool.GetPoolUrl()));
  }
  return {};
}

Json EncodeMigrationReport(const MigrationArguments& arguments, const CopyReport& report) {
  return {{"namespace", arguments.namespace_name},
          {"copied_parts", report.copied_part_count},
          {"copied_bytes", report.copied_bytes},
          {"skipped_parts", report.skipped_part_count},
          {"failed_parts", report.failed_part_count}};
}

}  // namespace deed
