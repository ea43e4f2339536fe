#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "deed/node.h"
#include "leader/epoch_tracker.h"
#include "leader/hold_table.h"
#include "routing/sharded_reader.h"

namespace deed {

// The uploads that operations have used, and that their owners still keep. Their holds would keep
// the blobs of a removed part stored, so an erasure request ends them (S35).
class SubmittedUploads {
 public:
  using OperationKey = std::pair<std::string, std::string>;  // The home and the bytes of the id.

  SubmittedUploads(Runtime& runtime, EpochTracker& epochs, HoldTable& holds, ShardedReader& reader)
      : runtime_(runtime), epochs_(epochs), holds_(holds), reader_(reader) {}

  // Both ignore the null entries of `uploads`.
  void RecordSubmission(const std::vector<Upload>& uploads, const OperationKey& operation);
  void RecordFinalOutcome(const std::vector<Upload>& uploads, const OperationKey& operation,
                          bool is_committed);

  // Executes each erasure request, and reports it to the HoldTable. Runs until it is cancelled.
  Task<> Run();

 private:
  using UploadKey = std::weak_ptr<StagedUpload>;

  struct Entry {
    Epoch first_epoch = 0;  // The node's, at the first submission.
    bool is_committed = false;
    std::set<OperationKey> unresolved_operations;
  };

  Task<Status> RevokeCommittedUploads(Epoch min_kept_epoch);
  Task<Status> RevokeIfCommitted(UploadKey key, Entry entry);

  Runtime& runtime_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  ShardedReader& reader_;
  std::map<UploadKey, Entry, std::owner_less<>> entries_;
  size_t pruned_size_ = 0;  // Of `entries_`, after the last removal of the destroyed uploads.
};

}  // namespace deed
