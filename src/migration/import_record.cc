#include "migration/import_record.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "copy/part_uploader.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// A marker outlasts the erasure of its part, so it does not contain the name.
std::string ComputeShortDigest(std::string_view text) {
  constexpr size_t kDigestBytes = 16;
  return EncodeHex(ViewBytes(ComputeSha256(text)).substr(0, kDigestBytes));
}

}  // namespace

bool IsMarkerNamespace(std::string_view namespace_name) {
  return std::ranges::find(kMarkerNamespaces, namespace_name) != kMarkerNamespaces.end();
}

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
Task<Status> ImportRecord::ClearIfNamespaceIsEmpty() const {
  DEED_CO_ASSIGN_OR_RETURN(const auto marker, co_await FindFirstMarker());
  DEED_CO_ASSIGN_OR_RETURN(const auto part, co_await node_.FindFirstPart(namespace_name_, {}));
  if (!marker || part) {
    co_return Status();
  }
  // The requirement is refused if another share has removed the markers meanwhile.
  const Require requirement{marker_namespace_, marker->name, marker->version};
  const Drop drop{marker_namespace_, marker_prefix_, /*is_permanent=*/true};
  co_return (co_await node_.Commit({requirement, drop})).status();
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
