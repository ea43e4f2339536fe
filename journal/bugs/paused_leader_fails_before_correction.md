# A paused leader acknowledged a commit before it had corrected its times

**Found by** the model-run tester `ttl_memory_fixes`.

**How it showed.** A leader was paused for 20 s with its clocks, committed once, and was killed. A TTL of 15 s ended after 0.7 s, and `deed restore --at` gave a state that did not exist yet.

**Cause.** The store's reply showed the jump, but only the next expiry pass logged [the correction](paused_machine_backdates_commits.md).

**Fix (S83).** If the store's time has passed the bound that held when an operation was executed, its leader logs the correction at once, and replies when that is effective.

**Cost.** Such a commit takes one more store write, also after a forward step of either clock.

If the leader fails before it replies, [the readers of its log correct the times](paused_leader_fails_before_reply.md).

**Test.** `TtlTest.AnAcknowledgedCommitOfAPausedLeaderKeepsItsTimesAfterACrash`.
