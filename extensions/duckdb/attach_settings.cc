#include "extensions/duckdb/attach_settings.h"

#include <algorithm>
#include <map>
#include <variant>

#include "duckdb/common/types/uuid.hpp"

namespace duckdb::deedstore {
namespace {

void ParseValue(const Value& value, std::string* text) { *text = value.ToString(); }

void ParseValue(const Value& value, bool* flag) { *flag = value.GetValue<bool>(); }

void ParseValue(const Value& value, uint64_t* bytes) {
  *bytes = DBConfig::ParseMemoryLimit(value.ToString());
}

void ParseValue(const Value& value, std::chrono::milliseconds* duration) {
  const auto interval = IntervalValue::Get(value.DefaultCastAs(LogicalType::INTERVAL));
  *duration = std::chrono::milliseconds(Interval::GetMilli(interval));
  if (duration->count() < 0) {
    throw InvalidInputException("the interval is negative");
  }
}

bool HasOption(const AttachOptions& options, const std::string& name) {
  return std::ranges::any_of(options.options, [&](const auto& option) {
    return StringUtil::CIEquals(option.first, name);
  });
}

}  // namespace

AttachSettings ParseAttachOptions(ClientContext& context, const std::string& pool_url,
                                  const AttachOptions& options) {
  AttachSettings settings;
  deed::NodeOptions& node = settings.node;
  node.store.pool_url = pool_url;
  // A server takes over from every process with its id, so the default must be unique.
  node.server_id = "duckdb-" + UUID::ToString(UUID::GenerateRandomUUID());
  node.upgrades_pool = false;  // An upgrade stops all older processes of the pool.
  node.creates_missing_pool = false;
  bool is_transient = false;
  using Field = std::variant<std::string*, bool*, uint64_t*, std::chrono::milliseconds*>;
  const std::map<std::string, Field> fields = {
      {"background_merges", &settings.merges_in_background},
      {"buffer_limit", &node.buffer_limit_bytes},
      {"cache_directory", &node.cache_directory},
      {"cache_directory_limit", &node.cache_directory_limit_bytes},
      {"cache_limit", &node.cache_limit_bytes},
      {"create_pool", &node.creates_missing_pool},
      {"endpoint", &node.store.endpoint},
      {"erasure_period", &node.collector.erasure_period},
      {"gc_interval", &node.collector.interval},
      {"gc_retention", &node.collector.retention},
      {"memory_limit", &node.memory_limit_bytes},
      {"peer_advertise", &node.peer_advertise},
      {"peer_listen", &node.peer_listen},
      {"region", &node.store.region},
      {"server_id", &node.server_id},
      {"timeout", &settings.timeout},
      {"transient", &is_transient},
      {"undo_period", &node.collector.undo_period},
      {"zone", &node.zone}};
  for (const auto& [name, value] : options.options) {
    const auto field = fields.find(StringUtil::Lower(name));
    if (field == fields.end()) {
      vector<string> names;
      for (const auto& known : fields) {
        names.push_back(known.first);
      }
      throw BinderException("A deed database has no option \"%s\". Its options are: %s", name,
                            StringUtil::Join(names, ", "));
    }
    try {
      if (value.IsNull()) {
        throw InvalidInputException("the value is NULL");
      }
      std::visit([&](auto* target) { ParseValue(value, target); }, field->second);
    } catch (const Exception& exception) {
      throw BinderException("Invalid option \"%s\": %s", name, ErrorData(exception).RawMessage());
    }
  }
  node.cache_directory = FileSystem::GetFileSystem(context).ExpandPath(node.cache_directory);
  node.open_timeout = settings.timeout;
  if (is_transient) {
    node.mode = deed::NodeMode::kTransient;
  }
  node.yields_to_servers = !HasOption(options, "transient");
  if (options.access_mode == AccessMode::READ_ONLY) {
    node.mode = deed::NodeMode::kReadOnly;
    settings.merges_in_background = false;
  }
  if (node.mode == deed::NodeMode::kReadOnly && HasOption(options, "gc_retention")) {
    throw BinderException(
        "The option \"gc_retention\" has no effect with READ_ONLY. Use `deed settings set`.");
  }
  return settings;
}

}  // namespace duckdb::deedstore
