# Transactions that required a part kept its TTL from ending

**Found by** the model-run tester `tables`, on version 0.5.0.

**How it showed.** Beside 16 concurrent two-phase transactions that required a lease, the lease lasted 14 to 19 s beyond its TTL.

**Cause.** The expirer skips a locked name, and shared locks overlapped without end.

**Fix.** A shard grants no new lock on a name whose part is due. The try waits for the earlier locks, and then removes the part itself.

**Test.** `TtlTest.OverlappingSharedLocksDoNotKeepADuePart`.
