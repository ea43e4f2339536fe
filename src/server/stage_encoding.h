// The stage histograms in the responses of the API.
#pragma once

#include <prometheus/metric_family.h>

#include "runtime/stage_histograms.h"
#include "server/json.h"

namespace deed {

// Maps each stage to its buckets that are not empty, as pairs of an upper bound in microseconds and
// a count.
Json EncodeStages(const StageHistograms& stages);

// Has only the bounds that are powers of two, which limits the number of series.
prometheus::MetricFamily MakeStageFamily(const StageHistograms& stages);

}  // namespace deed
