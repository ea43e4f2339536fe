# Shared locks starved a writer of several required parts

**Found by** the model-run `review_b` test of 2027-01-08, on commit 36248f3. The fix of
[split_serializes_require](split_serializes_require.md) had caused it.

**How it showed.** A transaction that replaced required parts in three shards got 504.

**Cause.** A try queued only in the one shard in which it waited, and always met a shared lock in another.

**Fix.** A try that has met a shared lock queues in all its shards, as a drop does, and shares no lock itself.

**Rejected.** Doing so after any repeated conflict would make the readers exclusive whenever a listing delays them.

**Test.** `StarvationTest.RequiresDoNotStarveAWriterOfSeveralRequiredParts`. The reproduction is
`tests/reproductions/requires_starve_writer_of_several_names.py`.
