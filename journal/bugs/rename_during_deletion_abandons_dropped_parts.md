# A rename that waited for the deletion of its target abandoned the dropped parts

**Found by** a model-run test of the catalog.

**How it showed.** The undo of the deletion had about 900 of 4,001 parts, and `deed gc erase` left the bytes of the others.

**Cause.** `ServeLock` tested for pending drops before it waited for the lock, which the deletion held. The transfer then turned the runs with the dropped parts into former runs, where the purge did not look.

**Fix.** The purge now continues in the former runs; see [rename_waits_for_purge_of_drop](rename_waits_for_purge_of_drop.md). An intermediate fix refused the transfer under its locks.

**Tests.** `PendingDropTest.ARenameThatWaitsForTheDeletionOfItsTargetKeepsTheUndo`, which failed before the fix. The first version of `deed-sim --drops` found an incomplete undo in 2 of 600 seeds before the fix.
