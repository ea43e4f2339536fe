#include "catalog/token_codec.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kChecksumBytes = 8;

// The shards of a generation are the root, the children from 1 on, or both.
Status ValidateRevision(const pb::RevisionToken& revision) {
  if (revision.has_max_time_ms()) {
    return MakeError(
        StatusCode::kExpired,
        "the revision is that of a time in a split namespace, from a release before 0.7");
  }
  const uint64_t count = revision.shards_size();
  uint64_t expected_id = count == 1 || (count > 1 && revision.shards(0).id() == 0) ? 0 : 1;
  const auto is_expected = [&](const pb::RevisionToken::Shard& shard) {
    return shard.id() == expected_id++;
  };
  return count >= 1 && expected_id + count <= kMaxShardCount + 1 &&
                 std::ranges::all_of(revision.shards(), is_expected)
             ? Status()
             : MakeError(StatusCode::kInvalidArgument, "the revision has invalid shards");
}

Result<pb::Request::List> CheckPrefix(pb::Request::List list, const pb::RevisionToken& revision) {
  if (!list.prefix().starts_with(revision.prefix())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the revision is a state of only the names with prefix {}, so it cannot be "
                     "listed with prefix {}",
                     QuoteText(revision.prefix()), QuoteText(list.prefix()));
  }
  return list;
}

}  // namespace

std::string TokenCodec::EncodePageToken(const pb::Request::List& list,
                                        const pb::RevisionToken& revision) const {
  pb::PageToken token;
  *token.mutable_revision() = revision;
  token.set_start_after(list.start_after());
  token.set_prefix_size(list.prefix().size());
  token.set_delimiter(list.delimiter());
  return Encode(token);
}

Result<pb::RevisionToken> TokenCodec::DecodeRevision(std::string_view option_name,
                                                     std::string_view text) const {
  pb::RevisionToken revision;
  DEED_RETURN_IF_ERROR(Decode(option_name, text, revision));
  if (revision.is_lower_bound()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is the revision of a commit, which serves only as min_revision",
                     option_name);
  }
  DEED_RETURN_IF_ERROR(ValidateRevision(revision));
  return revision;
}

Result<pb::LogToken> TokenCodec::DecodeLogToken(std::string_view text) const {
  pb::LogToken token;
  DEED_RETURN_IF_ERROR(Decode("after", text, token));
  if (std::cmp_greater(token.shards_size(), kMaxShardCount + 1)) {
    return MakeError(StatusCode::kInvalidArgument, "after has invalid shards");
  }
  return token;
}

std::string TokenCodec::EncodeCommitRevision(const pb::Receipt& receipt) const {
  pb::RevisionToken revision;
  revision.set_is_lower_bound(true);
  if (receipt.last_index() > 0 && receipt.has_slot()) {
    pb::RevisionToken::Shard& shard = *revision.add_shards();
    shard.set_id(receipt.shard_number());
    shard.mutable_position()->set_index(receipt.last_index());
    shard.mutable_position()->set_log_id(receipt.slot().log_id());
  }
  return Encode(revision);
}

Result<MinPositions> TokenCodec::DecodeMinRevision(std::string_view text) const {
  pb::RevisionToken revision;
  DEED_RETURN_IF_ERROR(Decode("min_revision", text, revision));
  MinPositions positions;
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    if (revision.unresolved_try_ids().empty() && !shard.has_memory_resolution()) {
      positions.emplace(shard.id(), shard.position());
    }
  }
  return positions;
}

Result<pb::Request::List> TokenCodec::DecodeOptions(const ListOptions& options,
                                                    pb::RevisionToken& revision) const {
  pb::Request::List list;
  list.set_prefix(options.prefix);
  list.set_start_after(options.start_after);
  list.set_limit(options.limit);
  list.set_delimiter(options.delimiter);
  list.set_includes_attributes(options.include_attributes);
  if (!options.revision.empty()) {
    DEED_ASSIGN_OR_RETURN(revision, DecodeRevision("revision", options.revision));
  }
  if (options.page_token.empty()) {
    return CheckPrefix(std::move(list), revision);
  }
  pb::PageToken token;
  DEED_RETURN_IF_ERROR(Decode("page_token", options.page_token, token));
  revision = token.revision();
  DEED_RETURN_IF_ERROR(ValidateRevision(revision));
  list.set_prefix(token.start_after().substr(0, token.prefix_size()));
  list.set_start_after(std::max(options.start_after, token.start_after()));
  list.set_delimiter(token.delimiter());
  if ((!options.prefix.empty() && options.prefix != list.prefix()) ||
      (!options.delimiter.empty() && options.delimiter != list.delimiter()) ||
      (!options.revision.empty() && options.revision != Encode(token.revision()))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "page_token is from a listing with another prefix, delimiter or revision");
  }
  return CheckPrefix(std::move(list), revision);
}

std::string TokenCodec::Encode(const google::protobuf::MessageLite& token) const {
  const std::string bytes = token.SerializeAsString();
  return absl::WebSafeBase64Escape(bytes + ComputeChecksum(token.GetTypeName(), bytes));
}

Status TokenCodec::Decode(std::string_view option_name, std::string_view text,
                          google::protobuf::MessageLite& token) const {
  std::string decoded;
  if (absl::WebSafeBase64Unescape(ToAbslView(text), &decoded) && decoded.size() >= kChecksumBytes) {
    const std::string bytes = decoded.substr(0, decoded.size() - kChecksumBytes);
    if (decoded.ends_with(ComputeChecksum(token.GetTypeName(), bytes)) &&
        token.ParseFromString(bytes)) {
      return {};
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not from a listing of namespace {} in this pool", option_name,
                   QuoteText(namespace_name_));
}

std::string TokenCodec::ComputeChecksum(std::string_view type_name, std::string_view bytes) const {
  std::string input;
  for (const std::string_view field : {type_name, pool_id_, namespace_name_, bytes}) {
    AppendBigEndian(field.size(), 4, input);
    input += field;
  }
  return std::string(ViewBytes(ComputeSha256(input)).substr(0, kChecksumBytes));
}

}  // namespace deed
