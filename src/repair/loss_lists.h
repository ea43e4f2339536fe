// The stored lists of the losses that an unfinished repair may have discarded (S107).
#pragma once

#include <vector>

#include "repair/repair_context.h"

namespace deed {

// Also removes the duplicates.
void SortLosses(std::vector<RepairLoss>& losses);

// Stores `losses`, and passes each to `on_discard`. It must succeed before they are discarded,
// because the discard removes their only other evidence.
Task<Status> AnnounceDiscards(RepairContext& context, std::vector<RepairLoss> losses);

// Sets `earlier_losses` to the stored losses that the sorted `losses` of the report lack. A repair
// that discards then deletes the lists, so this must be its last step.
Task<Status> ReportEarlierLosses(RepairContext& context);

}  // namespace deed
