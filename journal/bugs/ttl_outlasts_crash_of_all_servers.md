# A TTL outlasted a crash that no gossip reported

**Found by** the model-run tester `lock_id_fixes`, in the fix of [read_seals_log_at_overdue_ttl](read_seals_log_at_overdue_ttl.md). It was never released.

**How it showed.** After a crash of all servers, which others with new ids replaced, reads showed a part for 44 to 55 s after its TTL. After a crash of the leader directly after its first TTL, they did so for about 35 s.

**Cause.** Only a peer that had the leader's gossip record started the takeover. Otherwise the TTL ended with the collector's round or a write to the table.

**Fix.** A server that reads an overdue part from the store starts the takeover if the leader's address refuses connections, or is its own. A paused or slow process refuses none.
A ping that times out clears an earlier refusal. Without that, a read sealed the log of a process that had restarted at the address and was then paused.

**Rejected.** Sealing each registered log whose writer refuses connections would add takeovers to pools that have no TTL.

**Cost.** A read can start the seal of an exited process's log, which is an exception to the rule that reads seal no log. A firewall that rejects connections looks like an exit, but a running leader then answers the release request, and keeps its log.
A host that has failed refuses nothing, so its TTLs still end with a write or the collector's round. The script `silent_leader_delays_ttl` shows that. With `--idle`, the part outlasted its TTL by 210 s.

**Tests.** `ExitedLeaderTest`, and `TtlTest.AReadGivesALeaderToATableWithAnOverduePart`, which is restored unchanged.
