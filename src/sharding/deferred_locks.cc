#include "sharding/deferred_locks.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/errors.h"
#include "catalog/version.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// A larger share gains little from one request less.
constexpr int kMaxDeferredNameCount = 64;

// By namespace and name. Null unless the only mutation of that name removes a stated version.
using StatedVersions = std::map<std::pair<std::string_view, std::string_view>, const std::string*>;

// Returns nullopt for a text that FormatVersion does not produce.
std::optional<pb::Version> ParseStatedVersion(const std::string& text) {
  std::vector<std::string> fields = absl::StrSplit(text, '-');
  fields.resize(3, "0");
  uint64_t term = 0;
  uint64_t index = 0;
  uint32_t nonce = 0;
  if (!absl::SimpleAtoi(fields[0], &term) || !absl::SimpleAtoi(fields[1], &index) ||
      !absl::SimpleHexAtoi(fields[2], &nonce)) {
    return std::nullopt;
  }
  pb::Version version;
  version.set_term(term);
  version.set_index(index);
  version.set_term_nonce(nonce);
  return FormatVersion(version) == text ? std::optional(version) : std::nullopt;
}

StatedVersions CollectStatedVersions(const pb::Operation& operation) {
  StatedVersions versions;
  for (const pb::Mutation& mutation : operation.mutations()) {
    const bool is_stated = mutation.type() == pb::Mutation::REMOVE &&
                           ParseStatedVersion(mutation.if_version()).has_value();
    const auto [entry, is_new] =
        versions.try_emplace({mutation.source_namespace(), mutation.source_name()});
    entry->second = is_new && is_stated ? &mutation.if_version() : nullptr;
    versions[{mutation.target_namespace(), mutation.target_name()}] = nullptr;
    for (const pb::Mutation::Source& source : mutation.sources()) {
      versions[{mutation.source_namespace(), source.name()}] = nullptr;
    }
  }
  return versions;
}

// Returns none unless all names of `lock` have one.
std::vector<std::string> ListExpectedVersions(const StatedVersions& stated_versions,
                                              std::string_view namespace_name,
                                              const pb::ShardRequest::Lock& lock) {
  if (lock.mode() != pb::ShardRequest::NAMES || lock.has_drop_fence() ||
      lock.scope().names_size() > kMaxDeferredNameCount) {
    return {};
  }
  std::vector<std::string> versions;
  for (const std::string& name : lock.scope().names()) {
    const auto entry = stated_versions.find({namespace_name, name});
    if (entry == stated_versions.end() || entry->second == nullptr) {
      return {};
    }
    versions.push_back(*entry->second);
  }
  return versions;
}

const ShardShare* FindLockedShare(const ShareMap& shares, std::string_view namespace_name) {
  const auto entry = std::ranges::find_if(shares, [&](const auto& other) {
    return !other.second.is_lock_deferred() &&
           GetNamespaceOfShard(other.first.namespace_name()) == namespace_name;
  });
  return entry == shares.end() ? nullptr : &entry->second;
}

}  // namespace

void DeferLocks(const pb::Operation& operation, const ShardId& home, ShareMap& shares) {
  if (shares.size() == 1) {
    return;
  }
  const StatedVersions stated_versions = CollectStatedVersions(operation);
  for (auto& [shard, share] : shares) {
    if (shard == home) {
      continue;
    }
    const std::string_view namespace_name = GetNamespaceOfShard(shard.namespace_name());
    share.expected_versions = ListExpectedVersions(stated_versions, namespace_name, share.lock);
    if (FindLockedShare(shares, namespace_name) == nullptr) {
      share.expected_versions.clear();
    }
  }
}

void AssumeLockedParts(ShareMap& shares) {
  for (auto& [shard, share] : shares) {
    if (!share.is_lock_deferred()) {
      continue;
    }
    const ShardShare* locked_share =
        FindLockedShare(shares, GetNamespaceOfShard(shard.namespace_name()));
    DEED_CHECK(locked_share != nullptr && share.read_parts.empty());
    share.locked = locked_share->locked;
    for (int index = 0; const std::string& text : share.expected_versions) {
      const std::optional<pb::Version> version = ParseStatedVersion(text);
      DEED_CHECK(version.has_value());
      pb::Part part;
      part.set_name(share.lock.scope().names(index++));
      *part.mutable_version() = *version;
      share.read_parts.push_back(SerializePart(part));
    }
  }
}

}  // namespace deed
