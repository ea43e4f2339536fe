# Two transactions got sequences in opposite orders in two partitions

**Found by** the model-run tester `histories`.

**How it showed.** Eight clients inserted into one partition of two tables in each transaction. One transaction had the sequences 20 and 24, and another 22 and 14.

**Cause.** A shard reserves the indexes of an intent when the prepare request arrives, and the locks covered only names. So each shard had its own order.

**Fix (S142).** A try locks the shard keys in which it binds names, from its lock step until its intent is appended. The lock is exclusive if it binds names in several shards, and otherwise shared.
A single record waits for an exclusive one. A try with key locks defers no lock (S168), since it needs all of them before it reserves an index.

| Option | Verdict |
|---|---|
| Hold the key until the resolution | Rejected by reasoning. A partition would take one such transaction in three store writes. |
| After a conflict, wait for that key and try the other without waiting, as for names | Rejected by reasoning. With a queue in each of two shards, the heads of both queues keep failing. |
| After a conflict at a key, lock the shards in their order | Chosen. Such a try waits only for a granted key lock, whose holder can wait only in a later shard. |

**Cost.** The transactions that bind names in one key and in another shard take turns for about two network round trips each, or for a store read if they copy a manifest. While such a try waits for a shard without a leader,
its keys in the other shards are blocked. In `SequenceOrderTest`, whose network takes 0.2 to 1 ms each way, 8 clients commit 140 inserts in 10 s instead of 171, and 200 clients 1,282 in 5 s instead of 2,013.
These figures precede the [queue of the key locks](inserts_into_several_tables_starve.md).

**Tests.** `SequenceOrderTest`, the scenario `ORDER` of `model/tables.pml`, and the mutant `keys_reserved_in_any_order`. The simulator's scenarios have no check of this order.
