// What a table stores so that the undo of a drop can show that its rows have not returned (S175).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "format/peer.pb.h"
#include "format/shards.pb.h"

namespace deed {

class NamespaceState;

inline constexpr int kMaxFormerNameCount = 8;
// Differs from the digest of every state.
inline constexpr uint64_t kUnknownStateDigest = 1;
// The `restored_state_digest` of the fence of an import, which tells its own parts from those of
// other copies by it (S104).
inline constexpr uint64_t kImportStateDigest = 2;
// That of a repair which has discarded records. It too differs from the digest of every state.
inline constexpr uint64_t kRepairStateDigest = 3;

// Returns the `state_digest` of `operation` for the restore history, by namespace. Any copy that
// keeps its sequences, such as a snapshot or the import of an export, counts as the restore of an
// unknown state.
std::map<std::string_view, uint64_t> GetRestoredStateDigests(const pb::Operation& operation);

// Returns the version index of the latest restore of another state, or 0.
uint64_t FindOtherRestoreIndex(const pb::RestoreHistory& history, uint64_t state_digest);

// Records that a restore of the state with `state_digest` has bound a part at version `index`.
// Repeating an earlier call has no effect.
void RecordRestore(uint64_t index, uint64_t state_digest, pb::RestoreHistory& history);
void MergeRestoreHistory(const pb::RestoreHistory& later, pb::RestoreHistory& history);

// Includes the intents of the shard, which may be committed, as restores after all its positions.
pb::RestoreHistory ReadRestoreHistory(const NamespaceState& state);

// Returns true if one of `histories`, which are by shard number, has a restore of another state
// than that with `state_digest` after `revision`.
bool HasOtherRestoreAfter(const std::vector<pb::RestoreHistory>& histories,
                          const pb::RevisionToken& revision, uint64_t state_digest);

// Gives `arrived`, the properties of a table after a transfer, the names of that table. Before, it
// had `departed` and the version indexes up to `max_index` in `source_namespace`.
void RecordFormerName(const pb::Properties& departed, const std::string& source_namespace,
                      uint64_t max_index, pb::Properties& arrived);

// Returns the names that the table with `properties` in `namespace_name` has had since it was in
// `earlier_namespace` at version `index`, including both. Returns none if that was another table,
// or may have been.
std::vector<pb::Properties::FormerName> FindNamesSince(const pb::Properties& properties,
                                                       const std::string& namespace_name,
                                                       const std::string& earlier_namespace,
                                                       uint64_t index);

}  // namespace deed
