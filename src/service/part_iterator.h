#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "node/node_core.h"
#include "runtime/timeout.h"

namespace deed {

// The parts of a namespace at one revision, in name order.
class PartIterator {
 public:
  // `timeout` bounds each page.
  PartIterator(Runtime& runtime, NodeCore& core, std::string namespace_name, ListOptions options,
               std::chrono::milliseconds timeout)
      : runtime_(runtime),
        core_(core),
        namespace_name_(std::move(namespace_name)),
        timeout_(ClampTimeout(timeout)),
        options_(std::move(options)) {}

  // Returns the first part whose name is at least `name`, or null. It is valid until the next call.
  Task<Result<const PartInfo*>> SeekTo(std::string name) {
    while (true) {
      for (; index_ < page_.parts.size(); ++index_) {
        if (page_.parts[index_].name >= name) {
          co_return &page_.parts[index_];
        }
      }
      if (!page_.is_truncated) {
        co_return nullptr;
      }
      DEED_CO_RETURN_IF_ERROR(co_await ReadNextPage());
    }
  }

  // Returns the next page, which is empty at the end.
  Task<Result<std::vector<PartInfo>>> TakePage() {
    if (page_.is_truncated) {
      DEED_CO_RETURN_IF_ERROR(co_await ReadNextPage());
    }
    co_return std::exchange(page_.parts, {});
  }

  bool has_more_pages() const { return page_.is_truncated; }

 private:
  Task<Status> ReadNextPage() {
    co_await Sleep(runtime_, Duration::zero());  // A local leader answers without suspending.
    DEED_CO_ASSIGN_OR_RETURN(
        page_, co_await core_.ListParts(namespace_name_, options_, runtime_.GetTime() + timeout_));
    options_.page_token = page_.next_page_token;
    index_ = 0;
    co_return Status();
  }

  Runtime& runtime_;
  NodeCore& core_;
  const std::string namespace_name_;
  const Duration timeout_;
  ListOptions options_;
  PartPage page_{.parts = {}, .is_truncated = true};
  size_t index_ = 0;
};

}  // namespace deed
