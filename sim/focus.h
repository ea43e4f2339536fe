// Each function changes drawn settings so that one kind of race becomes frequent.
#pragma once

#include "sim/settings.h"

namespace deed::sim {

void FocusOnCollectorRaces(RandomSource& random, Settings& settings);
void FocusOnDeposedNodes(RandomSource& random, Settings& settings);
void FocusOnRemoteCopies(RandomSource& random, Settings& settings);
void FocusOnBackgroundWork(RandomSource& random, Settings& settings);
void FocusOnSteps(RandomSource& random, Settings& settings);
void FocusOnRepeats(RandomSource& random, Settings& settings);
void FocusOnMerges(RandomSource& random, Settings& settings);
void FocusOnClockJumps(Settings& settings);

}  // namespace deed::sim
