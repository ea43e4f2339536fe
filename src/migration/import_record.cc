#include "migration/import_record.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "copy/part_uploader.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kMarkersPerRemoval = 1000;
constexpr size_t kMaxRemovalsInFlight = 8;

// A marker outlasts the erasure of its part, so it does not contain the name.
std::string ComputeShortDigest(std::string_view text) {
  constexpr size_t kDigestBytes = 16;
  return EncodeHex(ViewBytes(ComputeSha256(text)).substr(0, kDigestBytes));
}

}  // namespace

std::string GetImportMarkerPrefix(std::string_view namespace_name) {
  return ComputeShortDigest(namespace_name) + '/';
}

ImportRecord::ImportRecord(const NodeClient& node, std::string namespace_name)
    : node_(node),
      namespace_name_(std::move(namespace_name)),
      marker_namespace_(namespace_name_ < kMarkerNamespaces.front() ? kMarkerNamespaces.front()
                                                                    : kMarkerNamespaces.back()),
      marker_prefix_(GetImportMarkerPrefix(namespace_name_)) {}

// The markers are listed first, so they are not those of a share that has just started.
Task<Status> ImportRecord::ForgetSourceIfNamespaceIsEmpty(
    std::function<Task<Status>(PartVisitor)> visit_source) const {
  std::map<std::string, std::string> marker_versions;
  const auto add_marker = [&](PartInfo marker) {
    marker_versions.emplace(std::move(marker.name), std::move(marker.version));
    return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await node_.VisitParts(marker_namespace_, {.prefix = marker_prefix_}, add_marker));
  DEED_CO_ASSIGN_OR_RETURN(const auto part, co_await node_.FindFirstPart(namespace_name_, {}));
  if (marker_versions.empty() || part) {
    co_return Status();
  }
  std::vector<std::vector<Mutation>> batches;
  const auto add_removal = [&](PlainPart source_part, Status /*error*/) -> Task<Status> {
    if (auto marker = marker_versions.extract(GetMarkerName(source_part.name))) {
      if (batches.empty() || batches.back().size() == kMarkersPerRemoval) {
        batches.emplace_back();
      }
      batches.back().emplace_back(
          Remove{marker_namespace_, marker.key(), marker.mapped(), /*ignore_missing=*/true});
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await visit_source(add_removal));
  // A batch is refused if another share has imported one of its names, after all its own removals.
  co_return co_await RunInParallel(
      node_.runtime(), batches.size(), kMaxRemovalsInFlight, [&](size_t index) -> Task<Status> {
        co_return (co_await node_.Commit(std::move(batches[index]))).status();
      });
}

Task<Result<std::optional<PartInfo>>> ImportRecord::FindFirstMarker() const {
  return node_.FindFirstPart(marker_namespace_, {.prefix = marker_prefix_});
}

Task<Result<bool>> ImportRecord::HasMarker(std::string_view name) const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker,
                           co_await node_.TryFindPart(marker_namespace_, GetMarkerName(name)));
  co_return marker.has_value();
}

Result<Put> ImportRecord::CreateMarker(std::string_view name) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(node_));
  return Put{marker_namespace_, GetMarkerName(name), std::move(upload)};
}

std::string ImportRecord::GetMarkerName(std::string_view name) const {
  return marker_prefix_ + ComputeShortDigest(name);
}

}  // namespace deed
