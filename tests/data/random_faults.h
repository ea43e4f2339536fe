// Parameters for a test suite that runs under each fault that has a probability.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <iterator>
#include <ostream>
#include <string>
#include <vector>

#include "emulator/model/fault_settings.h"

namespace deed {

inline std::vector<FaultDescription> GetRandomFaults() {
  std::vector<FaultDescription> faults;
  std::ranges::copy_if(kFaultDescriptions, std::back_inserter(faults),
                       [](const FaultDescription& fault) { return fault.probability != nullptr; });
  return faults;
}

inline std::string GetFaultName(const testing::TestParamInfo<FaultDescription>& info) {
  return std::string(info.param.name);
}

inline void PrintTo(const FaultDescription& fault, std::ostream* output) { *output << fault.name; }

}  // namespace deed
