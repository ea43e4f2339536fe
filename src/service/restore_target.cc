#include "service/restore_target.h"

#include <optional>
#include <utility>
#include <vector>

#include "base/names.h"
#include "service/identity_parts.h"
#include "service/restore.h"

namespace deed {

Status MakeOtherPartError(const RestoreRequest& request, std::string_view name) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "namespace {} has a part {} that the restored state lacks, or has with other "
                   "files or attributes; restore into an empty namespace, or keep the existing "
                   "parts",
                   QuoteText(request.to_namespace), QuoteText(name));
}

// NOLINTNEXTLINE(misc-no-recursion): each level halves the pairs.
Task<Status> CompareParts(NodeCore& core, const RestoreRequest& request,
                          std::span<const ExistingPart> pairs) {
  ResolveRequest sources{request.namespace_name, {}, request.timeout};
  ResolveRequest targets{request.to_namespace, {}, request.timeout};
  for (const auto& [source, target] : pairs) {
    if (source.manifest_id != target.manifest_id || source.ttl_ms != target.ttl_ms) {
      co_return MakeOtherPartError(request, target.name);
    }
    if (request.namespace_name != request.to_namespace || source.version != target.version) {
      sources.parts.push_back({source.name, source.version});
      targets.parts.push_back({target.name, target.version});
    }
  }
  if (sources.parts.empty()) {
    co_return Status();
  }
  const Result<ResolvedParts> expected = co_await core.ResolveParts(std::move(sources));
  if (expected.code() == StatusCode::kTooLarge && pairs.size() > 1) {
    DEED_CO_RETURN_IF_ERROR(co_await CompareParts(core, request, pairs.first(pairs.size() / 2)));
    co_return co_await CompareParts(core, request, pairs.subspan(pairs.size() / 2));
  }
  DEED_CO_RETURN_IF_ERROR(expected.status());
  DEED_CO_ASSIGN_OR_RETURN(const ResolvedParts found, co_await core.ResolveParts(targets));
  for (size_t index = 0; index < found.size(); ++index) {
    const std::optional<Part>& part = (*expected)[index];
    if (!part || !found[index] || part->attributes != found[index]->attributes) {
      co_return MakeOtherPartError(request, targets.parts[index].name);
    }
  }
  co_return Status();
}

Task<Status> CheckTargetParts(NodeCore& core, const RestoreRequest& request, PartIterator source,
                              PartIterator target, std::string min_name,
                              std::vector<uint64_t>* other_sequences) {
  std::vector<ExistingPart> pairs;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(min_name));
    if (existing == nullptr) {
      co_return co_await CompareParts(core, request, pairs);
    }
    DEED_CO_ASSIGN_OR_RETURN(const PartInfo* part, co_await source.SeekTo(existing->name));
    if (part == nullptr || part->name != existing->name) {
      co_return MakeOtherPartError(request, existing->name);
    }
    min_name = existing->name + '\0';
    if (other_sequences != nullptr && existing->sequence != part->sequence) {
      other_sequences->push_back(existing->sequence);
    }
    pairs.push_back({*part, *existing});
    if (pairs.size() == kPartsPerRestoreTransaction) {
      DEED_CO_RETURN_IF_ERROR(co_await CompareParts(core, request, pairs));
      pairs.clear();
    }
  }
}

Task<Status> RequireDataParts(Runtime& runtime, NodeCore& core, const RestoreRequest& request,
                              std::string revision, std::string identity_name) {
  PartIterator source(runtime, core, request.namespace_name,
                      {.prefix = kEngineDataPrefix, .revision = std::move(revision)},
                      request.timeout);
  PartIterator target(runtime, core, request.to_namespace, {.prefix = kEngineDataPrefix},
                      request.timeout);
  for (bool is_first = true; source.has_more_pages(); is_first = false) {
    const Result<std::vector<PartInfo>> page = co_await source.TakePage();
    // The view of the drop of a prefix does not show the other names, which that drop has left.
    if (is_first &&
        (page.code() == StatusCode::kExpired || page.code() == StatusCode::kInvalidArgument)) {
      break;
    }
    DEED_CO_RETURN_IF_ERROR(page.status());
    for (const PartInfo& part : *page) {
      DEED_CO_ASSIGN_OR_RETURN(const PartInfo* existing, co_await target.SeekTo(part.name));
      if (existing == nullptr || existing->name != part.name) {
        co_return MakeError(StatusCode::kPreconditionFailed,
                            "part {} makes the table readable, but namespace {} lacks part {}; "
                            "restore the other prefixes first, or pass the whole name of the "
                            "first part as the prefix to bind it in any case",
                            QuoteText(identity_name), QuoteText(request.to_namespace),
                            QuoteText(part.name));
      }
    }
  }
  co_return Status();
}

}  // namespace deed
