# A restore beside clones of its parts repeated their sequences

**Found by** the model-run tester `operator_commands`.

**How it showed.** Two parts of a state were cloned into a new table, and a restore without options bound the others there. Two parts had one sequence.

**Cause.** The check of the target accepts a part with the name, the files and the attributes of the state, whatever its sequence.

**Fix (S151).** That check collects the sequences that differ. If an absent part of the state has one, the restore fails with `precondition_failed`, and `--restart` adds an offset.

**Rejected.** An offset without `restart`: the concurrent restores of different prefixes would have to agree on it.

**Cost.** That refusal, and one more listing of the state if a sequence differs.

**Test.** `RestoredSequenceTest.ARestoreBesideACloneRepeatsNoSequence`.
