#pragma once

#include <string>
#include <string_view>

#include "deed/part.h"
#include "deed/status.h"
#include "format/peer.pb.h"

namespace deed {

// Converts between positions and the revisions and page tokens of one namespace of one pool. A
// token ends with a checksum that covers the pool and the namespace. It is not a secret, and grants
// no access.
class TokenCodec {
 public:
  // The arguments must outlive the codec.
  TokenCodec(std::string_view pool_id, std::string_view namespace_name)
      : pool_id_(pool_id), namespace_name_(namespace_name) {}

  std::string EncodeRevision(const pb::ShardPosition& position) const;
  // `list` is the request for the page. It must have a position, and start after a listed entry.
  std::string EncodePageToken(const pb::Request::List& list) const;

  // Fails with kInvalidArgument for a token that this codec did not encode, or that contradicts
  // the other options.
  Result<pb::Request::List> DecodeOptions(const ListOptions& options) const;

 private:
  std::string Encode(const google::protobuf::MessageLite& token) const;
  Status Decode(std::string_view option_name, std::string_view text,
                google::protobuf::MessageLite& token) const;
  std::string ComputeChecksum(std::string_view type_name, std::string_view bytes) const;

  std::string_view pool_id_;
  std::string_view namespace_name_;
};

}  // namespace deed
