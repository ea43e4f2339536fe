// du.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <set>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/option_validators.h"
#include "deed/limits.h"

namespace deed {
namespace {

// A listing of a small namespace takes a store round trip, whatever its size.
constexpr size_t kMaxThreadCount = 16;

struct UsageArguments {
  std::vector<std::string> namespace_names;
  std::string prefix;
};

struct Usage {
  std::string namespace_name;
  uint64_t part_count = 0;
  uint64_t size_bytes = 0;
};

Result<std::vector<std::string>> ListNamespaceNames(Client& client, const std::string& prefix) {
  std::vector<std::string> names;
  ListOptions options{.prefix = prefix, .limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(Json page, client.ListNamespaces(options));
    for (const Json& name : page["namespaces"]) {
      options.start_after = names.emplace_back(name.get<std::string>());
    }
    is_truncated = page["truncated"] == true;
  }
  return names;
}

// All pages have the revision of the first.
Status MeasureNamespace(Client& client, Usage& usage) {
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(Json page, client.ListParts(usage.namespace_name, options));
    for (const Json& part : page["parts"]) {
      ++usage.part_count;
      usage.size_bytes += part.value("size", uint64_t{0});
      options.start_after = GetString(part, "name");
    }
    options.revision = GetString(page, "revision");
    is_truncated = page["truncated"] == true;
  }
  return {};
}

Status MeasureNamespaces(const CommonOptions& options, Client& client, std::vector<Usage>& usages) {
  std::atomic<size_t> next_index = 0;
  const auto measure_remaining = [&]() -> Status {
    // An embedded node is thread-safe, while a remote client has one connection.
    std::unique_ptr<Client> own_client;
    if (!options.node_url.empty()) {
      DEED_ASSIGN_OR_RETURN(own_client, CreateRemoteClient(options));
    }
    for (size_t index = next_index++; index < usages.size(); index = next_index++) {
      const Status status = MeasureNamespace(own_client ? *own_client : client, usages[index]);
      if (!status.ok()) {
        next_index = usages.size();
        return AddContext(status, "namespace " + QuoteText(usages[index].namespace_name));
      }
    }
    return {};
  };
  std::vector<std::future<Status>> threads(std::min(usages.size(), kMaxThreadCount));
  std::ranges::generate(threads, [&] { return std::async(std::launch::async, measure_remaining); });
  for (std::future<Status>& thread : threads) {
    DEED_RETURN_IF_ERROR(thread.get());
  }
  return {};
}

// The collector's totals are as of its newest round, so they lag behind `live_bytes`. A field is
// null if that round has evidently not counted its bytes.
Json DescribePool(const Json& collector, uint64_t live_bytes) {
  const auto get_total = [&](const char* key) { return collector.value(key, uint64_t{0}); };
  const uint64_t referenced_bytes = get_total("logical_bytes");
  const bool is_counted =
      get_total("committed_round") > 0 && (referenced_bytes > 0 || live_bytes == 0);
  const auto if_counted = [](bool condition, uint64_t bytes) {
    return condition ? Json(bytes) : Json();
  };
  return {{"live_bytes", live_bytes},
          {"retained_bytes",
           if_counted(is_counted && referenced_bytes >= live_bytes, referenced_bytes - live_bytes)},
          {"reclaimable_bytes",
           if_counted(is_counted, get_total("reclaimable_bytes") + get_total("unerased_bytes"))},
          {"stored_bytes", if_counted(is_counted, get_total("physical_bytes"))}};
}

// Adds nothing for a token that does not see all namespaces, since `live_bytes` is then too low.
Status AddPoolUsage(Client& client, uint64_t live_bytes, Json& result, std::string& text) {
  const Result<Json> fleet = client.GetFleet();
  if (fleet.code() == StatusCode::kPermissionDenied || (fleet.ok() && fleet->contains("scoped"))) {
    return {};
  }
  DEED_RETURN_IF_ERROR(fleet.status());
  const Json pool = DescribePool(fleet->value("collector", Json::object()), live_bytes);
  const auto format_field = [&](const char* key) {
    return pool[key].is_null() ? "unknown" : FormatBytes(pool[key].get<uint64_t>());
  };
  text += fmt::format("pool: {} live, {} retained, {} reclaimable; {} stored{}\n",
                      format_field("live_bytes"), format_field("retained_bytes"),
                      format_field("reclaimable_bytes"), format_field("stored_bytes"),
                      pool["retained_bytes"].is_null()
                          ? " (the collector has not counted all live parts yet)"
                          : "");
  result["pool"] = pool;
  return {};
}

Result<ExitCode> PrintUsage(const CommonOptions& options, UsageArguments arguments) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  const bool is_whole_pool = arguments.namespace_names.empty() && arguments.prefix.empty();
  if (arguments.namespace_names.empty()) {
    DEED_ASSIGN_OR_RETURN(arguments.namespace_names, ListNamespaceNames(*client, arguments.prefix));
  }
  std::vector<Usage> usages;
  for (const std::string& name :
       std::set(arguments.namespace_names.begin(), arguments.namespace_names.end())) {
    usages.push_back({name});
  }
  DEED_RETURN_IF_ERROR(MeasureNamespaces(options, *client, usages));

  const auto format_row = [](const Usage& usage) {
    return fmt::format("{:>10}  {:>10}  {}\n", usage.part_count, FormatBytes(usage.size_bytes),
                       FormatValue(usage.namespace_name));
  };
  Json result = {{"namespaces", Json::array()}};
  std::string text = fmt::format("{:>10}  {:>10}  NAMESPACE\n", "PARTS", "SIZE");
  Usage total{"(total)"};
  for (const Usage& usage : usages) {
    result["namespaces"].push_back({{"namespace", usage.namespace_name},
                                    {"part_count", usage.part_count},
                                    {"size", usage.size_bytes}});
    text += format_row(usage);
    total.part_count += usage.part_count;
    total.size_bytes += usage.size_bytes;
  }
  result.update({{"part_count", total.part_count}, {"size", total.size_bytes}});
  text += format_row(total);
  if (is_whole_pool) {
    DEED_RETURN_IF_ERROR(AddPoolUsage(*client, total.size_bytes, result, text));
  }
  PrintResult(options, result, text);
  return ExitCode::kSuccess;
}

}  // namespace

void AddUsageCommand(Program& program) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App& command = program.AddCommand(
      "du", "Show the parts and bytes of namespaces, and the bytes of the pool",
      [arguments](const CommonOptions& options) { return PrintUsage(options, *arguments); });
  CLI::Option* names = TakeLiteralArguments(
      command.add_option("NAMESPACE", arguments->namespace_names, "Namespaces (default: all)"));
  command.add_option("--prefix", arguments->prefix, "Only namespaces that start with this")
      ->excludes(names);
}

}  // namespace deed
