# Shards, and transactions across them

## Problem

One leader limited a table. With 30% of the reference load in the shared table, its p99 was 959 ms. A transaction across
namespaces moved them all to one node ([cross-namespace.md](cross-namespace.md)), so tables that exchanged parts shared
one leader's limit, and a rename under faults could take 30 s.

## Choices

The rejected designs below were rejected on paper. Only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a shard? | A namespace with a derived name. Bindings, takeovers, checkpoints, placement and the collector are unchanged. | A shard field in every record and key: the same behavior, with edits in every layer. |
| Where are maps, intents and decisions? | In internal parts of the part table. They get checkpoints, deltas, reference counts, repacking, fsck and salvage without new code. | New lists in the state: each of these would need its own handling. |
| How does a split move data? | As an ordinary transaction across shards. A join is the same code. | Children that share the parent's checkpoint. It would not depend on the size of the table, but the parent's objects would need a new retention rule, and a join another mechanism. The price of the choice is the limit of 200,000 parts. |
| Where are receipts after a split? | Where they were. The id's timestamp selects the generation. | Copying them: a refusal has no name to divide by, and a join must reconcile an abort in one shard with a commit in another. The price is that derived ids stay in the root. |
| Who plans? | The home, on a view with only the locked parts. The planner is unchanged. | Each participant its own share: a rename or a concatenation needs both sides. |
| Deadlock | Release all locks, and wait for the conflicting one first. Bulk tries queue. | Wait-die needs priorities and still aborts; sorted locking costs one round trip per shard. |
| Commit | Two store round trips | Parallel commits would save one, but recovery must then fence every participant. |
| The instant of a listing | Read all positions twice, and wait in between until they are in effect. Leases only help. | Comparing appended with proven positions needs no pause. But a reader of the store can see a record before its leader has the proof, and then publish to another shard, which that rule would miss. It also leaves committed intents inside the cut. |
| Load of a split table | The first shard's, times the count | Reports from all shards: more messages for the same number, unless one name is hot. |

A part's version is reserved at the prepare, since the receipt states it, but the part appears at the resolution. So a
part also has a `bound_index`; without it, a later page of a listing would show a part that the first page lacked.

## What went wrong

- The first cut did not wait for its positions to take effect, so that writes paused for only two network round trips. The
  history checker found a listing that showed a stalled publish but not a later, acknowledged one of another shard, while the
  store still showed the opposite. The model had missed it, because its records take effect at once. The fix costs each listing
  of a split table a pause of one store write.
- A new generation first started above the receipts of the shards that took part. A child that had been retired earlier could
  have a newer receipt, so the start must also be at least that of the previous generation.
- The repacker identified a part by its version index. Staged parts share provisional indexes.
- A reader that met a committed intent first sent the resolution itself. That let a read take a shard over, and a read-only
  node could not read an acknowledged rename after all nodes had crashed. Readers of the store now resolve it in memory.
- A participant first rejected a prepare while its log was full. A large intent filled that log itself, so it failed in every try.

## Measurements

All runs have the whole reference workload in one table, and one seed. A merge includes the publish under `tmp_` that half
of the merges start with. Latencies are p50 / p99 in ms. They were taken before the last two fixes above.

| Run | Shards | Publish | Merge | $ per million |
|---|---|---|---|---|
| `deed-load-sim one_table`, 2,400 parts/s on 18 nodes | `--max-shards 1` | 95 / 157 | 153 / 272 | 0.34 |
| | `--max-shards 64` | 74 / 133 | 236 / 417 | 1.07 |
| The same with 4,000 parts/s on 30 nodes | Split | 78 / 136 | 244 / 425 | 0.84 |
| `deed bench`, 2,000 parts/s on 6 processes of a busy 32-core machine | `--max-shards 1` | 96 / 159 | 154 / 264 | 0.42 |
| | Split, while the machine was busier | 89 / 186 | 291 / 534 | 1.04 |

So one leader wins on cost and on merges for as long as it keeps up. Shards lower the publish latency in the simulator, since
smaller segments are written sooner, and remove the leader's limit. The threshold of 1,500 favors latency.

| Event | Result |
|---|---|
| A split or a join of a small table (`ShardTest`) | The transaction takes 214 to 245 ms. |
| An idle table gets 4,000 parts/s (`one_table_burst`) | p99 354 ms in the first 5 s, and 127 ms in the next. The slowest publish takes 634 ms. |
| One of its leaders is killed (`one_table_killed_leader`) | Publish p99 recovers after 0.75 s, and the slowest takes 900 ms. |
| 1,000 renames a second across 96 tables (`CrossNamespaceTest`, no CPU costs) | 219 / 316 ms, and no table moves. |
| An idle table gets 20,000 parts/s on 100 nodes | Missed: p99 is still 7.9 s after 10 s, and 81% of the parts commit within the 15 s. |
| 40,000 parts/s on 300 nodes, reached within a warm-up of 12 s | Missed: 69% commit, at a p99 of 10.8 s. |

In both misses, a further split of shards that were already overloaded failed. A leader sees only the load that it serves,
so the first split is too small.

Counting the load of a leader with a standing queue five times raised the 81% to 98.5%, and p99 was 3.5 s after 10 s. But the
burst of 4,000 parts/s also had such a queue, and then cost $1.22 instead of $0.88, with a merge p99 of 680 instead of 517 ms.
That change is not kept. Callers that report how many operations wait for a credit would show the demand directly.

## Splitting was off by default at first

On 300 real nodes with the reference workload, and with leaders at their writers, shards had a publish p99 of 220 to 257 ms
in calm seconds. But it was 1.4 to 2.5 s whenever a degraded node moved a shard, and 763 ms overall. One leader had 266 and
690 ms in two runs. With shards on merged logs, the fleet collapsed. The single leader's machine then collapsed too, so splitting
is now on, with smaller shards.

## Mutants

The simulator catches the 14 mutants of S40 to S45. One that omits `bound_index` survived about 6,000 seeds, so a test in
`tests/node/shard_test.cc` covers that case instead.
