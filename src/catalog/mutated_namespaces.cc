#include "catalog/mutated_namespaces.h"

#include <algorithm>

namespace deed {

bool IsCopy(const pb::Mutation& mutation) {
  return mutation.type() == pb::Mutation::CLONE || mutation.type() == pb::Mutation::SNAPSHOT;
}

bool IsDrop(const pb::Mutation& mutation) {
  return mutation.type() == pb::Mutation::DROP ||
         mutation.type() == pb::Mutation::CONDITIONAL_DROP ||
         mutation.type() == pb::Mutation::DELETE_NAMESPACE;
}

bool UsesProperties(const pb::Mutation& mutation) {
  return mutation.type() == pb::Mutation::SET_PROPERTIES ||
         mutation.type() == pb::Mutation::REQUIRE_PROPERTIES ||
         mutation.type() == pb::Mutation::DELETE_NAMESPACE;
}

bool IsTransfer(const pb::Mutation& mutation) {
  return mutation.type() == pb::Mutation::RENAME_NAMESPACE ||
         mutation.type() == pb::Mutation::EXCHANGE_NAMESPACES;
}

bool MayDeleteNamespace(const pb::Operation& operation) {
  return std::ranges::any_of(operation.mutations(), [](const pb::Mutation& mutation) {
    return mutation.type() == pb::Mutation::DELETE_NAMESPACE || IsTransfer(mutation);
  });
}

std::set<std::string> GetNamespacesWithNewProperties(const pb::Operation& operation) {
  std::set<std::string> names;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (IsTransfer(mutation)) {
      names.insert({mutation.source_namespace(), mutation.target_namespace()});
    } else if (UsesProperties(mutation) && mutation.type() != pb::Mutation::REQUIRE_PROPERTIES) {
      names.insert(mutation.source_namespace());
    }
  }
  return names;
}

std::set<std::string> GetMutatedNamespaces(const pb::Operation& operation) {
  std::set<std::string> names;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (!mutation.source_namespace().empty() && !IsCopy(mutation)) {
      names.insert(mutation.source_namespace());
    }
    if (!mutation.target_namespace().empty()) {
      names.insert(mutation.target_namespace());
    }
  }
  return names;
}

bool UsesSeveralNamespaces(const pb::Operation& operation) {
  std::string_view first_name;
  for (const pb::Mutation& mutation : operation.mutations()) {
    for (const std::string_view name : {std::string_view(mutation.source_namespace()),
                                        std::string_view(mutation.target_namespace())}) {
      first_name = first_name.empty() ? name : first_name;
      if (!name.empty() && name != first_name) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace deed
