// The measurements of PlacementTuning that need a real thread.
#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace deed {

std::optional<Duration> GetThreadCpuTime(Runtime& runtime);
Duration TimeFixedWork(Runtime& runtime);

}  // namespace deed
