#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "cli/migration/part_pipeline.h"
#include "cli/migration/source_reader.h"
#include "deed/node.h"

namespace deed {

struct ImportOptions {
  std::string namespace_name;
  bool overwrites = false;  // Replaces a part whose content differs.
  bool verifies = false;    // Compares every part with a further read of its source.
  std::chrono::milliseconds timeout = kDefaultTimeout;
  SourceReadOptions reads;
};

// Makes a namespace have the parts of a source. It keeps no state of its own: the operation id of
// an imported part has a digest of its source's listing in place of random bits, so any later run
// on any machine recognizes the part without reading it.
class PartImporter {
 public:
  PartImporter(Node& node, Source& source, ImportOptions options)
      : node_(node), source_(source), options_(std::move(options)) {}

  // It is safe to repeat. Fails with kPreconditionFailed if the name has other content.
  // Thread-safe.
  Result<PartResult> ImportPart(const PlainPart& part) const;

 private:
  OperationId CreateOperationId(const PlainPart& part, uint64_t timestamp_ms) const;
  Result<Attributes> ReadPart(const PlainPart& part, FileSink& sink) const;
  // Returns a description of the first difference, or an empty string.
  Result<std::string> FindDifference(const PlainPart& part, const Part& stored) const;
  // Returns the new version.
  Result<std::string> CommitPart(const PlainPart& part,
                                 std::optional<std::string> if_version) const;
  Status VerifyVersion(const PlainPart& part, const std::string& version) const;

  Node& node_;
  Source& source_;
  const ImportOptions options_;
};

}  // namespace deed
