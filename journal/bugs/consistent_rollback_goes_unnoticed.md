# A consistent rollback of the pool goes unnoticed

**Open.** **Found by** a model-run review of the manual, which states this limit.

**Symptom.** If the store rolls back the whole pool, or loses an object with all its evidence, new processes serve the earlier state without an error. A rollback of `gc/state` to just before
`deed gc pause` undoes the pause in the same way.

**Why no fix exists.** A new process then gets exactly the replies of a pool in which the later writes never happened, and must serve that pool. Only state outside the store could tell the two apart.
Running processes are such state, and [stop](pool_restored_under_running_nodes_is_corrupt.md) (S27). A second object for the pause would only move the limit to a rollback of both.
[Lost last segments](known_5_lost_last_segments.md#what-has-no-complete-fix) are the smallest case.

**Tests.** `LogTest.KnownBugLostLastSegmentIsTakenForTheEnd` is expected to fail. `tests/repair/restored_pool_test.cc` covers running processes.
