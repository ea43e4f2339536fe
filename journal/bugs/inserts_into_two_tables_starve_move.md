# Inserts into two tables starved the move of a part out of their partition

**Found by** the model-run tester `core_records`, in the [queue of the key locks](inserts_into_several_tables_starve.md). It was never released.

**How it showed.** Beside 110 such inserts a second and a few plain ones, a rename out of the partition into another table took 13 to 29 s instead of 0.5 s.

**Cause.** A key remembers that a single record has waited for it until it has no intent, and tries with exclusive key locks keep it reserved without a gap. Other tries yielded to that record unless one of their keys
had an exclusive lock. That never held for a try that binds no name in the shard, or only requires a name of the busy key.

**Fix.** A try yields only at the keys that it locks, since it can reserve no other. The slowest move takes 1.0 s.

**Test.** `LockOrderTest.ATryYieldsToAQueuedRecordOnlyAtTheKeysThatItLocks`.
