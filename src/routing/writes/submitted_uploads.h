#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "deed/node.h"
#include "leader/epoch_tracker.h"
#include "leader/hold_table.h"
#include "routing/reads/sharded_reader.h"

namespace deed {

// The uploads that operations have used, and that their owners still keep. Their holds would keep
// the blobs of a removed part stored, so an erasure request ends them (S35).
class SubmittedUploads {
 public:
  using UploadKey = std::weak_ptr<StagedUpload>;

  struct OperationKey {
    std::string home;
    std::string id_bytes;
    std::string first_name;
    uint64_t mutation_digest = 0;
    uint64_t content_digest = 0;

    auto operator<=>(const OperationKey&) const = default;
  };

  SubmittedUploads(Runtime& runtime, EpochTracker& epochs, HoldTable& holds, ShardedReader& reader)
      : runtime_(runtime), epochs_(epochs), holds_(holds), reader_(reader) {}

  // These three ignore the null entries of `uploads`.
  void RecordSubmission(const std::vector<Upload>& uploads, const OperationKey& operation);
  // Reverts one RecordSubmission, whose call has certainly not executed the operation.
  void RemoveSubmission(const std::vector<Upload>& uploads, const OperationKey& operation);
  void RecordFinalOutcome(const std::vector<Upload>& uploads, const OperationKey& operation,
                          bool is_committed);

  // Returns true if a receipt with both digests proves that an operation with `upload` has
  // committed. An operation without blobs may be unknown here.
  Task<Result<bool>> IsCommitted(UploadKey upload);

  // Executes each erasure request, and reports it to the HoldTable. Runs until it is cancelled.
  Task<> Run();

 private:
  struct Entry {
    Epoch first_epoch = 0;  // The node's, at the first submission.
    bool is_committed = false;
    std::map<OperationKey, size_t> unresolved_operations;  // With their submission counts.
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
