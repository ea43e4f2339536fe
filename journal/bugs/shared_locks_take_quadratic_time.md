# Shared locks on one name took quadratic time

**Symptom.** In a split table, inserts that all required the schema slowed down as their backlog grew.

**Cause.** `LockTable` had one index for shared and exclusive names. Each search for a writer, and each release, passed all tries that shared the name.

**Fix.** The two kinds have separate indexes, ordered by name and try id. `LockTableTest.ManyTriesShareOneName` locks and releases a name 300,000 times,
which takes 0.6 s. [split-policy.md](../split-policy.md) has the gain under load.
