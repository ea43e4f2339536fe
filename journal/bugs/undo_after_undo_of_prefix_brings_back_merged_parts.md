# The undo of a table brought back the parts that were merged after the undo of a prefix

**Found by** a model-run triage of 0.4.0.

**How it showed.** A drop was undone for one partition, whose parts were then merged. The undo of the whole table bound their sources again.

**Cause.** The prefix was part of the name of the record, so the second restore did not find the first.

**Fix.** A restore reads all runs of its target, and skips the names that any run of the same state has processed (S90).
[restore-progress.md](../restore-progress.md) has the design, the rejected options and the costs.

**Tests.** `RestoreTest.RestoresOfOverlappingRangesShareTheirProgress`, and `RunRestoreRace` in the simulator.
