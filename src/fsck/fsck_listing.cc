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

Task<Status> ListRange(FsckContext& context, ListRequest request, int split_count,
                       const PageVisitor& visit) {
  std::string last_key = request.start_after;
  for (int page_count = 0; page_count < kPagesBeforeSplit || split_count == kMaxSplitCount;
       ++page_count) {
    DEED_CO_ASSIGN_OR_RETURN(ListReply page,
                             co_await ListPage(context.pool, request, context.GetDeadline()));
    DEED_CO_RETURN_IF_ERROR(co_await visit(page.objects));
    if (page.continuation_token.empty()) {
      co_return Status();
    }
    last_key = page.objects.empty() ? last_key : page.objects.back().key;
    request.continuation_token = std::move(page.continuation_token);
  }
  const auto list_digit = [&](size_t index) -> Task<Status> {
    ListRequest part{.prefix = request.prefix + kDigits[index]};
    if (last_key.starts_with(part.prefix)) {
      part.start_after = last_key;
    } else if (part.prefix < last_key) {
      co_return Status();
    }
    co_return co_await ListRange(context, std::move(part), split_count + 1, visit);
  };
  co_return co_await RunInParallel(context.pool.runtime, kDigits.size(), kDigits.size(),
                                   list_digit);
}

}  // namespace

Task<Status> ListInParallel(FsckContext& context, std::string prefix, PageVisitor visit) {
  co_return co_await ListRange(context, {.prefix = std::move(prefix)}, 0, visit);
}

}  // namespace deed
