#include "history/range_index.h"

namespace deed::history {
namespace {

// Inclusive.
std::string GetLowerBound(const Page& page) {
  return std::max(page.start_after + '\0', page.prefix);
}

// Exclusive. No UTF-8 name contains the byte 0xff.
std::string GetUpperBound(const Page& page) {
  return page.last_name ? *page.last_name + '\0' : page.prefix + '\xff';
}

}  // namespace

PageIndex::PageIndex(const HistoryIndex& index, std::span<const Page* const> pages) {
  for (const Page* page : pages) {
    bounds_.push_back(GetLowerBound(*page));
    bounds_.push_back(GetUpperBound(*page));
  }
  std::ranges::sort(bounds_);
  bounds_.erase(std::ranges::unique(bounds_).begin(), bounds_.end());
  nodes_.resize(2 * (bounds_.size() + 1));
  for (const Page* page : pages) {
    const Interval interval = index.GetInterval(page->event);
    size_t begin = FindLeaf(GetLowerBound(*page));
    for (size_t end = FindLeaf(GetUpperBound(*page)); begin < end; begin /= 2, end /= 2) {
      if (begin % 2 == 1) {
        nodes_[begin++].Insert(interval, page->event);
      }
      if (end % 2 == 1) {
        nodes_[--end].Insert(interval, page->event);
      }
    }
  }
}

size_t PageIndex::FindLeaf(std::string_view name) const {
  return (nodes_.size() / 2) + (std::ranges::upper_bound(bounds_, name) - bounds_.begin());
}

}  // namespace deed::history
