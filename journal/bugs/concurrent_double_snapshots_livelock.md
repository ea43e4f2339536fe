**Open.**

# Concurrent transactions with the same two snapshots abort each other

**Found by** the model-run tester `ttl_memory_fixes`.

**Symptom.** Of eight clients that each snapshot two tables in one transaction, most got `unresolved` after 20 s. Version 0.5.0 is alike.

**Cause.** By the code, `CommitTry::LockOnce` waits only for the shard that has conflicted, and then tries the others without waiting. Once tries wait at both sources, they swap forever.

**Possible fix, not attempted.** After a second conflict, take all locks in order.
