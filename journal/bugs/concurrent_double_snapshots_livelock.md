# Concurrent transactions with the same two snapshots aborted each other

**Found by** the model-run tester `ttl_memory_fixes`.

**How it showed.** Of eight clients that each snapshot two tables in one transaction, most got `unresolved` after 20 s. Version 0.5.0 is alike. So did 16 clients that each renamed one name in each of two tables.

**Cause.** `CommitTry::LockOnce` waited only in the shard of its last conflict, and then tried the others without waiting. Once tries waited in both shards, each got one lock and failed at the other, without end.

**Fix.** A try remembers the shards of all its conflicts, locks those in their order, and waits in each (S49). The other shards are still locked at once, so a table with many shards costs no more round trips than its conflicts.

**Cost.** After conflicts in two shards, a try keeps its lock in the first while it waits in the second.

**Tests.** `LockOrderTest.ConcurrentSnapshotsOfTwoTablesAllCommit`, `LockOrderTest.ConcurrentChangesOfTwoNamesAllCommit` and `model/lock_queue.pml`.
