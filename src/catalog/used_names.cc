#include "catalog/used_names.h"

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

}  // namespace deed
