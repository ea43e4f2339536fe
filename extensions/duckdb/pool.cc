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

}  // namespace

std::string GetNamespaceName(const std::string& table_name) {
  return kNamespacePrefix + StringUtil::Lower(table_name);
}

std::string GetIdentityPartName(const TableDefinition& definition) {
  return "table/" + definition.id;
}

bool HasIdentityPart(const std::vector<deed::PartInfo>& listing,
                     const TableDefinition& definition) {
  return std::ranges::binary_search(listing, GetIdentityPartName(definition), {},
                                    &deed::PartInfo::name);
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
    : node_(GetValueOrThrow(deed::Node::Open(options))), timeout_(timeout) {}

std::vector<std::shared_ptr<const StoredTable>> Pool::ReadTables(
    ClientContext& context, const std::vector<std::string>& namespace_names) {
  using Reply = deed::Result<deed::VersionedProperties>;
  std::vector<std::shared_ptr<const StoredTable>> tables;
  std::deque<std::future<Reply>> replies;
  const auto decode_oldest_reply = [&] {
    tables.push_back(DecodeTable(context, namespace_names[tables.size()], replies.front().get()));
    replies.pop_front();
  };
  for (const std::string& namespace_name : namespace_names) {
    if (replies.size() == kMaxConcurrentReadCount) {
      decode_oldest_reply();
    }
    const auto promise = std::make_shared<std::promise<Reply>>();
    replies.push_back(promise->get_future());
    node_->GetPropertiesAsync(namespace_name, timeout_,
                              [promise](Reply reply) { promise->set_value(std::move(reply)); });
  }
  while (!replies.empty()) {
    decode_oldest_reply();
  }
  return tables;
}

std::shared_ptr<const StoredTable> Pool::DecodeTable(
    ClientContext& context, const std::string& namespace_name,
    deed::Result<deed::VersionedProperties> result) {
  // DuckDB looks up a file path as a table first, and a path need not be a valid namespace name.
  using enum deed::StatusCode;
  const deed::StatusCode code = result.code();
  if (code == kNotFound || code == kInvalidArgument || code == kTooLarge) {
    return nullptr;
  }
  deed::VersionedProperties stored = GetValueOrThrow(std::move(result));
  const auto text = stored.properties.attributes.find(kDefinitionAttribute);
  if (text == stored.properties.attributes.end()) {
    return nullptr;
  }
  {
    const std::lock_guard lock(mutex_);
    const auto entry = decoded_tables_.find(namespace_name);
    if (entry != decoded_tables_.end() && entry->second->version == stored.version) {
      return entry->second;
    }
  }
  TableDefinition definition = TableDefinition::Decode(context, text->second);
  // A restore, a snapshot or an import can copy the properties into another namespace.
  if (GetNamespaceName(definition.name) != namespace_name) {
    definition.name = namespace_name.substr(std::string_view(kNamespacePrefix).size());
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

std::vector<std::string> Pool::ListNamespaces() {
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
  return names;
}

std::vector<deed::PartInfo> Pool::ListParts(const std::string& namespace_name,
                                            bool include_attributes) {
  std::vector<deed::PartInfo> parts;
  deed::ListOptions options{.limit = deed::kMaxListLimit, .include_attributes = include_attributes};
  do {
    auto page = GetValueOrThrow(node_->ListParts(namespace_name, options, timeout_));
    std::ranges::move(page.parts, std::back_inserter(parts));
    options.page_token = std::move(page.next_page_token);
  } while (!options.page_token.empty());
  return parts;
}

deed::Result<deed::Outcome> Pool::Commit(std::vector<deed::Mutation> mutations) {
  return node_->Commit({.mutations = std::move(mutations), .timeout = timeout_});
}

}  // namespace duckdb::deedstore
