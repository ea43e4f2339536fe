// The phase of a backup that copies bytes. It changes no namespace of the backup. It needs no fence
// either, since a staged name determines its content, so any process may stage any part (S160).
#pragma once

#include <functional>
#include <span>
#include <string>

#include "backup/namespace_plan.h"
#include "copy/part_pipeline.h"

namespace deed {

struct StagingJob {
  std::string namespace_name;
  AddedPart* part = nullptr;
};

// One Task calls the methods. The first error ends the pipeline, and the destructor cancels it.
class StagingPipeline {
 public:
  // `process_id` differs from that of every other pipeline for `destination`. For `on_tick`, see
  // PartPipeline::Handlers.
  StagingPipeline(const NodeClient& source, const NodeClient& destination, std::string process_id,
                  PipelineOptions options, std::function<Task<Status>()> on_tick = nullptr);

  // Copies each part to its staged name, unless that exists, and then sets its `staged`. It binds
  // that name only after it has compared the copy with the source's manifest, and has read back
  // the files that it has uploaded. `jobs` must outlive the pipeline, or their results.
  Task<Status> AddJobs(std::span<const StagingJob> jobs);
  // See PartPipeline.
  Task<Status> Poll() { return pipeline_.Poll(); }
  Task<Status> Finish() { return pipeline_.Finish(); }

 private:
  // It is safe to repeat.
  Task<Result<StagedCopy>> StagePart(const StagingJob& job);
  // Returns a Clone of the base of `added`, and leaves only the other files in `uploaded`. Returns
  // a Put if the base has no file of `uploaded`. The mutation lacks its upload.
  Task<Result<Mutation>> PlanCopy(const AddedPart& added, const std::string& name, Part& uploaded);
  Task<Result<Part>> WriteCopy(Mutation mutation, const Part& uploaded, const std::string& name);
  Task<Status> VerifyCopy(const Part& uploaded, Part copy);

  const NodeClient& source_;
  const NodeClient& pool_;
  const std::string process_id_;
  Runtime& runtime_ = source_.runtime();
  PartPipeline pipeline_;  // Last, since its jobs use the other members.
};

// Returns what a clone of `part` copies.
uint64_t CountManifestBytes(const Part& part);

// Returns true if each part of `jobs` has its `staged`.
bool AreAllStaged(std::span<const StagingJob> jobs);

// A marker has no content, so the switch clones all those of `plan` from one staged part.
Task<Status> StageImportMarkers(const Destination& destination, const NamespacePlan& plan);

}  // namespace deed
