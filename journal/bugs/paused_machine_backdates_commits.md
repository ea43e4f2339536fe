# A node on a paused machine backdated all later commits

**Found by** the model-run tester `stores`, on version 0.5.0.

**How it showed.** A machine was paused for 20 s with both of its clocks. Each later `commit_time_ms` was 20 s early, a marker ended at once on the next leader, and `deed restore --at` lacked a part.

**Cause.** The node's two clocks agreed with each other, so `WallClocks` took every reply for a step of the store's clock, and ignored it for good.

**Fix.** S83. A node cannot tell such a pause from a forward step of the store's clock, so it treats both as possible.

- Once all replies have been ahead for 2 s, the timestamps follow the store. Until then, each change stores the store's time as its second one.
- The first changes after the pause precede any reply. At the first reply that exceeds the bound of the store's clock, the leader logs the doubtful range of times in each shard that has changed since the previous reply,
  and restarts the stored TTLs that it has bound since then.
- TTLs count from [a bound of both clocks](slow_store_clock_ends_ttl_early.md).

**Cost.** Commit times now follow a lasting forward step of the store's clock, as they did for a node that started during it. `WallClocksTest.TheClockThatStepsIsIgnored` required the opposite, and now requires it only while
other replies contradict the step. The gateway expires multipart uploads by the slower clock, so that such a step aborts none.

**What remains.** A pause of under 3 s may not exceed the bound, and can then shorten a stored TTL of that
batch by under a second. The commit times of the first 2 s stay early.

**The simulator.** Its machine pauses [had been limited](paused_leader_counts_emptied_bucket.md) to those of at least 300 ms, and never stopped the wall clock. That limit is gone, and `--engine` stops both clocks.
A monotonic clock that catches up is still not simulated, since no real one does.

**Tests.** `PausedClockTtlTest` and `TtlTest.CommitTimesFollowTheStoreAfterAPauseOfAllClocks` in `tests/node/ttl_test.cc`.
