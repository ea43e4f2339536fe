# With `--no-gc`, the undo period of an unloaded namespace never ended

**Found by** the model-run `collector` test of 2027-01-08, on commit 6958471.

**How it showed.** The dropped file was still stored 90 s after an undo period of 45 s, although `deed gc run` committed
rounds.

**Cause.** Every writer unloaded namespaces, but only a server with a collector woke them.

**Fix.** Every server runs the waker, and `deed gc run` wakes the due namespaces that have retained parts. A failed adoption
is repeated after one pass instead of four.

**Cost.** `deed gc run` reads 64 more objects. In a pool without servers, the receipts of an unloaded namespace still stay
until its next use.

**Test.** `UnloadedRetentionTest.ServerWithoutACollectorEndsTheUndoPeriod` and `CollectorRunEndsTheUndoPeriodWithoutServers`.
