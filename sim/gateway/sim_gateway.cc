#include "sim/gateway/sim_gateway.h"

#include <memory>
#include <utility>
#include <vector>

#include "gateway/write_markers.h"

namespace deed::sim {

SimGateway::SimGateway(SimNode& node)
    : node_(node),
      reader_(node.pool()),
      service_(node.pool(), node.core(), reader_, std::make_shared<RuntimeHandle>(),
               {node.config().options.mode, node.config().options.buffer_limit_bytes,
                node.config().encoder}) {}

SimGateway::~SimGateway() {
  node_.tasks().CancelAll();
  node_.runtime().CancelOffloadedWork();
}

Task<Result<Outcome>> SimGateway::PutObject(ObjectPut put, std::chrono::milliseconds timeout) {
  AsyncPartWriter writer = service_.CreatePartWriter(service_.account());
  DEED_CO_RETURN_IF_ERROR(writer.BeginFile("data"));
  DEED_CO_RETURN_IF_ERROR(co_await writer.Append(put.content, timeout));
  DEED_CO_ASSIGN_OR_RETURN(Upload upload, writer.Finish());
  std::vector<Mutation> mutations;
  mutations.emplace_back(Put{.namespace_name = put.bucket,
                             .name = put.key,
                             .upload = std::move(upload),
                             .overwrite = !put.requires_absence});
  co_return co_await CommitObjectWrite(
      PoolClient(service_, service_.account(), std::move(put.invocation), retries_, timeout),
      std::move(mutations));
}

}  // namespace deed::sim
