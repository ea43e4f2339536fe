# A write during a restore repeated a sequence above 2^53

**Found by** the model-run tester `final_core`. Version 0.5.0 has it for all sequences.

**How it showed.** A table had a stated sequence of 2^53. An insert between the restores of two prefixes got the sequence of a part that was restored later.

**Cause.** A restore reserves the sequences up to the position of its revision. A caller can alter that revision, so the restore reserved at most 2^53, which any writer may state.

**Fix (S151).** The restore reserves the whole range. Above 2^53, it first compares the revision with the current positions of its source, and rejects one that is far ahead of them (`CheckMaxSourceSequence`).

**Cost.** Each request of such a restore queries the shards of its source once more. The target's later sequences follow the source's highest one, also if that part was removed. Above 2^59, the target can then not be renamed, like its source.

**Tests.** The script, `RestoredSequenceTest.AWriteDuringARestoreFollowsTheLargestStatedSequence` and `ARevisionFarAheadOfItsSourceRaisesNoSequence`.
