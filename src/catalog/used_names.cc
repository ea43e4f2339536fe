#include "catalog/used_names.h"

#include <algorithm>

#include "catalog/mutated_namespaces.h"

namespace deed {

std::optional<std::vector<std::string>> GetUsedNames(const pb::Operation& operation,
                                                     std::string_view namespace_name) {
  std::vector<std::string> names;
  for (const pb::Mutation& mutation : operation.mutations()) {
    const bool is_source = mutation.source_namespace() == namespace_name;
    const bool is_target = mutation.target_namespace() == namespace_name;
    if ((is_source || is_target) &&
        (IsDrop(mutation) || IsTransfer(mutation) || mutation.type() == pb::Mutation::SNAPSHOT)) {
      return std::nullopt;
    }
    if (is_target) {
      names.push_back(mutation.target_name());
    }
    if (is_source && !UsesProperties(mutation)) {
      names.push_back(mutation.source_name());
      for (const pb::Mutation::Source& source : mutation.sources()) {
        names.push_back(source.name());
      }
    }
  }
  return names;
}

bool UnbindsNameBesideDrop(const pb::Operation& operation, const pb::Mutation& drop) {
  const auto has_prefix = [&](const std::string& name) {
    return name.starts_with(drop.source_name());
  };
  return std::ranges::any_of(operation.mutations(), [&](const pb::Mutation& mutation) {
    if (mutation.source_namespace() != drop.source_namespace()) {
      return false;
    }
    if (mutation.type() == pb::Mutation::CONCATENATE) {
      return std::ranges::any_of(mutation.sources(), has_prefix, &pb::Mutation::Source::name);
    }
    return (mutation.type() == pb::Mutation::RENAME || mutation.type() == pb::Mutation::REMOVE) &&
           has_prefix(mutation.source_name());
  });
}

}  // namespace deed
