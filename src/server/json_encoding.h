// The JSON form of results, shared by the HTTP API and the command line.
#pragma once

#include "deed/node.h"
#include "server/json.h"

namespace deed {

Json EncodeResult(const Outcome& outcome);
Json EncodeResult(const VersionedProperties& versioned);
Json EncodeResult(const Part& part);
Json EncodeResult(const PartPage& page);
Json EncodeResult(const ResolvedParts& parts);
Json EncodeResult(const ChangePage& page);
Json EncodeResult(const NamespacePage& page);
Json EncodeResult(const NodeStatus& status);
Json EncodeResult(const CollectorStatus& status);
Json EncodeFleet(const std::vector<MemberStatus>& members, const CollectorStatus& collector);

// Each returns one line of JSON. Every mutation ends with an outcome, so that needs no tree.
std::string FormatResult(const Outcome& outcome);
template <typename T>
std::string FormatResult(const T& result) {
  return FormatJson(EncodeResult(result));
}

// Returns the approximate size of the JSON text of `outcome.parts`.
uint64_t EstimateResponseBytes(const Outcome& outcome);

}  // namespace deed
