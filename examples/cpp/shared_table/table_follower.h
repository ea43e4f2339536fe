// A server's copy of the list of a table's parts: one listing, and then the change feed.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "deed/node.h"

namespace shared_table {

// Returns the parts of `revision`. If that is empty, lists the current revision and sets it.
inline deed::Result<std::vector<deed::PartInfo>> ListRevision(deed::Node& node,
                                                              const std::string& table,
                                                              std::string& revision) {
  std::vector<deed::PartInfo> parts;
  deed::ListOptions options;
  options.revision = revision;
  do {
    const deed::Result<deed::PartPage> page = node.ListParts(table, options);
    if (!page.ok()) {
      return page.status();
    }
    parts.insert(parts.end(), page->parts.begin(), page->parts.end());
    revision = page->revision;
    options.page_token = page->next_page_token;
  } while (!options.page_token.empty());
  return parts;
}

class TableFollower {
 public:
  TableFollower(deed::Node& node, std::string table) : node_(node), table_(std::move(table)) {}

  // Waits up to a second for changes, and applies them. Call it on one thread at a time. After an
  // error, the parts are still those of one revision, and the next call continues from there.
  deed::Status ApplyChanges() {
    if (revision_.empty()) {
      return ReloadParts();
    }
    const deed::Result<deed::ChangePage> page =
        node_.ReadChanges({table_, revision_, std::chrono::seconds(1)});
    if (!page.ok()) {
      return page.code() == deed::StatusCode::kExpired ? ReloadParts() : page.status();
    }
    // One lock covers whole transactions, so no query sees half of a merge.
    const std::lock_guard lock(mutex_);
    for (const deed::ChangeEntry& change : page->changes) {
      for (const deed::RemovedPart& part : change.removed) {
        parts_.erase(part.name);
      }
      for (const deed::PartInfo& part : change.added) {
        parts_[part.name] = part;
      }
    }
    revision_ = page->revision;
    return {};
  }

  // Returns the parts of one recent revision, without a request. Thread-safe.
  std::vector<deed::PartInfo> GetParts() const {
    const std::lock_guard lock(mutex_);
    std::vector<deed::PartInfo> parts;
    parts.reserve(parts_.size());
    for (const auto& [name, part] : parts_) {
      parts.push_back(part);
    }
    return parts;
  }

 private:
  deed::Status ReloadParts() {
    std::string revision;
    const auto parts = ListRevision(node_, table_, revision);
    if (!parts.ok()) {
      return parts.status();
    }
    const std::lock_guard lock(mutex_);
    parts_.clear();
    for (const deed::PartInfo& part : *parts) {
      parts_[part.name] = part;
    }
    revision_ = revision;
    return {};
  }

  deed::Node& node_;
  const std::string table_;
  std::string revision_;
  mutable std::mutex mutex_;
  std::map<std::string, deed::PartInfo> parts_;
};

}  // namespace shared_table
