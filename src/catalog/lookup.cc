#include "catalog/lookup.h"

#include <optional>

#include "base/errors.h"
#include "catalog/file_list.h"
#include "catalog/queries.h"
#include "catalog/version.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// The checksum differs once a repack has moved the files of the version.
bool IsKnown(const SerializedPart& part, const pb::LookupRequest::Entry& entry) {
  return !entry.known_version().empty() && entry.known_version() == FormatVersion(part.version()) &&
         entry.known_checksum() == ComputeCrc32c(part.bytes());
}

}  // namespace

void AddLookupEntry(const std::string& name, const SerializedPart* known_part,
                    pb::LookupRequest& lookup) {
  pb::LookupRequest::Entry& entry = *lookup.add_entries();
  entry.set_name(name);
  if (known_part != nullptr) {
    entry.set_known_version(FormatVersion(known_part->version()));
    entry.set_known_checksum(ComputeCrc32c(known_part->bytes()));
  }
}

pb::Reply AnswerLookup(const NamespaceState& state, const ShardControl& control,
                       const pb::LookupRequest& lookup, BlockSet& blocks) {
  if (lookup.entries_size() > kMaxLookupNameCount) {
    return MakeErrorReply(MakeError(StatusCode::kTooLarge,
                                    "the lookup has {} names; the limit is {}",
                                    lookup.entries_size(), kMaxLookupNameCount));
  }
  pb::Reply reply = MakeReply(pb::Reply::OK);
  pb::Request resolve;
  for (const pb::LookupRequest::Entry& entry : lookup.entries()) {
    pb::LookupResult& result = *reply.add_lookup_results();
    resolve.mutable_resolve()->set_name(entry.name());
    // S42, S44: the name has an intent, or belongs to another shard.
    if (const std::optional<pb::Reply> refusal = control.InterceptRead(resolve, state)) {
      if (refusal->shard().has_map()) {
        *reply.mutable_shard()->mutable_map() = refusal->shard().map();
      }
      continue;
    }
    const PartPointer part = state.FindPart(entry.name(), blocks);
    if (part == nullptr) {
      result.set_kind(pb::LookupResult::ABSENT);
    } else if (IsKnown(*part, entry)) {
      result.set_kind(pb::LookupResult::KNOWN);
    } else if (GetPlainBytes(*part) <= lookup.max_part_bytes()) {
      result.set_kind(pb::LookupResult::PART);
      result.set_part(std::string(part->bytes()));
    }
  }
  return reply;
}

}  // namespace deed
