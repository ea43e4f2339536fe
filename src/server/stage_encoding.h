// The stage histograms in the responses of the API.
#pragma once

#include "runtime/stage_histograms.h"
#include "server/json.h"

namespace deed {

// Maps each stage to its buckets that are not empty, as pairs of an upper bound in microseconds and
// a count.
Json EncodeStages(const StageHistograms& stages);

}  // namespace deed
