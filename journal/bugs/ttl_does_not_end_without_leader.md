# A TTL did not end while its table had no leader

**Found by** the model-run tester `reports`, on version 0.5.0.

**How it showed.** After a restart or a kill of the leader, the first insert was refused by a marker whose TTL had passed 15 s earlier.

**Cause.** The write that caused the takeover was planned before the new leader's first expiry pass.

**Fix.** Before a server plans an operation or grants a lock, it removes the due parts among the names involved (`RemoveDueParts`). Removing all due parts at the adoption was rejected, since the first write would wait for scans of the runs.
The other servers [seal the log of one that has exited](read_seals_log_at_overdue_ttl.md), and a read then gives the table a leader. Without any call, the collector does that, as before.

**Cost.** While a shard may have due parts, each name of an operation is looked up twice. The read that finds the overdue part still returns it.

**Tests.** `TtlTest.TheFirstWriteAfterADowntimeFindsNoDuePart`, `ExitedLeaderTest`, and the idle phase of `deed-sim --engine`.
