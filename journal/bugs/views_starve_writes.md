# Views starved the writes to a split table

**Found by** the model-run `shards` test of 2027-01-08, on commit 6958471.

**How it showed.** With 100 views a second, a publish and a merge got 504 after 30 s.

**Cause.** Each view pauses the writes during its cut, and the pauses overlapped without a gap.

**Fix.** A cut starts with a request to the first shard, which admits cuts in batches. A cut waits there while it holds no lease,
so cuts cannot wait for each other in different shards.

**Failed attempt.** With batches that followed each other at once, publishes committed, but a merge still starved. It needs its
locks in all shards at one instant, and only the shard that had refused it left a gap. So the first shard leaves that gap between
batches if cuts wait.

**Cost.** A cut takes one more peer round trip, and waits for the running batch.

**Second cause.** The merge still got 504 in 1 of 14 runs of the script, beside other tests. The gap lasts 30 ms, and a try whose requests take longer can miss it every time.
With simulated network delays of up to 120 ms, a transaction waited for 27 s.

**Second fix.** After four conflicts, a try gets its locks during a cut, which then starts again. A limit on its waiting time would instead break the long leases of a slow store.

**Test.** `StarvationTest.ViewsDoNotStarveWrites` and `ViewsDoNotStarveATransactionInASlowNetwork`. The reproduction is `tests/reproductions/views_starve_writes.py`.
