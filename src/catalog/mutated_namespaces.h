#pragma once

#include <set>
#include <string>

#include "format/peer.pb.h"

namespace deed {

// Returns true if `mutation` reads its source namespace without changing it.
bool IsCopy(const pb::Mutation& mutation);

// Includes the deletion of a namespace.
bool IsDrop(const pb::Mutation& mutation);

// Returns true for the mutations of the properties of one namespace.
bool UsesProperties(const pb::Mutation& mutation);

// Returns true for the rename of a namespace, and for an exchange.
bool IsTransfer(const pb::Mutation& mutation);

// Returns true if the operation has a deletion or a transfer.
bool MayDeleteNamespace(const pb::Operation& operation);

// Returns the namespaces whose properties `operation` replaces.
std::set<std::string> GetNamespacesWithNewProperties(const pb::Operation& operation);

// Returns the namespaces that `operation` changes. The first is its home.
std::set<std::string> GetMutatedNamespaces(const pb::Operation& operation);

// Returns true if `operation` changes or reads more than one namespace.
bool UsesSeveralNamespaces(const pb::Operation& operation);

}  // namespace deed
