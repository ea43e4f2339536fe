# Undos of different partitions starved while further ones kept arriving

**Found by** the model-run tester `core_history`.

**How it showed.** With a new undo every 0.2 s on the `s3` model, the slowest took 24 s. Release 0.5.0 is alike.

**Cause.** Each registration replaced the one guard of the target, whose version every transaction requires.

**Fix (S90).** An undo with `keep_existing` and the second proof of S175 replaces other guards: one that all other runs require, and those of its state, its selector and its key, which it requires itself. The slowest undo now takes 3.0 s, in one run of the script.
The model has one state in that scenario, for which the two kinds of guard act as one.

**Cost.** A record has up to 257 further parts. Restores of other kinds still refuse each other when they register.

**Tests.** `ParallelRestoreTest.ArrivingUndosOfOtherDropsStarveNoUndo` and `APausedUndoNoticesAnotherUndoOfItsDrop`.
