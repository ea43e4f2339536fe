// The checks of single parts that can refuse a transaction.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>

#include "base/names.h"
#include "catalog/version.h"
#include "format/serialized_part.h"

namespace deed {

struct Refusal {
  pb::Receipt::Refusal reason;
  std::string message;
};

using MaybeRefusal = std::optional<Refusal>;

// The size of a request does not bound its copies: one large part can be copied many times.
class CopyBudget {
 public:
  explicit CopyBudget(size_t max_bytes) : max_bytes_(max_bytes) {}

  MaybeRefusal Spend(const SerializedPart& source) {
    spent_bytes_ += source.bytes().size();
    if (spent_bytes_ <= max_bytes_) {
      return std::nullopt;
    }
    return Refusal{pb::Receipt::INVALID_MANIFEST,
                   fmt::format("the copied manifests exceed the limit of {} bytes", max_bytes_)};
  }

 private:
  size_t max_bytes_;
  size_t spent_bytes_ = 0;
};

inline std::string DescribePart(const std::string& namespace_name, const std::string& name) {
  return fmt::format("part {} in namespace {}", QuoteText(name), QuoteText(namespace_name));
}

// Requires that `part` exists and has the version that `condition` names, if any.
MaybeRefusal CheckPresent(const PartPointer& part, const auto& condition,
                          const std::string& namespace_name, const std::string& name) {
  if (part == nullptr) {
    return Refusal{pb::Receipt::NOT_FOUND, DescribePart(namespace_name, name) + " does not exist"};
  }
  if (condition.has_if_version() && condition.if_version() != FormatVersion(part->version())) {
    return Refusal{pb::Receipt::VERSION_MISMATCH,
                   fmt::format("{} does not have version {}", DescribePart(namespace_name, name),
                               QuoteText(condition.if_version()))};
  }
  return std::nullopt;
}

}  // namespace deed
