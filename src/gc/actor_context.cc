#include "gc/actor_context.h"

#include <utility>

#include "base/logging.h"

namespace deed {

Task<Result<IndexRootPointer>> ActorContext::LoadRoot(pb::CollectorObject name,
                                                      TimePoint deadline) {
  if (root == nullptr || !IsSameObject(name, root_name)) {
    DEED_CO_ASSIGN_OR_RETURN(root, co_await ReadIndexRoot(pool, name, deadline));
    root_name = std::move(name);
  }
  co_return root;
}

Task<Result<bool>> ActorContext::RecordBlocker(pb::CollectorObject parent, std::string reason,
                                               TimePoint deadline) {
  const auto record = [&](pb::CollectorState& value) {
    value.set_round_blocker(ShortenMessage(reason));
    return IsSameObject(value.index(), parent);
  };
  co_return co_await state.Update(record, deadline);
}

Task<Status> ActorContext::RecordError(Status error, TimePoint deadline) {
  const std::string message = ShortenMessage(error.message());
  if (state.value().last_error() == message) {
    co_return Status();
  }
  GetLogger().warn("collector: {}", message);
  pool.runtime.Count<"gc.recorded_errors">();
  const auto record = [&](pb::CollectorState& value) {
    value.set_last_error(message);
    return true;
  };
  co_return (co_await state.Update(record, deadline)).status();
}

Task<Status> ActorContext::Stop(Status error, TimePoint deadline) {
  DEED_CHECK(!error.ok());
  const auto stop = [&](pb::CollectorState& value) {
    value.set_stop_reason(ShortenMessage(error.message()));
    return true;
  };
  DEED_CO_RETURN_IF_ERROR((co_await state.Update(stop, deadline)).status());
  pool.runtime.Count<"gc.stops">();
  GetLogger().error("collector: stopped until `deed repair` succeeds: {}", error.message());
  co_return error;
}

}  // namespace deed
