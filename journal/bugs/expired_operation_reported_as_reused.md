# The retry of an executed operation was reported as a reused id

**Found by** seed 2188 of commit 5ea5669c.

**How it showed.** An operation was refused in a split namespace. Its retry, 2 s later and with a receipt retention of 1.5 s, failed with `operation_id_reused`, which says that it was never executed.

**Cause.** A takeover had probably lost its claim, so a later reuse of the id left a fence in the other shards before it was rejected (S110). The retry met one of those claims, and asked its home for its own receipt. That had just expired,
and the answer counted like a missing receipt. The trace does not show the digests of the claims, so this order of events is inferred. The seed passes with the fix.

**Fix.** If the home is below its horizon, the outcome is that of any expired operation: `unresolved`, unless a live part proves the commit.

**Test.** `ExpiredClaimTest.AnOperationWhoseReceiptHasExpiredIsNotReportedAsReused`.
