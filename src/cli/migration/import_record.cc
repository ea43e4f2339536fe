#include "cli/migration/import_record.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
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

ImportRecord::ImportRecord(Node& node, std::string namespace_name,
                           std::chrono::milliseconds timeout)
    : node_(node),
      namespace_name_(std::move(namespace_name)),
      marker_namespace_(namespace_name_ < kMarkerNamespaces.front() ? kMarkerNamespaces.front()
                                                                    : kMarkerNamespaces.back()),
      marker_prefix_(ComputeShortDigest(namespace_name_) + '/'),
      timeout_(timeout) {}

// The markers are listed first, so they are not those of a share that has just started.
Status ImportRecord::ClearIfNamespaceIsEmpty() const {
  DEED_ASSIGN_OR_RETURN(
      const PartPage markers,
      node_.ListParts(marker_namespace_, {.prefix = marker_prefix_, .limit = 1}, timeout_));
  if (markers.parts.empty()) {
    return {};
  }
  DEED_ASSIGN_OR_RETURN(const PartPage page,
                        node_.ListParts(namespace_name_, {.limit = 1}, timeout_));
  if (!page.parts.empty()) {
    return {};
  }
  // The requirement is refused if another share has removed the markers meanwhile.
  const PartInfo& marker = markers.parts.front();
  DEED_ASSIGN_OR_RETURN(
      const Outcome outcome,
      node_.Commit({{Require{marker_namespace_, marker.name, marker.version},
                     Drop{marker_namespace_, marker_prefix_, /*is_permanent=*/true}},
                    std::nullopt,
                    timeout_}));
  return outcome.kind == OutcomeKind::kUnresolved
             ? MakeError(StatusCode::kUnavailable, "the drop in {} is unresolved: {}",
                         marker_namespace_, outcome.message)
             : Status();
}

Result<bool> ImportRecord::HasMarker(std::string_view name) const {
  const Result<Part> marker =
      node_.Resolve({marker_namespace_, GetMarkerName(name), std::nullopt, timeout_});
  DEED_RETURN_IF_ERROR(marker.code() == StatusCode::kNotFound ? Status() : marker.status());
  return marker.ok();
}

Result<Put> ImportRecord::CreateMarker(std::string_view name) const {
  DEED_ASSIGN_OR_RETURN(Upload upload, node_.CreatePartWriter(timeout_)->Finish());
  return Put{marker_namespace_, GetMarkerName(name), std::move(upload)};
}

std::string ImportRecord::GetMarkerName(std::string_view name) const {
  return marker_prefix_ + ComputeShortDigest(name);
}

}  // namespace deed
