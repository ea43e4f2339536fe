#include "extensions/duckdb/pool.h"

#include <algorithm>
#include <deque>
#include <future>
#include <iterator>

#include "deed/limits.h"

namespace duckdb::deedstore {
namespace {

constexpr char kNamespacePrefix[] = "main.";
constexpr char kDefinitionAttribute[] = "duckdb_table";
constexpr size_t kMaxDecodedTableCount = 10'000;
constexpr size_t kMaxConcurrentReadCount = 256;
constexpr std::chrono::minutes kMaxMeasuredVersionAge{10};

// `start_call` gets the callback of an asynchronous method of the node.
template <typename T>
std::future<deed::Result<T>> StartCall(const auto& start_call) {
  const auto promise = std::make_shared<std::promise<deed::Result<T>>>();
  auto future = promise->get_future();
  start_call([promise](deed::Result<T> result) { promise->set_value(std::move(result)); });
  return future;
}

std::unique_ptr<deed::Node> OpenNode(const deed::NodeOptions& options) {
  auto node = deed::Node::Open(options);
  if (node.code() == deed::StatusCode::kMisconfigured &&
      node.status().message().starts_with("the pool does not exist")) {
    throw IOException(
        "deed_misconfigured: the pool does not exist; correct the URL \"%s\", or create the pool "
        "with the option CREATE_POOL and without READ_ONLY",
        options.store.pool_url);
  }
  return GetValueOrThrow(std::move(node));
}

}  // namespace

std::string GetNamespaceName(const std::string& table_name) {
  return kNamespacePrefix + StringUtil::Lower(table_name);
}

std::string GetTableName(const std::string& namespace_name) {
  return namespace_name.substr(std::string_view(kNamespacePrefix).size());
}

bool IsValidNamespaceName(const std::string& namespace_name) {
  return namespace_name.size() <= deed::kMaxNamespaceBytes &&
         namespace_name.find('\0') == std::string::npos && Value::StringIsValid(namespace_name);
}

deed::NamespaceProperties CreateProperties(const TableDefinition& definition,
                                           deed::NamespaceProperties previous) {
  previous.attributes[kDefinitionAttribute] = definition.Encode();
  return previous;
}

void CheckStatus(const deed::Status& status) {
  if (status.ok()) {
    return;
  }
  throw IOException("deed_%s: %s", std::string(deed::GetCodeName(status.code())), status.message());
}

Pool::Pool(const deed::NodeOptions& options, std::chrono::milliseconds timeout)
    : node_(OpenNode(options)), timeout_(timeout) {}

std::map<std::string, Pool::TableResult> Pool::ReadTables(
    ClientContext& context, const std::set<std::string>& namespace_names) {
  std::map<std::string, TableResult> tables;
  std::deque<std::pair<std::string, std::future<deed::Result<deed::VersionedProperties>>>> replies;
  const auto decode_oldest_reply = [&] {
    auto& [namespace_name, reply] = replies.front();
    tables.emplace(namespace_name, DecodeTable(context, namespace_name, reply.get()));
    replies.pop_front();
  };
  for (const std::string& namespace_name : namespace_names) {
    if (replies.size() == kMaxConcurrentReadCount) {
      decode_oldest_reply();
    }
    replies.emplace_back(namespace_name, StartCall<deed::VersionedProperties>([&](auto callback) {
                           node_->GetPropertiesAsync(namespace_name, timeout_, std::move(callback));
                         }));
  }
  while (!replies.empty()) {
    decode_oldest_reply();
  }
  return tables;
}

std::shared_ptr<const StoredTable> Pool::ReadTable(ClientContext& context,
                                                   const std::string& namespace_name) {
  return GetValueOrThrow(
      DecodeTable(context, namespace_name, node_->GetProperties(namespace_name, timeout_)));
}

Pool::TableResult Pool::DecodeTable(ClientContext& context, const std::string& namespace_name,
                                    deed::Result<deed::VersionedProperties> result) {
  std::shared_ptr<const StoredTable> no_table;
  if (result.code() == deed::StatusCode::kNotFound) {
    return no_table;
  }
  if (!result.ok()) {
    return result.status();
  }
  deed::VersionedProperties stored = *std::move(result);
  const auto text = stored.properties.attributes.find(kDefinitionAttribute);
  if (text == stored.properties.attributes.end()) {
    return no_table;
  }
  {
    const std::lock_guard lock(mutex_);
    const auto entry = decoded_tables_.find(namespace_name);
    if (entry != decoded_tables_.end() && entry->second->version == stored.version) {
      return entry->second;
    }
  }
  TableDefinition definition;
  try {
    definition = TableDefinition::Decode(context, text->second);
  } catch (const std::exception& exception) {
    return deed::Status(deed::StatusCode::kUnsupportedFormat,
                        "the table definition of namespace \"" + namespace_name +
                            "\" cannot be read: " + ErrorData(exception).RawMessage());
  }
  // A restore, a snapshot or an import can copy the properties into another namespace.
  if (GetNamespaceName(definition.name) != namespace_name) {
    definition.name = GetTableName(namespace_name);
  }
  auto table =
      std::make_shared<const StoredTable>(stored.version, stored.properties, std::move(definition));
  const std::lock_guard lock(mutex_);
  if (decoded_tables_.size() == kMaxDecodedTableCount) {
    decoded_tables_.clear();
  }
  decoded_tables_[namespace_name] = table;
  return table;
}

std::set<std::string> Pool::ListNamespaces() {
  std::vector<std::string> names;
  deed::ListOptions options{.prefix = kNamespacePrefix, .limit = deed::kMaxListLimit};
  while (true) {
    auto page = GetValueOrThrow(node_->ListNamespaces(options, timeout_));
    std::ranges::move(page.namespace_names, std::back_inserter(names));
    if (!page.is_truncated) {
      break;
    }
    options.start_after = names.back();
  }
  // No table name selects a namespace with an upper-case letter.
  std::erase_if(names, [](const std::string& name) { return name != StringUtil::Lower(name); });
  return {names.begin(), names.end()};
}

PartListing Pool::ListParts(const std::string& namespace_name, bool include_attributes,
                            std::string revision) {
  PartListing listing;
  deed::ListOptions options{.limit = deed::kMaxListLimit,
                            .revision = std::move(revision),
                            .include_attributes = include_attributes};
  do {
    auto page = GetValueOrThrow(node_->ListParts(namespace_name, options, timeout_));
    std::ranges::move(page.parts, std::back_inserter(listing.parts));
    listing.revision = std::move(page.revision);
    options.page_token = std::move(page.next_page_token);
    options.revision.clear();
  } while (!options.page_token.empty());
  return listing;
}

std::future<deed::Result<deed::PartPage>> Pool::StartRevisionRead(
    const std::string& namespace_name) {
  return StartCall<deed::PartPage>([&](auto callback) {
    node_->ListPartsAsync(namespace_name, {.limit = 1}, timeout_, std::move(callback));
  });
}

std::chrono::steady_clock::duration Pool::MeasureVersionAge(const std::string& namespace_name,
                                                            const deed::PartInfo& part) {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(first_read_times_,
                [&](const auto& entry) { return now - entry.second > kMaxMeasuredVersionAge; });
  return now - first_read_times_.try_emplace({namespace_name, part.version}, now).first->second;
}

deed::Result<deed::Outcome> Pool::Commit(std::vector<deed::Mutation> mutations) {
  return node_->Commit({.mutations = std::move(mutations), .timeout = timeout_});
}

}  // namespace duckdb::deedstore
