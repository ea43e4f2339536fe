# A stalled restore of a split table bound names again after its restart had finished

**Found by** the second model-run `history` test of 2027-01-08, on commit 88ec309.

**How it showed.** A restore with `--before` stalled. Its repetition with `--restart` finished, and two parts were merged. The first command resumed, and bound them again.

**Cause.** A restart searches for the revision again, which gives another cut in a split table. The revision names the record, so the restart left the earlier record unchanged.

**Fix.** The first transaction of such a restart marks the earlier record as superseded. A request that finds that mark fails with `precondition_failed`, unless it restarts too.

**Rejected.** Reusing the stored revision: it may have expired although the state has not. Removing the record: a request with `start_after` would start one of its own.

**Cost.** One more mutation.

**Test.** `SplitRestoreTest.ARestartWithAnotherRevisionEndsTheEarlierCall`.
