#include "fsck/fsck_listing.h"

#include <utility>

#include "attempt/reader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr std::string_view kDigits = "0123456789abcdef";
constexpr int kMaxSplitCount = 2;
// A split costs up to a request per digit, so it follows only after about as many pages.
constexpr int kPagesBeforeSplit = 8;

void SplitRange(pb::ListingRange& range) {
  for (const char digit : kDigits) {
    const std::string prefix = range.prefix() + digit;
    const bool has_last_key = range.last_key().starts_with(prefix);
    if (has_last_key || prefix > range.last_key()) {
      pb::ListingRange& subrange = *range.add_subranges();
      subrange.set_prefix(prefix);
      subrange.set_last_key(has_last_key ? range.last_key() : "");
    }
  }
  range.set_is_complete(range.subranges().empty());
}

Task<Status> ListRange(FsckContext& context, pb::ListingRange& range, int split_count,
                       const PageVisitor& visit) {
  ListRequest request{.prefix = range.prefix(), .start_after = range.last_key()};
  for (int page_count = 1; !range.is_complete() && range.subranges().empty(); ++page_count) {
    DEED_CO_ASSIGN_OR_RETURN(ListReply page,
                             co_await ListPage(context.pool, request, context.GetDeadline()));
    const std::string last_key = page.objects.empty() ? range.last_key() : page.objects.back().key;
    DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(page.objects)));
    range.set_last_key(last_key);
    range.set_is_complete(page.continuation_token.empty());
    request.continuation_token = std::move(page.continuation_token);
    if (!range.is_complete() && page_count == kPagesBeforeSplit && split_count < kMaxSplitCount) {
      SplitRange(range);
    }
  }
  const auto list_subrange = [&](size_t index) {
    return ListRange(context, *range.mutable_subranges(static_cast<int>(index)), split_count + 1,
                     visit);
  };
  co_return co_await RunInParallel(context.pool.runtime, range.subranges_size(), kDigits.size(),
                                   list_subrange);
}

}  // namespace

Task<Status> ListInParallel(FsckContext& context, pb::ListingRange& range, PageVisitor visit) {
  co_return co_await ListRange(context, range, 0, visit);
}

}  // namespace deed
