# An idle table kept its inherited view, which blocked an erasure

**How it showed.** After exchanges of tables and kills, `deed gc erase` on a quiet pool timed out in 4 of 14 runs with "log ... has not rewritten its objects"
([independent check](../independent-check.md), finding 4). A second erasure succeeded.

**Cause.** Only `IntentResolver::ScanShards` ends an inherited view (S117), and it visited only the active shards. A table that is not split leaves that set after 5 s without a request or a change.
If its source had an earlier view for longer, open or inherited, nobody inquired again. The view and its retained parts stayed, `ShardViews::IsErased` stayed false, and the leader rewrote the
objects of none of its shards. The check listed the tables before its second erasure, which made them active again. Kills were not necessary.

**Consequence.** No loss and no false success. Besides the timeout, the retained parts stayed stored until the next request to the table. No release has inherited views.

**Fix.** The scan takes the inherited views from `LogSession::viewed_shards`, which has every shard with a view. The condition for ending one is unchanged.
An erasure still takes up to 2 s for each transfer in a chain.

**Rejected.** Keeping such a shard active would also keep the cut publisher, the clock monitor and the resharder at work on it.

**Tests.** `TransferTest.AnErasureEndsTheInheritedViewOfAnIdleTable` got the same message before the fix. The workload of the check, which had failed about a third of its runs
at a timeout of 40 s, passed all 12 runs with the fix.
