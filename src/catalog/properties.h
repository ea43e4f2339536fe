// The properties of a namespace (S141), and the mutations that use them. No I/O.
#pragma once

#include <optional>
#include <string>

#include "catalog/draft.h"
#include "catalog/refusal.h"
#include "deed/properties.h"
#include "format/peer.pb.h"

namespace deed {

// Sets no version.
pb::Properties EncodeProperties(const NamespaceProperties& properties);

// Returns nullopt if the namespace has no properties or is deleted.
std::optional<VersionedProperties> DecodeProperties(const pb::Properties& stored);

// Returns no bytes if the namespace has never had properties. A deletion has a version.
std::string FormatPropertiesVersion(const pb::Properties& stored);

// Returns true for the message of a refusal that a deleted or renamed namespace has caused.
bool DescribesDeletedNamespace(std::string_view message);

// Returns the message for a `stored` that DecodeProperties rejects.
std::string DescribeAbsentProperties(const std::string& namespace_name,
                                     const pb::Properties& stored);

// Returns `stored` without the attributes, which no condition needs.
pb::Properties SummarizeProperties(const pb::Properties& stored);

// Returns the time at which a rename or an exchange has last replaced the parts of the namespace,
// or 0. For a transfer of format version 4, it may be later.
uint64_t GetTransferTimeMs(const pb::Properties& stored);

// Makes `change`, which has `is_relocation`, replace the properties among `parts`.
void ReplaceProperties(const PartTable& parts, const pb::Properties& properties, Change& change);

// Checks the condition of a mutation for which UsesProperties holds, and changes the properties of
// `draft`. The caller drops the parts of a deletion.
MaybeRefusal ApplyToProperties(const pb::Operation& operation, int mutation_index, Draft& draft);

// Checks the conditions of a mutation for which IsTransfer holds, and moves the properties.
MaybeRefusal ApplyTransfer(const pb::Operation& operation, int mutation_index, Draft& source,
                           Draft& target);

// The refusal for the source of a snapshot or a transfer that does not exist.
Refusal RefuseAbsentNamespace(const std::string& namespace_name);

// Refuses to bind a name in a deleted namespace.
MaybeRefusal CheckNotDeleted(const std::string& namespace_name, const Draft& draft);

// An object that SQL has not written would make a table of the DuckDB extension unreadable.
MaybeRefusal CheckGatewayMayChange(const std::string& namespace_name, const Draft& draft);

}  // namespace deed
