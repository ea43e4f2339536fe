# Many small tables exceeded `memory-limit`

**Found by** the model-run tester `stress`.

**How it showed.** One part of 100 bytes in each of 50,000 tables took a node with a limit of 256 MiB to 402 MiB.

**Cause.** No budget counted a led shard, which takes 7 to 9 KB until its idle timeout.

**Fix.** `ShardBudget` gives the shards a quarter of the limit less 96 MiB, at 9 KiB each. From three quarters of that, the unloader evicts the least recently used ones. At the limit, an operation on a new or unloaded shard waits, before it takes any lock. The script now peaks at about 120 MiB.

**Not covered.** A takeover does not wait, and its shards are evicted afterwards. Shards that cannot be unloaded do not count, since a wait would free none: those with a lease or a TTL that ends soon, and all of them while the collector is paused or an erasure runs.

**Cost.** Beyond the limit, the rate of unloading bounds the rate of new tables: 300 to 400 a second in the script, on a loaded machine. A write to an evicted table loads it again.

**Test.** `ShardBudgetTest` in `tests/node/shard_budget_test.cc`, and `tests/reproductions/many_small_tables_exceed_memory_limit.py`.
