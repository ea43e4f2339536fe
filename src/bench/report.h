// The output of a benchmark. bench/README.md describes the fields.
#pragma once

#include <string>

#include "bench/bench.h"
#include "server/json.h"

namespace deed::bench {

// Reorders the latency samples of `result`.
Json EncodeReport(BenchResult& result, bool has_histograms = false);

// Returns one line of JSON for each second of the load. Reorders the latency samples.
std::string EncodeTimeline(BenchResult& result, bool has_histograms = false);

// Returns the recorded calls of one kind as CSV.
std::string EncodeCalls(const BenchResult& result, Latency kind);

// Returns the main fields of a report as text.
std::string FormatReport(const Json& report);

Json EncodeCheckReport(const history::CheckReport& check);

// Returns the fields of EncodeCheckReport as text.
std::string FormatCheckReport(const Json& report);

}  // namespace deed::bench
