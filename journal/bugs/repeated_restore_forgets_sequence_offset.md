# The repetition of an interrupted restart repeated sequences

**Found by** the model-run tester `core_fixes`, in the fix of [copies_repeat_sequences](copies_repeat_sequences.md).

**How it showed.** `deed restore --keep-existing --restart` was killed after its first transaction. Its repetition exited with 0, and left 4,000 sequences twice in the target. With `--restart` again, the rest got a second offset, which reordered the copy.

**Cause.** The offset belonged to one run, and a repetition has another.

**Fix (S151).** A name that an unfinished restart covers gets the offset of that restart. A further restart of the state takes the earlier offset if the target still has a sequence in its range, and no sequence would repeat.

**Cost.** None.

**Tests.** `RestoredSequenceTest.TheRepetitionOfAnInterruptedRestartAddsItsOffset` and `ARestartIntoAnEmptiedTargetAddsNoEarlierOffset`.
