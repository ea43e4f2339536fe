# A clock that is ahead wakes idle shards in every pass

**Fixed. Found by** the model-run simulator [seed 6098639](tiny_index_runs_exceed_cpu_guard.md).

**Symptom.** An idle shard is adopted and unloaded in every pass of the waker, until its receipts expire. These counts are for one shard and 170 passes on virtual time,
with a `receipt-retention` of 10 minutes:

| The server's clock | Adoptions |
|---|---|
| Correct | 1 |
| Six hours ahead, since the shard was unloaded | 5 |
| Six hours ahead, also when it generated the last operation id | 145 |

A pass takes a quarter of `receipt-retention`, which is six hours by default. So the cost matters only with a short period.

**Cause.** An entry is due by the later of the server's clock and the store's, but a receipt expires by the earlier one (S33). So the leader expires nothing, and its new entry is due at once.

**Fix.** An entry without retained parts is due by `GetCorrectedTimeMs`, which stays within a second of the store's clock. The others keep the later clock, so a store whose clock
is behind does not delay the end of an undo period. A store whose own clock is hours ahead still causes these wakes.

**Test.** `UnloadedRetentionTest.ClockThatIsAheadDoesNotWakeANamespaceInEveryPass`.

**Seed 6098639, replayed.** It fails at commit 3e158511, where the collector never deletes a blob. The trace shows that the clock of `n2` jumps ahead by 5.9 hours at 7 s. The faults end at 22 s.
The fix was applied to that commit behind a switch that takes effect at a given virtual time, so that the run is identical until then.

| Fix in effect | Result | Virtual seconds | Shards woken | Partial rounds |
|---|---|---|---|---|
| Never | Fails, with the original digest | 3,280 | 744 | 209 of 209 |
| From 49 s, when the wait for the collector begins | Passes | 165 | 17 | 11 of 27 |
| From 23 s, or from the start | Passes | 195 | 16 | 14 of 30 |
| Never, but with [the fix for short lists](short_garbage_lists_delay_erasure.md) | Fails, with the original digest | 3,280 | 744 | 209 of 209 |

So the explanation is right. The cause was in the product, and it delayed deletions without losing anything.
