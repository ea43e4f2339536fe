#include "pool/namespace_listing.h"

#include <array>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "attempt/reader.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "pool/pool_setup.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxShardNameBytes = kMaxNamespaceBytes + 4;  // NUL and three digits.

// Finds the first names of a listing among the keys of bindings, or those of markers.
//
// A store that maps keys to files, such as SeaweedFS, lists the directory `X/` before the key
// `X.ns`. So a name that fills its last path component may follow the names that start with it.
class NameScan {
 public:
  NameScan(PoolAccess& pool, std::string_view key_prefix, const ListOptions& options,
           bool lists_children, TimePoint deadline)
      : pool_(pool),
        key_prefix_(key_prefix),
        options_(options),
        lists_children_(lists_children),
        deadline_(deadline) {}

  // Returns all names, or more than `limit` of them without a gap.
  Task<Result<std::set<std::string>>> Run() {
    ListRequest request{.prefix = key_prefix_ + GetBindingKeyPrefix(options_.prefix)};
    // Some stores ignore the prefix if `start_after` does not have it.
    if (std::string key = GetStartKey(); key.starts_with(request.prefix)) {
      request.start_after = std::move(key);
    } else if (key > request.prefix) {
      co_return std::move(names_);
    }
    do {
      DEED_CO_ASSIGN_OR_RETURN(request.continuation_token, co_await AddPage(request));
    } while (!request.continuation_token.empty() && names_.size() <= options_.limit);
    if (!request.continuation_token.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await AddDirectoryNames(*names_.rbegin()));
    }
    co_return std::move(names_);
  }

 private:
  // Returns a key that precedes those of all names above `start_after` in both orders.
  std::string GetStartKey() const {
    const std::string name = options_.start_after.substr(0, kMaxShardNameBytes);
    if (name.empty()) {
      return {};
    }
    if (name.size() % kBindingComponentBytes != 0) {
      return key_prefix_ + GetBindingKey(name);
    }
    std::string key = key_prefix_ + GetBindingKeyPrefix(name);
    --key.back();
    return key + '~';
  }

  // Adds the names whose keys may follow the directories that contain `last_name`.
  Task<Status> AddDirectoryNames(std::string last_name) {
    for (size_t size = kBindingComponentBytes; size < last_name.size();
         size += kBindingComponentBytes) {
      ListRequest request{.prefix = key_prefix_ + GetBindingKey(last_name.substr(0, size))};
      DEED_CO_RETURN_IF_ERROR((co_await AddPage(std::move(request))).status());
    }
    co_return Status();
  }

  // Returns the continuation token.
  Task<Result<std::string>> AddPage(ListRequest request) {
    DEED_CO_ASSIGN_OR_RETURN(ListReply reply,
                             co_await ListPage(pool_, std::move(request), deadline_));
    for (const ListedObject& object : reply.objects) {
      std::optional<std::string> name = ParseBindingKey(object.key.substr(key_prefix_.size()));
      if (name && name->starts_with(options_.prefix) && *name > options_.start_after &&
          (lists_children_ || GetShardNumber(*name) == 0)) {
        names_.insert(*std::move(name));
      }
    }
    co_return std::move(reply.continuation_token);
  }

  PoolAccess& pool_;
  const std::string key_prefix_;
  const ListOptions& options_;
  const bool lists_children_;
  const TimePoint deadline_;
  std::set<std::string> names_;
};

Task<Result<NamespacePage>> ListNames(PoolAccess& pool, ListOptions options, bool lists_children,
                                      TimePoint deadline) {
  static constexpr std::array kKeyPrefixes = {std::string_view(), kBindingMarkerPrefix};
  std::set<std::string> names;
  const auto list = [&](size_t index) -> Task<Status> {
    NameScan scan(pool, kKeyPrefixes.at(index), options, lists_children, deadline);
    DEED_CO_ASSIGN_OR_RETURN(std::set<std::string> listed_names, co_await scan.Run());
    names.merge(listed_names);
    co_return Status();
  };
  if (options.prefix.size() <= kMaxShardNameBytes) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool.runtime, kKeyPrefixes.size(), kKeyPrefixes.size(), list));
  }
  // S27: a reply to LIST states no pool id.
  DEED_CO_RETURN_IF_ERROR(co_await CheckPoolExists(pool, deadline));
  NamespacePage page;
  page.is_truncated = names.size() > options.limit;
  page.namespace_names.assign(names.begin(), names.end());
  page.namespace_names.resize(page.is_truncated ? options.limit : names.size());
  co_return page;
}

}  // namespace

Task<Result<NamespacePage>> ListBoundNamespaces(PoolAccess& pool, ListOptions options,
                                                TimePoint deadline) {
  return ListNames(pool, std::move(options), /*lists_children=*/false, deadline);
}

Task<Result<NamespacePage>> ListBoundShards(PoolAccess& pool, ListOptions options,
                                            TimePoint deadline) {
  return ListNames(pool, std::move(options), /*lists_children=*/true, deadline);
}

Task<Result<std::set<std::string>>> ListUnwrittenMarkers(PoolAccess& pool, ListOptions options,
                                                         TimePoint deadline) {
  if (options.prefix.size() > kMaxShardNameBytes) {
    co_return std::set<std::string>();
  }
  NameScan scan(pool, kUnwrittenMarkerPrefix, options, /*lists_children=*/false, deadline);
  co_return co_await scan.Run();
}

Task<Status> VisitBoundShards(PoolAccess& pool, size_t max_visits_in_flight,
                              std::function<Task<Status>(std::string)> visit, TimePoint deadline) {
  for (ListOptions options{.limit = kMaxListLimit};;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await ListBoundShards(pool, options, deadline));
    const std::vector<std::string>& names = page.namespace_names;
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool.runtime, names.size(), max_visits_in_flight,
                               [&](size_t index) { return visit(names[index]); }));
    if (!page.is_truncated) {
      co_return Status();
    }
    options.start_after = names.back();
  }
}

}  // namespace deed
