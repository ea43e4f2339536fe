// Conversion of public transactions to operations.
#pragma once

#include <string>
#include <vector>

#include "deed/transaction.h"
#include "format/peer.pb.h"

namespace deed {

class Caller;
class RequestTrace;

struct EncodedTransaction {
  // Has its mutations and their digest, but no contents, id or owner.
  pb::Operation operation;
  std::string home;
  // By mutation index; null where there is none or it was lost.
  std::vector<Upload> uploads;
  bool is_background = false;  // See Put::is_background.
  Caller* caller = nullptr;    // See PeerRequest::caller.
  RequestTrace* trace = nullptr;
};

// Fails if the mutations are malformed or exceed a limit.
Result<EncodedTransaction> EncodeTransaction(const std::vector<Mutation>& mutations);

// Returns the digest of the manifests of `operation`, or zero if an upload was lost.
uint64_t ComputeContentDigest(const pb::Operation& operation);

}  // namespace deed
