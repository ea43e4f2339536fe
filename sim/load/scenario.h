// The entries of scenarios.toml, whose header describes them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "deed/status.h"

namespace deed::sim::load {

struct Target {
  // A NaN `value` satisfies no target.
  bool IsSatisfiedBy(double value) const {
    return is_upper_bound ? value <= bound : value >= bound;
  }

  std::string text;
  std::string metric;
  bool is_upper_bound = false;
  double bound = 0;
  bool is_known_miss = false;
};

struct Scenario {
  std::string description;
  std::string options;
  std::string control_options;
  std::vector<Target> targets;
};

Result<std::map<std::string, Scenario>> ReadScenarios(const std::string& path);

}  // namespace deed::sim::load
