// Keeps the sequences of an import apart from the others in its namespace (S151).
#pragma once

#include <cstdint>

#include "migration/import.h"
#include "migration/import_record.h"
#include "migration/import_scope.h"
#include "migration/sequence_claims.h"

namespace deed {

struct ImportSequences {
  uint64_t offset = 0;        // The import adds it to each sequence of the export.
  uint64_t max_sequence = 0;  // Of the whole export, with `offset`.
};

// Returns true if `stored_sequence` is `source_sequence` plus a possible offset, which may be 0.
bool IsImportedSequence(uint64_t stored_sequence, uint64_t source_sequence);

// Compares the export `source` with the namespace. The offset is that of the latest decision for
// the exported table, or a higher one that its parts have there. If a part would then get the
// sequence of another, a new offset lifts all sequences of the export above those of the namespace.
// If that would change the order of the table's parts, it fails with kPreconditionFailed, unless
// `options` have `allows_reorder`. It claims the sequences, unless no part is left to bind.
Task<Result<ImportSequences>> PlanImportSequences(const NodeClient& node, Source& source,
                                                  const ImportRecord& record,
                                                  const ImportScope& scope,
                                                  const ImportOptions& options,
                                                  SequenceClaims& claims);

}  // namespace deed
