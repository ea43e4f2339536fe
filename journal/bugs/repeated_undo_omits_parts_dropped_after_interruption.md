# A repeated undo omitted the parts that were dropped after its interruption

**Found by** a model-run triage of 0.4.0.

**How it showed.** An undo was interrupted, its table was dropped, and a writer published one part. The repetition succeeded without the dropped parts.

**Cause.** A restore could not tell a drop from a merge. It took an empty target for a drop, and then restarted. So it also bound parts again that had been renamed to another table, and its retry without a key undid a later drop.

**Fix.** Each shard records its drops. A restore fails at a name that a drop has covered, and only `restart` forgets progress (S101).
[restore-progress.md](../restore-progress.md) has the design, the rejected options and the costs.

**Tests.** `RestoreTest.DropOfTheTargetEndsAnInterruptedRestore`, `RunningRestoreBindsNothingAfterADrop` and `EmptyTargetDoesNotResetAnInterruptedRestore`.
