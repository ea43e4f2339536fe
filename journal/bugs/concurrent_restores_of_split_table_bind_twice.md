# Two simultaneous restores of a split table bound names twice

**Found by** the model-run `review_e` test of 2027-01-08, on commit 7a91410.

**How it showed.** The same `deed restore --before` started twice beside a writer. Both exited with 0, and the target had the output of a merge and its sources.

**Cause.** A gap in the [record of a restore](repeated_restore_brings_back_merged_parts.md). Each request found another cut, and so another revision and record. The part that stores the revision of
the operation was overwritten without a condition, so nothing conflicted.

**Fix.** That part is put on the condition of the version that the request read. The loser has committed nothing, and starts again with the winner's revision.

**Cost.** One refused transaction for the loser.

**Test.** `ConcurrentRestoreTest.RequestsBesideAWriterShareOneRevision`.
