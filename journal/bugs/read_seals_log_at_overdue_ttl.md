**Open.**

# A read seals the log of a paused leader if a TTL is overdue

**Found by** the model-run tester `ttl_memory_fixes`.

**How it shows.** A leader was paused for 9 s while a TTL passed. A read of that table on another server sealed its log, although the manual said that a read never does.

**Cause.** It is the intended effect of [ttl_does_not_end_without_leader](ttl_does_not_end_without_leader.md). A reader cannot tell a paused leader from a dead one, and only a leader ends a TTL.

**Decision.** The two promises conflict, and the behaviour is unchanged. Without the takeover, reads show the overdue part until a write or the collector's next round. The manual and the changelog now state the exception.

**Test.** `TtlTest.AReadGivesALeaderToATableWithAnOverduePart` requires the takeover. The script is an expected failure.
