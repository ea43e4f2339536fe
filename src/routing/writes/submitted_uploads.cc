#include "routing/writes/submitted_uploads.h"

#include <algorithm>
#include <utility>

#include "data/staged_upload.h"
#include "routing/outcomes/outcome_decoding.h"
#include "routing/writes/operation_encoding.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxUploadLookupsInFlight = 16;
constexpr Duration kLookupTimeout = 30s;
constexpr Duration kRetryDelay = 1s;

// Returns the content digest of an operation whose only upload is `upload`.
Task<Result<uint64_t>> ComputeSoleContentDigest(Upload upload, TimePoint deadline) {
  if (upload == nullptr) {
    co_return Status(StatusCode::kNotFound, "the upload was released");
  }
  DEED_CO_ASSIGN_OR_RETURN(const StagedContent* staged, co_await upload->WaitForContent(deadline));
  pb::Operation operation;
  operation.add_mutations()->mutable_content()->set_manifest_id(staged->content.manifest_id());
  co_return ComputeContentDigest(operation);
}

}  // namespace

void SubmittedUploads::RecordSubmission(const std::vector<Upload>& uploads,
                                        const OperationKey& operation) {
  if (entries_.size() > 2 * pruned_size_) {
    std::erase_if(entries_, [](const auto& entry) { return entry.first.expired(); });
    pruned_size_ = entries_.size();
  }
  for (const Upload& upload : uploads) {
    if (upload == nullptr) {
      continue;
    }
    Entry& entry =
        entries_.try_emplace(upload, Entry{.first_epoch = epochs_.epoch()}).first->second;
    if (!entry.is_committed) {
      ++entry.unresolved_operations[operation];
    }
  }
}

void SubmittedUploads::RemoveSubmission(const std::vector<Upload>& uploads,
                                        const OperationKey& operation) {
  for (const Upload& upload : uploads) {
    if (const auto entry = entries_.find(upload); entry != entries_.end()) {
      auto& counts = entry->second.unresolved_operations;
      if (const auto count = counts.find(operation);
          count != counts.end() && --count->second == 0) {
        counts.erase(count);
      }
    }
  }
}

void SubmittedUploads::RecordFinalOutcome(const std::vector<Upload>& uploads,
                                          const OperationKey& operation, bool is_committed) {
  for (const Upload& upload : uploads) {
    if (const auto entry = entries_.find(upload); entry != entries_.end()) {
      entry->second.unresolved_operations.erase(operation);
      entry->second.is_committed = entry->second.is_committed || is_committed;
    }
  }
}

Task<Result<bool>> SubmittedUploads::IsCommitted(UploadKey upload) {
  const auto found = entries_.find(upload);
  const Entry entry = found == entries_.end() ? Entry() : found->second;
  for (const auto& [operation, submission_count] : entry.unresolved_operations) {
    uint64_t content_digest = operation.content_digest;
    if (content_digest == 0) {  // Not all contents of the submission were known.
      DEED_CO_ASSIGN_OR_RETURN(
          content_digest, co_await ComputeSoleContentDigest(upload.lock(), runtime_.GetTime()));
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Reply reply,
        co_await reader_.FindOutcome(operation.home, {operation.id_bytes, operation.first_name},
                                     runtime_.GetTime() + kLookupTimeout));
    if (const pb::Receipt& receipt = reply.receipt();
        receipt.refusal() == pb::Receipt::NONE &&
        receipt.mutation_digest() == operation.mutation_digest &&
        receipt.content_digest() == content_digest) {
      co_return true;
    }
  }
  co_return entry.is_committed;
}

Task<> SubmittedUploads::Run() {
  for (uint64_t executed_number = 0;;) {
    co_await epochs_.WaitForErasureRequest(executed_number, kNoDeadline);
    const uint64_t number = epochs_.erasure_request_number();
    if (number == 0 || (co_await RevokeCommittedUploads(epochs_.erasure_view_epoch())).ok()) {
      executed_number = number;
      holds_.RecordExecutedErasure(number);
    } else {
      co_await Sleep(runtime_, kRetryDelay);
    }
  }
}

// No part of an upload that was first submitted in `min_kept_epoch` or later precedes the erasure.
Task<Status> SubmittedUploads::RevokeCommittedUploads(Epoch min_kept_epoch) {
  std::vector<std::pair<UploadKey, Entry>> entries;
  std::ranges::copy_if(entries_, std::back_inserter(entries), [&](const auto& entry) {
    return !entry.first.expired() && entry.second.first_epoch < min_kept_epoch;
  });
  co_return co_await RunInParallel(
      runtime_, entries.size(), kMaxUploadLookupsInFlight,
      [&](size_t index) { return RevokeIfCommitted(entries[index].first, entries[index].second); });
}

Task<Status> SubmittedUploads::RevokeIfCommitted(UploadKey key, Entry entry) {
  for (const auto& [operation, submission_count] : entry.unresolved_operations) {
    if (entry.is_committed || key.expired()) {
      break;
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Reply reply,
        co_await reader_.FindOutcome(operation.home, {operation.id_bytes, operation.first_name},
                                     runtime_.GetTime() + kLookupTimeout));
    // Below the horizon, nothing proves a commit (S14). The upload then stays staged, and the
    // erasure reports its chunks.
    entry.is_committed =
        reply.code() == pb::Reply::OK && reply.receipt().refusal() == pb::Receipt::NONE &&
        MatchesDigests(reply.receipt(), operation.mutation_digest, operation.content_digest);
  }
  const Upload upload = entry.is_committed ? key.lock() : nullptr;
  if (upload == nullptr) {
    co_return Status();
  }
  // Another node may have committed the operation while these transfers continue.
  const Result<const StagedContent*> content = co_await upload->WaitForContent(runtime_.GetTime());
  if (!content.ok()) {
    co_return IsTransient(content.code()) ? content.status() : Status();
  }
  for (const std::unique_ptr<Hold>& hold : (*content)->holds) {
    holds_.Revoke(*hold);
  }
  entries_.erase(key);
  co_return Status();
}

}  // namespace deed
