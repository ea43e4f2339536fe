#pragma once

#include <compare>
#include <string>
#include <utility>

namespace deed {

// Identifies the unit of leadership, which has one binding, one sequence of terms and one state.
// Its name is that of a namespace, or of a child shard; see format/shard_name.h.
class ShardId {
 public:
  explicit ShardId(std::string namespace_name) : namespace_name_(std::move(namespace_name)) {}

  auto operator<=>(const ShardId&) const = default;

  const std::string& namespace_name() const { return namespace_name_; }

 private:
  std::string namespace_name_;
};

}  // namespace deed
