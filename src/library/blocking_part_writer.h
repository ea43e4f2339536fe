#pragma once

#include <chrono>
#include <memory>

#include "deed/part_writer.h"
#include "library/call_runner.h"
#include "service/async_part_writer.h"

namespace deed {

// Returns the implementation of deed::PartWriter. It involves the node's thread only to wait for
// memory.
std::unique_ptr<PartWriter> CreateBlockingPartWriter(AsyncPartWriter writer,
                                                     std::shared_ptr<CallRunner> calls,
                                                     std::chrono::milliseconds timeout);

}  // namespace deed
