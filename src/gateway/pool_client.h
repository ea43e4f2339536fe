#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "deed/node.h"
#include "s3_server/s3_backend.h"

namespace deed {

// The calls that one S3 request makes to the node, awaitable on the request's thread.
class PoolClient {
 public:
  PoolClient(Node& node, const S3Request& request, std::chrono::milliseconds timeout)
      : node_(node), request_(request), timeout_(timeout) {}

  Task<Result<Part>> Resolve(std::string namespace_name, std::string name) const;
  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options) const;
  Task<Result<NamespacePage>> ListNamespaces(ListOptions options) const;

  // Returns an outcome that is kCommitted or kRefused; anything unproven is a transient error.
  // Every try of an invocation must pass equal mutations, and then they execute once.
  Task<Result<Outcome>> Commit(std::vector<Mutation> mutations) const;

 private:
  Task<Result<Outcome>> Submit(Transaction transaction) const;

  Node& node_;
  const S3Request& request_;
  std::chrono::milliseconds timeout_;
};

}  // namespace deed
