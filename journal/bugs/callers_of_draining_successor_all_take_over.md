# All callers of a dead leader loaded its log if the successor had just become degraded

**Found** on the standard fleet, where one killed leader blocked its tables for 20 s instead of 2. Within two seconds, all 300 nodes read its checkpoint and six fenced its head. Only two takeovers were delegated, against 366 in an earlier run.
Those reads, their hedges and 5,900 new connections a second saturated the store machine of that log, so the other logs on it stalled too.

**Cause.** A draining node declines a takeover with `NOT_LEADER`. Its callers went on to the next successor only if the first had failed, and otherwise each recovered the log itself. Gossip hides draining nodes from the ranking,
but needs seconds. Several nodes became degraded in the second of the kill. The counters do not show whether the successor was one of them, so that is inferred.

**Wrong guess.** Readers load a namespace from the store after 500 ms without a leader, which looked like the herd. They did so only 35 times, and after it had begun.

**Fix.** A caller asks the next successor, as after a failure. A reader that waits for the takeover does the same.

**Test.** `DrainingSuccessorTest.CallersLeaveTheTakeoverToTheNextSuccessor`.
