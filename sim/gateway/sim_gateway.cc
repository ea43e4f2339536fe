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

Task<Result<Outcome>> SimGateway::WriteObject(WriteTry write, std::chrono::milliseconds timeout) {
  std::vector<Mutation> mutations(1);
  DEED_CO_ASSIGN_OR_RETURN(mutations.front(), co_await CreateMutation(write, timeout));
  const PoolClient client(service_, service_.account(), std::move(write.invocation), retries_,
                          timeout, write.caller.get());
  Task<Result<Outcome>> commit = write.content.empty()
                                     ? client.Commit(std::move(mutations))
                                     : CommitObjectWrite(client, std::move(mutations));
  co_return co_await commit;
}

Task<Result<Mutation>> SimGateway::CreateMutation(const WriteTry& write,
                                                  std::chrono::milliseconds timeout) {
  if (write.content.empty()) {
    co_return Mutation(
        Remove{.namespace_name = write.bucket, .name = write.key, .ignore_missing = true});
  }
  if (write.copy_source) {
    co_return Mutation(Clone{.namespace_name = write.copy_source->namespace_name,
                             .name = write.copy_source->name,
                             .to_name = write.key,
                             .to_namespace = write.bucket,
                             .if_version = write.copy_source->version,
                             .overwrite = !write.requires_absence});
  }
  AsyncPartWriter writer = service_.CreatePartWriter(service_.account());
  DEED_CO_RETURN_IF_ERROR(writer.BeginFile("data"));
  DEED_CO_RETURN_IF_ERROR(co_await writer.Append(write.content, timeout));
  DEED_CO_ASSIGN_OR_RETURN(Upload upload, writer.Finish());
  co_return Mutation(Put{.namespace_name = write.bucket,
                         .name = write.key,
                         .upload = std::move(upload),
                         .overwrite = !write.requires_absence});
}

}  // namespace deed::sim
