# After a repair of `gc/state`, an erasure erased nothing

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** The command succeeded, while the dropped bytes remained and the drop could be undone.

**Cause.** The repair restarted the request numbers at 0, and running leaders ignored numbers that they had executed before.

**Fix.** A request's number is at least 1,000 times the announced round, which a repair never lowers. The count of finished erasures follows that number. This also covers a state that an earlier version has repaired.

**Test.** `ErasureTest.LeadersExecuteARequestAfterARepairHasResetItsNumber`.
