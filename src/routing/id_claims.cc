#include "routing/id_claims.h"

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "catalog/mutated_namespaces.h"
#include "format/shard_name.h"

namespace deed {
namespace {

// The digests of transactions are odd.
constexpr uint64_t kRestoreDigest = 2;

pb::Request CreateClaim(const pb::ShardMap& map, const std::string& namespace_name,
                        const std::string& operation_id, uint64_t digest) {
  pb::Request claim;
  claim.set_namespace_name(GetShardName(namespace_name, GetShardOfId(map, operation_id)));
  claim.set_generation(GetGenerationOfId(map, operation_id));
  claim.mutable_execute()->set_operation_id(operation_id);
  claim.mutable_execute()->set_mutation_digest(digest);
  return claim;
}

}  // namespace

std::vector<pb::Request> CreateClaims(const ShardMapCache& maps, const std::string& home,
                                      const pb::Operation& operation,
                                      const std::set<std::string>& claimed_namespaces) {
  std::vector<pb::Request> claims;
  const std::string& id = operation.operation_id();
  for (const std::string& name : GetMutatedNamespaces(operation)) {
    const pb::ShardMap& map = maps.Get(name);
    if (claimed_namespaces.contains(name) ||
        (name == home && GetShardOfId(map, id) == GetHomeShard(map, home, operation))) {
      continue;
    }
    pb::Operation& claim =
        *claims.emplace_back(CreateClaim(map, name, id, operation.mutation_digest()))
             .mutable_execute();
    if (name != home) {
      claim.mutable_claim()->set_home_namespace(home);
    }
    if (operation.has_min_try_time_ms()) {
      claim.set_min_try_time_ms(operation.min_try_time_ms());
    }
  }
  return claims;
}

pb::Request CreateRestoreClaim(const ShardMapCache& maps, const std::string& namespace_name,
                               const OperationId& id) {
  pb::Request claim = CreateClaim(maps.Get(namespace_name), namespace_name,
                                  std::string(ViewBytes(id.bytes)), kRestoreDigest);
  claim.mutable_execute()->mutable_claim();
  return claim;
}

bool IsClaimGranted(const pb::Request& claim, const pb::Reply& reply) {
  return reply.code() == pb::Reply::OK &&
         reply.receipt().mutation_digest() == claim.execute().mutation_digest();
}

Result<std::optional<std::string>> FindOtherHome(const ShardMapCache& maps,
                                                 const std::string& namespace_name,
                                                 const pb::Reply& reply) {
  const pb::Receipt& receipt = reply.receipt();
  if (receipt.refusal() != pb::Receipt::ABORTED || receipt.mutation_digest() == 0) {
    return std::optional<std::string>();
  }
  const std::string id = OperationId{CopyBytes<16>(receipt.operation_id())}.ToString();
  if (receipt.mutation_digest() == kRestoreDigest) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is the key of a restore, which may have bound parts; it has no outcome "
                     "and cannot be aborted, so repeat the restore to complete it",
                     id);
  }
  // A home is less than the other namespaces of its operation, so a chain of claims ends.
  if (const std::string& home = receipt.claim().home_namespace();
      !home.empty() && home < namespace_name) {
    return std::optional(home);
  }
  const pb::ShardMap& map = maps.Get(namespace_name);
  if (!receipt.has_claim() &&
      GetShardNumbers(map, GetGenerationOfId(map, receipt.operation_id())).size() > 1) {
    return std::optional<std::string>();  // The claim of an operation that all shards have aborted.
  }
  // A leader of version 0.3.0 has stored only the digest. The caller may be unable to read
  // `namespace_name`, so the message omits it.
  return MakeError(
      StatusCode::kInvalidArgument,
      "the claim of operation {} lacks its home; name the least namespace that it mutates", id);
}

}  // namespace deed
