# Page tokens expired before the retention period plus 10 s

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** With a `gc-interval` of 2 s and a retention of 10 s, page tokens got 410 after 17 s.

**Cause.** The 10 s extended only the leader's index of removals. The collector deleted the segment with the removed parts after the retention period alone.

**Fix.** The collector waits 10 s longer. For a retention period below 10 s, it waits twice that period instead, because such a value asks for
prompt deletion. So the full 10 s still depend on the rounds there, as the manual now says. The error also names the namespace instead of the shard's stored name.

**Cost.** Garbage stays up to 10 s longer.

**Test.** `RetentionTest.ARevisionOutlastsTheRetentionByItsGracePeriod`.
