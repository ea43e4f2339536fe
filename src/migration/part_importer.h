#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "migration/import.h"
#include "migration/import_record.h"
#include "migration/import_sequences.h"

namespace deed {

// Imports single parts. The operation id of an imported part has a digest of its source's listing
// in place of random bits, so any later run on any machine recognizes the part without reading it.
class PartImporter {
 public:
  // The arguments must outlive the importer.
  PartImporter(const NodeClient& node, Source& source, const ImportOptions& options,
               PartPipeline& pipeline)
      : node_(node), source_(source), options_(options), pipeline_(pipeline) {}

  // Call it before ImportPart.
  Task<Status> Start();

  // Takes the properties of the source, before ImportPart. A namespace that has properties keeps
  // them, since a repeated import must not undo their change.
  Task<Status> PlanProperties(std::optional<NamespaceProperties> properties);
  // ImportPart calls it before it binds a part, so an import that binds none changes nothing.
  Task<Status> CommitProperties();

  // Call it after the last ImportPart has ended.
  Task<Status> ReleaseSequences() { return claims_.ReleaseClaims(); }

  const ExportSummary& export_summary() const { return scope_.summary; }

  // It is safe to repeat. Fails with kPreconditionFailed if the name has other content, or may have
  // been removed after an import.
  Task<Result<PartResult>> ImportPart(const PlainPart& part);

 private:
  // Returns true if an absent name is skipped, and false if it is imported.
  Task<Result<bool>> IsAbsentNameSkipped(const std::string& name, bool has_marker) const;
  Task<Status> ReadTable();
  // Precedes the first marker of a part, so an import that binds none changes nothing.
  Task<Status> CommitTableMarker();
  // Fails if the parts must not be bound under the properties that were read last.
  Status CheckAttributes() const;
  OperationId CreateOperationId(const PlainPart& part, uint64_t timestamp_ms) const;
  // Returns the attributes that the part should have.
  Task<Result<Attributes>> ReadPart(const PlainPart& part,
                                    std::vector<BatchConsumer> consumers) const;
  // Returns a description of the first difference, or an empty string.
  Task<Result<std::string>> FindDifference(const PlainPart& part, const Part& stored) const;
  // Returns true if `stored` has the content of `part`. Fails if it must not be replaced.
  Task<Result<bool>> IsUpToDate(const PlainPart& part, const Part& stored) const;
  Task<Result<Put>> UploadPart(const PlainPart& part) const;
  Task<Status> CommitMutations(const PlainPart& part, std::vector<Mutation> mutations,
                               std::shared_ptr<const pb::DropFence> fence);

  const NodeClient& node_;
  Source& source_;
  const ImportOptions& options_;
  PartPipeline& pipeline_;
  ImportRecord record_{node_, options_.namespace_name};
  SequenceClaims claims_{node_, record_};
  ImportScope scope_{options_.selection.share};
  bool is_export_ = false;
  ImportSequences sequences_;
  std::optional<NamespaceProperties> source_properties_;
  ImportRecord::TableState table_;  // Each put has its fence.
  bool has_table_marker_ = false;
  bool has_arrival_marker_ = false;
  bool was_namespace_empty_ = false;
  // Every name that was ever imported has a marker. Otherwise this run writes no table marker,
  // and marks only the names that it binds.
  bool is_record_complete_ = false;
};

}  // namespace deed
