#include "catalog/mutated_namespaces.h"

namespace deed {

bool IsCopy(const pb::Mutation& mutation) {
  return mutation.type() == pb::Mutation::CLONE || mutation.type() == pb::Mutation::SNAPSHOT;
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

}  // namespace deed
