#pragma once

#include <string>
#include <type_traits>
#include <utility>

#include "log/checkpoint.h"
#include "runtime/combinators.h"

namespace deed {

// Reads and parses `section`, and returns what `convert` makes of its message on a worker thread.
template <typename Message, typename Convert,
          typename Converted = std::invoke_result_t<Convert, Message>>
Task<Result<Converted>> ReadAndConvertSection(PoolAccess& pool, LogId log,
                                              pb::Checkpoint::Section section,
                                              TrafficClass traffic_class, TimePoint deadline,
                                              Convert convert) {
  DEED_CO_ASSIGN_OR_RETURN(Cord bytes,
                           co_await ReadSection(pool, log, section, traffic_class, deadline));
  auto parse = [section, convert, bytes = std::move(bytes)]() -> Result<Converted> {
    DEED_ASSIGN_OR_RETURN(const std::string decoded, DecodeSection(section, std::string(bytes)));
    Message message;
    DEED_RETURN_IF_ERROR(ParseMessage(decoded, message));
    return convert(std::move(message));
  };
  co_return co_await RunOnWorker(pool.runtime, std::move(parse));
}

}  // namespace deed
