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
| How does a split move data? | As an ordinary transaction across shards. A join is the same code. | Children that share the parent's checkpoint. It would not depend on the size of the table, but the parent's objects would need a new retention rule, and a join another mechanism. The price of the choice is that a large table moves in many steps. |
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
That change is not kept. Callers now report their demand; see below.

## Splitting was off by default at first

On 300 real nodes with the reference workload, and with leaders at their writers, shards had a publish p99 of 220 to 257 ms
in calm seconds. But it was 1.4 to 2.5 s whenever a degraded node moved a shard, and 763 ms overall. One leader had 266 and
690 ms in two runs. With shards on merged logs, the fleet collapsed. The single leader's machine then collapsed too, so splitting
is now on, with smaller shards.

## Making it the default

All figures here are simulated, unless they say otherwise. `deed bench` with 2,000 parts/s on six processes split its table in
306 ms without a violation, but the machine's load average was 110 and the report marked the run as invalid, as it did that of 0.2.0.

### A burst of 20,000 parts/s on 100 nodes

| Change | Result |
|---|---|
| None | p99 11 s after 10 s; 88% of the parts commit in 15 s |
| Callers report their demand, and shards get a load of 300 | p99 5 s after 10 s; 90% |
| The root's backlog no longer blocks the clients of the namespace; requests that waited for the split queue again; samples of 250 ms | p99 232 ms in the fourth second; 99% |

The last three changes were not measured apart. An operation from before the split keeps its home in the root, where it needs
two phases, so the backlog drains for seconds. It must not hold up the new operations.

With five times slower cores, the backlog then looked like further load, and a second split failed on the overloaded root. So
5 s must pass between splits, and the size of a split uses the reports of the last second. In `hot_table --max-shards 256`,
that raised the goodput from 0.73 to 0.84 and ended its two seals. Fewer inquiries about active tries raised it to 0.87. One
leader has 0.64 there, but a merge p99 of 1.1 s instead of 2.8 s: two phases exhaust the CPU of that whole fleet.

### A congested link

On 300 real nodes the table never split. Its leader's link saturated at a load of about 2,300, just as the split began, and
the backlog of 300 callers then flooded each successor. The simulator reproduced that with 4,000 parts/s at once on 100 nodes
with links of 40 MiB/s, and more severely with `one_table_congested_link`.

| Design | 100 nodes | `one_table_congested_link` |
|---|---|---|
| None | No split in 10 s; 4 seals | |
| A load unit of 16 KiB; the leader holds all operations from the decision on; a caller stops after 500 ms of silence | Split in the fifth second, after a seal. With 60 MiB/s it was worse than no change. | |
| Instead of holding: a split after one sample, and one credit per caller meanwhile | Split in the third second; no seal. The rule about silence gained nothing, and is removed. | No split in 7 s |
| One credit after a failed request, lifted by the next grant | | No split in 8 s, in two of three seeds. Grants from the old leader, and from the new one before it had enough reports, lifted it. |
| One credit at a new term after an outage, and then doubling (chosen) | As the third row | One seal, and a split after 4 to 8 s in three seeds |

The first leader still declares itself degraded in that scenario, since its store requests share the link.

### Large tables

A step moves 16 MiB of manifests in name order, so a generation may be mixed. On 300 nodes at 40,000 parts/s, a further split
took at least six steps, and publishes had a p99 of 616 ms meanwhile. So a step under merges misses the 500 ms: it first waits for the running tries.

### Published cuts

A read-only node cannot pause writers, so a leader publishes a cut every 15 s. At 2,400 parts/s on 18 shards, that raises the p99
of publishes from 138 to 147 ms, and that of a merge's transaction from 335 to 539 ms. Without cuts, such a node cannot list a
busy table at all, which 0.2.0 could. Publishing on demand would need a write or a peer connection, and that node has neither.

### Capacity

`healthy --shared-fraction 1 --part-median-bytes 1024 --part-p99-bytes 1024 --cpu-slowdown 5 --split-load 100 --busy-load 1e9`,
with a ramp, `--max-shards N`, four nodes per shard, and rising values of `--rate`; for 64 also `--shard-fraction 0.001`. The
capacity is the goodput at saturation: 2,300, 2,100, 5,600 and 17,700 parts/s for 1, 4, 16 and 64 shards. A merge has 9 or 10 names, so it
calls about 3 other shards of 4, and 8 of 64, three times each. Two designs remain unbuilt: a prepare that also locks, for shares
that only remove given versions, would save a third of these calls; and a hash of a name's partition would keep most merges in one shard.

Cost is missed for the same reason as everywhere: each log with a shard writes at its flush interval. Shards with a load of 750
cost $1.07 per million parts in `one_table`, those with 300 cost $1.12, and the present ones $1.35. Larger ones congest machines.

## Mutants

The simulator catches the 14 mutants of S40 to S45. One that omits `bound_index` survived about 6,000 seeds, so a test in
`tests/node/shard_test.cc` covers that case instead. Seeds 90 and 265 caught the mutants of unread parts and of stale published cuts.
One that removes the gap between the version indexes of a mixed generation survived about 1,800 seeds, and is not in the list.

The policy of this page was replaced; see [split-policy.md](split-policy.md).
