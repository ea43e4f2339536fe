// The implementation of PartWriter and of the Upload that it returns.
#pragma once

#include <chrono>
#include <memory>

#include "deed/part_writer.h"
#include "deed/transaction.h"
#include "library/staging_area.h"

namespace deed {

// Every call of the writer returns `initial_error`, unless that is ok.
std::unique_ptr<PartWriter> CreateBufferedPartWriter(std::shared_ptr<StagingArea> area,
                                                     std::chrono::milliseconds timeout,
                                                     Status initial_error);

// Fails with kInvalidArgument if `transaction` has an upload that was not staged in `area`.
Status CheckUploadOwner(const Transaction& transaction, const StagingArea& area);

}  // namespace deed
