**Open.**

# A TTL outlasts a crash that no gossip reports

**Found by** the model-run tester `lock_id_fixes`, in the fix of [read_seals_log_at_overdue_ttl](read_seals_log_at_overdue_ttl.md).

**How it shows.** After a crash of all servers, which others with new ids replace, reads show a part for 44 to 55 s after its TTL. After a crash of the leader directly after its first TTL, they do so for about 35 s.

**Cause.** Only a peer that has the leader's gossip record starts the takeover. Otherwise the TTL ends with the collector's round or a write to the table, as in 0.5.0. A write to the name removes the part first.

**Why that fix stays.** Without it, a read seals the log of a leader that is only paused, which then loses all its tables. `ExitedLeaderTest` lacks the early crash that the test before it had.

**Possible fixes, not attempted.** A server could seal each registered log whose writer refuses connections, whether or not it has a TTL. Or a read could start the takeover only for such a writer, which is an exception to the rule that it seals no log.
