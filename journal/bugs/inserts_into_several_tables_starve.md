# Inserts into several partitioned tables starved

**Found by** the model-run tester `core_fixes`.

**How it showed.** With 128 clients that inserted into two or three tables with four partitions each, single inserts took 24 to 30 s or stayed unresolved. The [locks on shard keys](sequences_contradict_commit_order.md) had introduced this.

**Cause.** The key locks had no queue, so the waiting tries polled. A try that locked its shards in order also started again whenever a single record waited for one of its keys in a later shard.

**Fix.** A try that may wait enters the lock table at once, and gets its keys after the locks that preceded it there. A try with exclusive key locks no longer waits for a queued single record.
That record instead becomes a try as soon as it sees such a lock, and joins the same queue. There is no deadlock, since a queued try waits only for earlier ones in its shard, and for holders that wait only in later shards.

**Cost.** A write to one table takes two phases if it meets an exclusive lock on its key.

| | Before | After |
|---|---|---|
| The script's slowest insert, in three runs on a loaded machine | 24.1 to 30.0 s | 1.7 to 2.8 s |
| The slowest insert in `KeyQueueTest`, in virtual time | 8.7 s | 0.8 s |
| Inserts of 8 clients in 10 s, in `SequenceOrderTest` | 140 | 165 |
| Inserts of 200 clients in 5 s | 1,282 | 2,332 |

**Test.** `KeyQueueTest.NoInsertStarvesBesideInsertsIntoSeveralTables`.
