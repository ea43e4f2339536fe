#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "deed/part.h"
#include "deed/status.h"
#include "format/peer.pb.h"
#include "format/token.pb.h"

namespace deed {

// By shard number: the position from which on the shard contains a `min_revision`.
using MinPositions = std::map<uint32_t, pb::ShardPosition>;

// Converts to and from the revisions and page tokens of one namespace of one pool. A
// token ends with a checksum that covers the pool and the namespace. It is not a secret, and grants
// no access.
class TokenCodec {
 public:
  // The arguments must outlive the codec.
  TokenCodec(std::string_view pool_id, std::string_view namespace_name)
      : pool_id_(pool_id), namespace_name_(namespace_name) {}

  std::string EncodeRevision(const pb::RevisionToken& revision) const { return Encode(revision); }
  // Fails with kInvalidArgument, naming the option, for a token that this codec did not encode.
  Result<pb::RevisionToken> DecodeRevision(std::string_view option_name,
                                           std::string_view text) const;
  // Returns the Outcome::revision of a committed operation in this namespace (S147).
  std::string EncodeCommitRevision(const pb::Receipt& receipt) const;
  // Accepts the revision of a commit too. The result omits each shard whose position is unknown, or
  // is in no log.
  Result<MinPositions> DecodeMinRevision(std::string_view text) const;
  std::string EncodeLogToken(const pb::LogToken& token) const { return Encode(token); }
  Result<pb::LogToken> DecodeLogToken(std::string_view text) const;
  // `list` is the request for the page. It must start after a listed entry.
  std::string EncodePageToken(const pb::Request::List& list,
                              const pb::RevisionToken& revision) const;

  // Fails with kInvalidArgument for a token that this codec did not encode, or that contradicts
  // the other options. Leaves `revision` empty if the options have none.
  Result<pb::Request::List> DecodeOptions(const ListOptions& options,
                                          pb::RevisionToken& revision) const;

 private:
  std::string Encode(const google::protobuf::MessageLite& token) const;
  Status Decode(std::string_view option_name, std::string_view text,
                google::protobuf::MessageLite& token) const;
  std::string ComputeChecksum(std::string_view type_name, std::string_view bytes) const;

  std::string_view pool_id_;
  std::string_view namespace_name_;
};

}  // namespace deed
