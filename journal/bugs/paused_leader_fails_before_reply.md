# A paused leader failed before it could learn that it had backdated a commit

**Found** as the remainder of [paused_leader_fails_before_correction](paused_leader_fails_before_correction.md), by the model-run tester `ttl_memory_fixes`.

**How it showed.** A leader was paused for 20 s with its clocks, wrote one segment, and was killed before any reply. A TTL of 15 s ended after 1.2 s, and `deed restore --at` gave a state that did not exist yet.

**Cause.** Only the leader compared its timestamps with the store's clock.

**Fix (S83).** A reader compares them with the `Last-Modified` of each segment, which costs no request. A segment is *late* if that is over 3 s after the timestamp of one of its transactions.
If no later segment shows that the leader got the reply for a late one, or if the log has the record of a jump, the times up to each late write select no state. The next leader restarts the TTLs of those segments that are not restarted yet.
That also covers the locked names and the many TTLs for which a reply does not wait. A transaction across leaders takes the latest clock of its locks, so one paused leader does not backdate it.

| Option | Verdict, by reasoning |
|---|---|
| A store read before each timestamp | Rejected. It adds a round trip to every commit. |
| Doubt the last batch after every crash | Rejected. Its TTLs would grow by the whole downtime. |
| Doubt every late segment | Rejected. Each takeover after a brownout would refuse restores of that period. |

**Cost.** A write that was merely slow counts as backdated if its leader fails before its next segment. So do the last writes of a crashed leader in a copy of the pool. Their TTLs then restart at the takeover.

**Limit.** A store without `Last-Modified`, and a segment that is read from its copy in a later one, give no evidence.

**Tests.** The script, `TtlTest.AnUnacknowledgedCommitOfAPausedLeaderKeepsItsTimesAfterACrash` and `TtlTest.ASlowWriteThatItsLeaderHasSurvivedMakesNoTimeAmbiguous`.
