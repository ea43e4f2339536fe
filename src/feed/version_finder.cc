#include "feed/version_finder.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/errors.h"
#include "catalog/listing.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The pages of one group are sequential. A group of scattered names needs one for each name.
constexpr size_t kNamesPerVersionGroup = 16;
constexpr size_t kMaxVersionGroupsInFlight = 128;
constexpr size_t kListedPartsPerName = 8;

using VersionsByName = std::map<std::string, std::string, std::less<>>;

// `names` is sorted and not empty.
Task<Status> FindGroupVersions(FollowerLister& lister, const ResolveRequest& request,
                               std::span<const std::string> names, TimePoint deadline,
                               VersionsByName& versions) {
  const std::string prefix(names.front().begin(),
                           std::ranges::mismatch(names.front(), names.back()).in1);
  while (!names.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(
        const PartPage page,
        co_await lister.ListPage(request.namespace_name,
                                 {.prefix = prefix,
                                  .start_after = GetPrecedingName(names.front()),
                                  .limit = 1 + kListedPartsPerName * (names.size() - 1),
                                  .revision = request.revision},
                                 deadline));
    for (const PartInfo& part : page.parts) {
      if (std::ranges::binary_search(names, part.name)) {
        versions[part.name] = part.version;
      }
    }
    names = {
        page.is_truncated ? std::ranges::upper_bound(names, page.parts.back().name) : names.end(),
        names.end()};
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<std::optional<std::string>>>> FindVersions(Runtime& runtime,
                                                                   FollowerLister& lister,
                                                                   const ResolveRequest& request,
                                                                   TimePoint deadline) {
  std::vector<std::string> names;
  for (const PartSelector& selector : request.parts) {
    if (selector.version) {
      co_return MakeError(StatusCode::kInvalidArgument, "version and revision exclude each other");
    }
    names.push_back(selector.name);
  }
  std::ranges::sort(names);
  VersionsByName versions;
  const auto find_group = [&](size_t index) {
    const auto rest = std::span(names).subspan(index * kNamesPerVersionGroup);
    return FindGroupVersions(lister, request,
                             rest.first(std::min(rest.size(), kNamesPerVersionGroup)), deadline,
                             versions);
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      runtime, (names.size() + kNamesPerVersionGroup - 1) / kNamesPerVersionGroup,
      kMaxVersionGroupsInFlight, find_group));
  std::vector<std::optional<std::string>> result;
  for (const PartSelector& selector : request.parts) {
    const auto entry = versions.find(selector.name);
    result.push_back(entry == versions.end() ? std::nullopt : std::optional(entry->second));
  }
  co_return result;
}

}  // namespace deed
