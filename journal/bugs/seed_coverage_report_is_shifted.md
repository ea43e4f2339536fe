# The simulator's coverage report named the wrong counters

**Found by** a model-run review of the weakened tests. A counter that no seed increments was reported as reached in 109 of 4,002 seeds.

**Cause.** The workers of `deed-sim --seeds` added up the counters by their index in name order. Some damage seeds also have
`damage.paused_repairs`, which shifted every later name by one. So `never reached` could omit a counter. No verdict on a seed was affected.

**Fix.** The workers look up each registered name.

**Test.** `SeedRunnerTest.AttributesCountsByNameBesideAnUnregisteredCounter`.
