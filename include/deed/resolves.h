// A resolve of many names in one call.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "deed/options.h"
#include "deed/part.h"

namespace deed {

struct PartSelector {
  std::string name;
  // Selects this version, even if it was replaced. Default: the current version.
  std::optional<std::string> version = {};
};

struct ResolveRequest {
  std::string namespace_name;
  std::vector<PartSelector> parts;  // At most kMaxResolvedPartCount.
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // The revision of a listing or a view: selects the versions of that instant. No selector may have
  // a version then.
  std::string revision = {};
  std::string min_revision = {};  // See PartRequest::min_revision.
};

// One entry for each PartSelector. An unset one is proven absence.
using ResolvedParts = std::vector<std::optional<Part>>;

}  // namespace deed
