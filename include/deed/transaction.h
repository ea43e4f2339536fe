// Mutations and their three outcomes.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "deed/operation_id.h"
#include "deed/options.h"
#include "deed/part.h"
#include "deed/part_writer.h"
#include "deed/properties.h"

namespace deed {

// Binds `name` to an upload: create-if-absent, unless `if_version` or `overwrite` is set.
struct Put {
  std::string namespace_name;
  std::string name;
  // Null stands for an upload that was lost, for example in a restart. The outcome is then that
  // of an earlier try with the same operation id, or a refusal with kUploadLost.
  Upload upload;
  std::optional<std::string> if_version = {};
  bool overwrite = false;
  Attributes attributes = {};
  // For create-if-absent: a present name causes no refusal, and keeps its part.
  bool ignore_existing = false;
  bool is_empty = false;  // Binds a part without files. `upload` must be null.
  // If positive, a server removes the part after this time, at most kMaxTtlMs. To renew it, put it
  // again with `if_version`. A copy of the part has the same TTL, from its own commit.
  std::chrono::milliseconds ttl = {};
  // For the copy of a table. If positive, it is the part's PartInfo::sequence, and its shard
  // assigns only higher ones afterwards. Nothing checks that it is unique.
  uint64_t sequence = 0;
  // Marks work that no client waits for, such as the output of a merge. Its commit takes longer,
  // but its bytes do not delay other publishes. It does not change the result.
  bool is_background = false;
};

struct Remove {
  std::string namespace_name;
  std::string name;
  std::optional<std::string> if_version = {};
  bool ignore_missing = false;  // A missing part causes no refusal.
};

// Changes nothing, but refuses the transaction unless the part exists and has `if_version`. Like a
// mutation, it involves the leader of its namespace.
struct Require {
  std::string namespace_name;
  std::string name;
  std::optional<std::string> if_version = {};
};

// Moves a part to an absent name. An empty `to_namespace` means `namespace_name`.
struct Rename {
  std::string namespace_name;
  std::string name;
  std::string to_name;
  std::string to_namespace = {};
  std::optional<std::string> if_version = {};
};

// Binds `to_name` to a version of the source that was current during the call, and copies no bytes.
// The name must be absent unless `overwrite` is set. An empty `to_namespace` means
// `namespace_name`.
struct Clone {
  std::string namespace_name;
  std::string name;
  std::string to_name;
  std::string to_namespace = {};
  std::optional<std::string> if_version = {};
  // Files to add or replace. A present but null upload was lost; see Put::upload.
  std::optional<Upload> upload = {};
  // Files of the source to leave out.
  std::vector<std::string> remove_paths = {};
  bool overwrite = false;
  std::optional<Attributes> attributes = {};  // Default: those of the source.
  // Selects this version of the source. It is missing unless it is current, or a view or a drop
  // retains it. It must be committed before this transaction.
  std::optional<std::string> version = {};
  bool ignore_missing = false;   // A missing source causes no refusal, and binds no name.
  bool ignore_existing = false;  // See Put::ignore_existing.
  uint64_t sequence = 0;         // See Put::sequence.
};

// Replaces the sources with one part, and copies no bytes. Files with equal paths are joined in the
// order of the sources, and the attributes are those of the first source. `to_name` must be absent
// or a source unless `overwrite` is set. An empty `to_namespace` means `namespace_name`.
struct Concatenate {
  struct Source {
    std::string name;
    std::optional<std::string> if_version = {};
  };

  std::string namespace_name;
  std::vector<Source> sources;
  std::string to_name;
  std::string to_namespace = {};
  bool overwrite = false;
};

// Removes every part of a namespace whose name starts with `prefix`. Unless `is_permanent` is set,
// the parts stay stored for the undo period, and Node::Restore can bring them back.
struct Drop {
  std::string namespace_name;
  std::string prefix = {};
  bool is_permanent = false;
  // Refuses the transaction with kVersionMismatch unless PartInfo::owner of each of those parts
  // starts with this text.
  std::string if_owner_prefix = {};
};

// Clones every part of a namespace, as of one instant, into the empty `to_namespace`. The parts
// keep their sequences. It is refused with kNotFound if the source is deleted, or has never had a
// part nor been the target of a snapshot.
struct Snapshot {
  std::string namespace_name;
  std::string to_namespace;
};

// Replaces all properties: create-if-absent, unless `if_version` or `overwrite` is set. It also
// creates a deleted namespace again. Outcome::parts gets their version, under an empty name.
struct SetProperties {
  std::string namespace_name;
  NamespaceProperties properties;
  std::optional<std::string> if_version = {};
  bool overwrite = false;
};

// Changes nothing, but refuses the transaction unless the namespace has properties, and those have
// `if_version`. A shard that another mutation uses checks this without a further request.
struct RequireProperties {
  std::string namespace_name;
  std::optional<std::string> if_version = {};
};

// A Drop of all parts that also removes the properties, and hides the name from listings. Until a
// SetProperties or a restore, a mutation that binds a name there is refused with kNotFound.
struct DeleteNamespace {
  std::string namespace_name;
  std::optional<std::string> if_version = {};  // Of the properties.
  bool is_permanent = false;
};

// Moves all parts and the properties to `to_namespace`, which must have neither, and deletes the
// source. Its time does not grow with the number of parts. They keep all fields but their versions.
// It is refused with kNotFound if the source is deleted or was never written. Outcome::parts gets
// the new version of the properties.
//
// The other mutations that use the two namespaces must be renames, exchanges, RequireProperties, or
// a SetProperties that follows them all.
struct RenameNamespace {
  std::string namespace_name;
  std::string to_namespace;
};

// The same in both directions. Both namespaces must exist.
struct ExchangeNamespaces {
  std::string namespace_name;
  std::string to_namespace;
};

using Mutation =
    std::variant<Put, Remove, Rename, Clone, Drop, Snapshot, Require, Concatenate, SetProperties,
                 RequireProperties, DeleteNamespace, RenameNamespace, ExchangeNamespaces>;

// The mutations apply in order, all or none.
struct Transaction {
  std::vector<Mutation> mutations;
  // Set it to retry an operation, or to find its outcome after a crash. Default: a new id.
  std::optional<OperationId> operation_id = {};
  // The outcome is kUnresolved if nothing is proven within this time.
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // For a derived operation id: the least timestamp that the id of an earlier try may have. If that
  // try's receipt may have been dropped, the outcome is kUnresolved with kBelowHorizon. A first try
  // that states its own timestamp saves the search of older receipts in the store.
  std::optional<uint64_t> min_try_time_ms = {};
  // Who commits, such as a user of the database: UTF-8 without NUL. It is stored with the outcome
  // and the changes. Default: "node:" and the server id.
  std::string principal = {};
};

// Returns the namespace that keeps the operation's receipt: the least one that it mutates.
std::string GetHomeNamespace(const std::vector<Mutation>& mutations);

// Returns the first name that `mutations` bind, remove or require in their home. Of a rename within
// the home, that is the target, and of a drop, the prefix. It is empty for a whole namespace.
std::string GetFirstName(const std::vector<Mutation>& mutations);

// OperationId::AlignWith for the home and the first name of `mutations`.
OperationId AlignOperationId(const OperationId& plain_id, const std::vector<Mutation>& mutations);

enum class OutcomeKind {
  kCommitted,   // Durable, and proven to be this operation's.
  kRefused,     // Proven never to take effect.
  kUnresolved,  // Not proven either way. Retry with the same operation id, wait, or abort.
};

enum class Reason {
  kNone,
  // Reasons of kRefused.
  kAlreadyExists,
  kNotFound,
  kVersionMismatch,
  kUploadLost,
  kAborted,
  kInvalidManifest,  // The files of a derived part would exceed a limit or collide.
  // Reasons of kUnresolved.
  kTimeout,
  kOverloaded,
  kBelowHorizon,  // The operation id is older than the receipts that the namespace keeps.
  kStoreError,    // The store denies access or holds an unreadable object; see the message.
  // A further reason of kRefused: the shard key's delimiter cannot change in a split namespace.
  kDelimiterInUse,
  kMemoryLimit,  // Refused: the manifests exceed the memory limit of the leader.
  kReadOnly,     // Refused: the S3 gateway cannot change a table of the DuckDB extension.
};

// Return snake_case names, such as "committed" and "already_exists".
std::string_view GetOutcomeName(OutcomeKind kind);
std::string_view GetReasonName(Reason reason);

struct BoundName {
  std::string namespace_name;
  std::string name;
  std::string version;
  uint64_t sequence = 0;  // See PartInfo::sequence.
};

// Identifies the stored object that proves an outcome.
struct Evidence {
  std::string segment_key;  // Relative to the pool.
  std::string attempt_id;   // Hexadecimal; stored in that segment.
};

struct [[nodiscard]] Outcome {
  OutcomeKind kind = OutcomeKind::kUnresolved;
  OperationId operation_id;
  // For kUnresolved: a namespace in which to wait or abort. Otherwise the home. Unless the id is
  // aligned, it is empty for kAborted, and for a wait or an abort after the receipt has expired.
  std::string home_namespace;
  // For kCommitted: the names bound by each Put, Rename, Clone, Concatenate and SetProperties, in
  // order. If `evidence` is unset, the receipt has expired, and these are the operation's remaining
  // parts in its home, by name.
  std::vector<BoundName> parts;
  Reason reason = Reason::kNone;
  std::string message;
  std::optional<Evidence> evidence;
  // For kBelowHorizon: new operations need an id with at least this timestamp.
  uint64_t horizon_ms = 0;
  // For a refusal that one mutation caused: its index in the transaction.
  std::optional<size_t> mutation_index = {};
  // For kUnresolved: the OperationRequest::first_name with which to wait or abort, if it is known.
  std::optional<std::string> first_name = {};
  // For kCommitted. Opaque. A read of the home namespace with this `min_revision` sees the commit.
  std::string revision = {};
  // Transaction::principal of the try that decided the outcome. It is empty without `evidence`,
  // for an abort, and for an operation that a version before 0.5 has executed.
  std::string principal = {};
};

}  // namespace deed
