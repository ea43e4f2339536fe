# fsck failed an intact pool if a table was joined during a long scan

**Found by** the model-run tester leads.

**How it showed.** fsck exited with 1: "was split or joined while its catalog runs were read".

**Cause.** If the collector deletes a run during its scan, the shard is loaded again. After a split or a join, that state cannot be combined with those of the other shards, and the error ended the check.

**Fix.** The error has the same detail as that of a divided transfer, so the trace starts again, in at most five tries.

**Test.** `DelayedFsckTest.StartsAgainIfATableIsJoinedAndItsRunsAreDeletedDuringTheirScan`.
