// Finds the parts of a source: by the index if it is an export, and otherwise by its directories.
#pragma once

#include <cstddef>
#include <functional>
#include <limits>
#include <optional>
#include <string>

#include "copy/plain_part.h"
#include "deed/properties.h"
#include "migration/selection.h"
#include "migration/source.h"

namespace deed {

// With this depth, every file is a part.
inline constexpr size_t kObjectDepth = std::numeric_limits<size_t>::max();

// Unless `error` is ok, it tells why the part cannot be imported, and only its name is valid.
using PartVisitor = std::function<Task<Status>(PlainPart part, Status error)>;

// Is called before the first part, if the source is an export.
using PropertyVisitor = std::function<Task<Status>(std::optional<NamespaceProperties>)>;

struct ExportSummary {
  std::string id;              // Empty for an export of version 0.3.
  bool lacks_indexes = false;  // Some shares are on other disks, or are unfinished.
  bool has_prefix = false;
  bool has_shares = false;
  std::string table_id = {};  // The pool id, if it is known, and the namespace.
};

// Returns the defaults if `source` is no export.
Task<Result<ExportSummary>> SummarizeExport(Runtime& runtime, Source& source);

// Visits the parts of `selection` until `visit` fails. Each directory at `part_depth` is a part,
// and so is each file above that depth.
Task<Status> VisitSourceParts(Runtime& runtime, Source& source, size_t part_depth,
                              const Selection& selection, bool checks_md5, PartVisitor visit,
                              PropertyVisitor visit_properties = nullptr);

}  // namespace deed
