#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cli/migration/import_record.h"
#include "cli/migration/part_pipeline.h"
#include "cli/migration/source_reader.h"
#include "deed/node.h"

namespace deed {

// What to do with a part that an earlier run has imported, and that the namespace no longer has.
enum class RemovedPartPolicy { kFail, kSkip, kImport };

struct ImportOptions {
  std::string namespace_name;
  bool overwrites = false;  // Replaces a part whose content differs.
  bool verifies = false;    // Compares every part with a further read of its source.
  RemovedPartPolicy removed_part_policy = RemovedPartPolicy::kFail;
  std::chrono::milliseconds timeout = kDefaultTimeout;
  SourceReadOptions reads;
};

// Makes a namespace have the parts of a source. The operation id of
// an imported part has a digest of its source's listing in place of random bits, so any later run
// on any machine recognizes the part without reading it.
class PartImporter {
 public:
  PartImporter(Node& node, Source& source, ImportOptions options)
      : node_(node), source_(source), options_(std::move(options)) {}

  // Call it before ImportPart.
  Status Start() const { return record_.ClearIfNamespaceIsEmpty(); }

  // It is safe to repeat. Fails with kPreconditionFailed if the name has other content, or was
  // removed after an import. Thread-safe.
  Result<PartResult> ImportPart(const PlainPart& part) const;

 private:
  OperationId CreateOperationId(const PlainPart& part, uint64_t timestamp_ms) const;
  Result<Attributes> ReadPart(const PlainPart& part, FileSink& sink) const;
  // Returns a description of the first difference, or an empty string.
  Result<std::string> FindDifference(const PlainPart& part, const Part& stored) const;
  // Returns true if `stored` has the content of `part`. Fails if it must not be replaced.
  Result<bool> IsUpToDate(const PlainPart& part, const Part& stored) const;
  Result<Put> UploadPart(const PlainPart& part, std::optional<std::string> if_version) const;
  Status CommitMutations(const PlainPart& part, std::vector<Mutation> mutations) const;

  Node& node_;
  Source& source_;
  const ImportOptions options_;
  const ImportRecord record_{node_, options_.namespace_name, options_.timeout};
};

}  // namespace deed
