# A read sealed the log of a paused leader if a TTL was overdue

**Found by** the model-run tester `ttl_memory_fixes`. It was never released.

**How it showed.** A leader was paused for 9 s while a TTL passed. A read of that table on another server sealed its log, although a read must never do so.

**Cause.** The fix of [ttl_does_not_end_without_leader](ttl_does_not_end_without_leader.md) made a read start the takeover, since only a leader ends a TTL.

**Fix.** A read starts it only if [the leader has exited](ttl_outlasts_crash_of_all_servers.md). A server's gossip record names one of its shards that have a TTL. A server whose gossip finds that this peer refuses connections has that shard taken over, which seals the log.
A read then gives the other tables a leader, as it does for any ended term.

**Rejected.** Sealing the log of every server that has exited would add takeovers to pools that have no TTL.

**Cost.** The TTLs of a leader that is silent end with the next write to the table or the collector's next round, as in 0.5.0.
A write to the name of a due part still removes it first.

**Tests.** `ExitedLeaderTest`.
