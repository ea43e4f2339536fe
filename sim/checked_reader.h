#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "sim/context.h"

namespace deed::sim {

history::ObservedPart ConvertPart(const PartInfo& info);
pb::RevisionToken DecodeRevision(const std::string& text);

// The read calls of one node. Each is recorded in the history, and its result is checked against
// the oracle.
class CheckedReader {
 public:
  CheckedReader(Context& context, SimNode& node) : context_(context), node_(node) {}

  Task<Result<Part>> Resolve(PartRequest request);
  // Requires that `request` selects no version.
  Task<> ResolveParts(ResolveRequest request);

  // Resolves the version of `part`, which may have been replaced.
  Task<Result<Part>> ResolveVersion(Part part, std::chrono::milliseconds timeout);

  // Reads all files of `part`, and sometimes a random range of one.
  Task<Status> ReadPart(Part part, std::chrono::milliseconds timeout);

  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options,
                                   std::chrono::milliseconds timeout);
  // These pass the revision of `commit` as `min_revision`. The history has them as calls that have
  // started with that commit (S148).
  Task<> ResolveAfterCommit(CommitRevision commit, std::string name,
                            std::chrono::milliseconds timeout);
  Task<> ListAfterCommit(CommitRevision commit, std::chrono::milliseconds timeout);
  // Reads the next page of one of the open listings, which any node may have started.
  Task<> ContinueListing(std::chrono::milliseconds timeout);
  Task<> ListNamespaces(std::chrono::milliseconds timeout);

 private:
  // `part` is null for an absent name.
  void CheckResolve(const std::string& namespace_name, const std::string& name, int64_t start_ns,
                    const Part* part);
  void CheckListing(const std::string& namespace_name, const ListOptions& options, int64_t start_ns,
                    const PartPage& page);
  Task<> ReadRandomRange(const Part& part, const FileMap& files, std::chrono::milliseconds timeout);
  // Checks a read error that claims nothing about the pool's contents.
  void CheckFailure(std::string_view call_name, const Status& error);
  void CheckVersionFailure(const Part& part, const Status& error);
  // Keeps the states of `listing` that match `page`, and queues the listing if it has more pages.
  void CheckPage(OpenListing listing, const PartPage& page);
  void CheckPageFailure(OpenListing listing, const Status& error);
  bool MayMoveHaveExpired(const std::string& namespace_name, const std::string& version);
  bool MayFormerRunsHaveExpired(const OpenListing& listing);
  bool MayHaveExpired(const std::string& namespace_name, const std::string& version);

  Context& context_;
  SimNode& node_;
};

}  // namespace deed::sim
