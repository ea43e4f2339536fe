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
