# Drops of idle tables filled one node's memory

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** 800 unloaded tables with 686 MiB of state were dropped through one node, which grew from 25 to 876 MiB.

**Cause.** The node adopted each table, and kept it for the retention period plus 10 s, whatever its memory.

**Fix.** The node counts the states of the idle shards that its calls have adopted. Above half of `buffer-limit`, the unloader releases those that
had only their first use, without waiting for the idle timeout. Above the whole limit, writes to unloaded tables wait for that. The
marker of such a shard omits the name ranges of its large removals, since only a leader would expire them. In one run of the script, with a limit
of 128 MiB, the node grew from 25 to 296 MiB.

**Rejected.** One budget for all led state, with eviction of the least recently used, would reload every table for each write once the active ones
exceed it.

**Limits.** Shards that stay in use, states above 16 MiB, and those that the collector or an erasure adopts do not count. Nothing is unloaded while the
collector is paused or an erasure runs.

**Cost.** The 800 drops took 15 instead of 8 s, in one run each on a loaded machine.

**Test.** `tests/node/woken_shards_test.cc`.
