# Two concurrent restores with common parts mixed their states

**Found by** a model-run triage of 0.4.0.

**How it showed.** A restore without `keep_existing` ran between two requests of another. Both succeeded, and the target had a merge and its sources.

**Cause.** Only the first transaction depended on the check of the target. The parts that the first restore had bound were in both states, so the second passed its check.

**Fix.** A restore checks its target again whenever a run of another state has advanced (S102).
[restore-progress.md](../restore-progress.md) has the design, the rejected options and the costs.

**Tests.** `RestoreTest.RestoreFailsOnceAnotherStateHasAddedItsOwnParts`, and `RunRestoreRace` in the simulator.
