#pragma once

#include <set>
#include <string>

#include "format/peer.pb.h"

namespace deed {

// Returns true if `mutation` reads its source namespace without changing it.
bool IsCopy(const pb::Mutation& mutation);

// Includes the deletion of a namespace.
bool IsDrop(const pb::Mutation& mutation);

bool UsesProperties(const pb::Mutation& mutation);

// Returns the namespaces that `operation` changes. The first is its home.
std::set<std::string> GetMutatedNamespaces(const pb::Operation& operation);

// Returns true if `operation` changes or reads more than one namespace.
bool UsesSeveralNamespaces(const pb::Operation& operation);

}  // namespace deed
