# Merges of logs raise the p99 after a start

**Found by** `bench/cpu/node_cpu.py`, in a comparison with 0.4.0.

**Symptom.** The publish p99 was 350 to 380 ms instead of 140, for about ten seconds.

**Cause and fix.** See [the decision](../planned-moves.md).

**Test.** The load scenario `merging_logs`, and `PlannedMoveTest.BindsTheTermWhileItReadsTheRelease`.
