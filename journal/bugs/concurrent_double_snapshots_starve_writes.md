# Concurrent transactions with two snapshots starved the writes of their sources

**Found by** the model-run tester `core_records`.

**How it showed.** Beside 16 clients that each snapshot the same two small tables in one transaction, an insert waited 8 to 10 s.

**Cause.** Such transactions take turns with a lock on each busy source. A single record waits for that lock outside the lock table. The end of a lock woke both, and the next snapshot, which had waited longer, took the lock first.

**Fix.** A bulk try that has waited lets the other waiters of that change run first, so a write waits for one such lock.

**Test.** `LockOrderTest.ConcurrentSnapshotsOfBusyTablesStarveNoWrite`.
