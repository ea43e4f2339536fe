# Two restarts from a refilled source repeated sequences

**Found by** a model-run tester of the fixes of restarts.

**How it showed.** A source was dropped and refilled by a snapshot. Overlapping restarts of its two states into one target bound the same sequences.

**Cause.** Two states of one name counted as one table unless a transfer followed one.

**Fix (S151).** They also count as two tables if both a drop of all names and a copy follow one (`FindIndexBeforeRefill`). A copy alone does not suffice, since each merge that states a sequence is one.

**Limit.** The target's own states are not told apart in this way, since the restarts themselves enter its restore history. Neither is a source that single removals have emptied.

**Tests.** The script, and `RestoredSequenceTest.RestartsOfARefilledSourceRepeatNoSequence`.
