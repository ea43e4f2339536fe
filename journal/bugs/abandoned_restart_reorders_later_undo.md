# An abandoned restart gave each later undo an offset

**Found by** the model-run tester `copy_offset_fixes`. It was a regression of d02f641e.

**How it showed.** A restore with `restart` from another table was killed and never repeated. Each later undo with `restart` put its part after all newer ones, with exit code 0.

**Cause.** A restart of the target's own state avoided the range of every unfinished restart, however old.

**Fix (S151).** It ignores the restarts whose comparison precedes that state (`IsOwnStateAfter`). They have compared their sequences with its parts, or have bound them.

**Limit.** A state from before the abandoned restart still gets an offset.

**Tests.** The script, and `RestoredSequenceTest.AnOwnStateAfterAnUnfinishedRestartKeepsItsSequences`.
