#pragma once

#include <array>
#include <list>

#include "sim/context.h"
#include "sim/host.h"

namespace deed::sim {

// Turns zonal logs on and off, and injects the faults of the zonal buckets. Its destructor ends
// them, except for a loss.
class ZonalFaultDriver {
 public:
  ZonalFaultDriver(Context& context, std::list<Host>& hosts);
  ZonalFaultDriver(const ZonalFaultDriver&) = delete;
  ZonalFaultDriver& operator=(const ZonalFaultDriver&) = delete;
  ~ZonalFaultDriver();

 private:
  Task<> SwitchLogs();
  Task<> InjectFaults();
  Task<> AddRule(size_t bucket_index, FaultSettings rule, Duration duration);
  Task<> LoseBucket(size_t bucket_index, Duration outage);
  Task<> CrashAtSingleCopy(size_t bucket_index, Duration duration);
  FaultSettings DrawOutage();
  void ApplyRules(size_t bucket_index);

  Context& context_;
  RandomSource& random_;
  std::list<Host>& hosts_;
  std::array<std::list<FaultSettings>, kZonalBucketCount> rules_;
  bool has_loss_ = false;
  TaskScope tasks_;
};

}  // namespace deed::sim
