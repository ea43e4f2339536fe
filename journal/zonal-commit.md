# Zonal commits without a read of the head

Latencies are p50 / p99 in ms. Figures are from `deed-load-sim` with seed 1, unless they are marked as real.

## Problems

1. In 0.6.0, a zonal commit waited for three zonal writes and then for a read of the head in the standard bucket, which took longer than they did: 61 / 94 for a publish, and 43 / 74 for a resolve.
2. On 300 real nodes with parts of 1 KiB, zonal logs collapsed to a median of 2 s. One store machine sent 565 MB/s, and the next 47.
3. `zonal-fallback = false` acknowledged two copies, and lost a commit if one of them was deleted.

## The cause of the collapse of 0.6.0

Every answer of a bucket was followed by a read of its `identity` (S51). The counts are from `deed-load-sim zonal --nodes 300 --part-median-bytes 1024 --part-p99-bytes 1024 --cold-start --warmup 8 --duration 5 --trace-store`.

| Per second, with 300 logs and 13,000 segments | 0.6.0 | Now |
|---|---|---|
| GETs of `identity` | 108,100 | 127 |
| Zonal GETs of mirrors; of slots; of fence objects | 44,400; 35,300; 0 | 54,300; 24,500; 10,800 |
| Zonal PUTs of segments; of mirrors | 40,500; 5,400 | 40,600; 5,500 |
| Standard GETs of heads and fence objects | 21,900 | 1,700 |
| Zonal GETs per segment, including those of read proofs | 14.5 | 6.9 |
| The busiest key, in all three buckets | 108,300 | 950, the mirror of the shared table's log |
| Publish; resolve | 63 / 105; 44 / 93 | 28 / 47; 13 / 36 |

The sharded emulator keeps a key on one machine, and ignores the bucket when it chooses that. So one machine of 8 cores was offered more requests than all 30 get for standard logs, and each commit waited for two of them. Hedges added to
that. The simulator has no limit for a key, so it shows the counts but not the collapse. The fleet has since shown [a second cause](#the-fleet-still-collapses). The limit of one key on AWS is unknown.

## The design

The writer's read of its own mirror replaces both reads (S210-S213). `src/zonal/zonal_log.h` and `mirror.h` describe it. From the prototype came the order of the reads, the mirror's second revision, the limit on the head's age,
`model/zonal_mirror_check.pml`, and three tests. These parts differ:

- **The prototype had no fence object.** Reading one with every mirror would cost three GETs per segment. The rule of S131, which verifies a revision after its write, needs 0.8. The object precedes the fenced mirror: in the other
  order, the writer can replace that mirror and verify its revision before the object exists (`MUTANT_FENCE_OBJECT_FOLLOWS_MIRROR`).
- **One fenced mirror suffices,** instead of two, since a checked answer always needs all three. So sealers, repairs and callers of `FenceHead` that create no seal share one function in `LogFence`.
- **The mirror's value states that it was overwritten.** The prototype relied on the guard's last seen revision, which can be evicted.
- **An update of a mirror sends no read first,** and a round of slot reads sends none of the head.
- **Readers share their identity checks.** A reader has no mirror of its own, and each move of a table reads dozens of slots. With 94 moves a second, that key still got 9,300 GETs a second before this change. No later run had that many
  moves, so the gain is not measured.

| Read proof, with the reference workload on 9 nodes | Resolve | Slots read per second | All zonal GETs per second |
|---|---|---|---|
| 0.6.0 | 43 / 74 | 306 | 4,001 |
| Wait for the proofs of the slots that are being written, and read only the open one | 16 / 38 | 148 | 1,929 |
| **Read those slots too, accept own copies, and read the mirrors once for all** | 14 / 30 | 237 | 2,201 |

In 0.6.0, a read that found the writer's own copy concluded nothing, and was repeated until the write was proven. S15 requires only that an earlier slot has no foreign object.

| Case | Publish | Resolve | $ per million parts |
|---|---|---|---|
| 40 nodes, parts of about 4 KiB, seeds 1 to 3; the targets are 25 / 40 and 15 / 35 | 23.4 to 23.6 / 37 to 39 | 13.7 to 13.8 / 32 to 34 | 1.33 to 1.38 |
| The same with a third of `zonal_flush_wait`, rejected | 22 / 35 | | 2.18 |
| `zonal_brownout` | 47 / 83 | | 2.31 |
| `zonal_outage`; 142 / 306 in 0.6.0 | 144 / 272 | 80 / 166 | 2.02 |

While logs merge, the moves of tables raise the p99 of a window to 80 or more, since a binding is in the standard bucket. Four real nodes were measured only on a machine with a load near 60. In three alternating runs, their median
publish took 157, 174 and 178 ms with 0.6.0, and 70, 85 and 61 ms now.

## The fleet still collapses

Run [F4](time-0.7.0.md) had this design on 300 real nodes, with 40,000 parts of 1 KiB a second. A publish took **73 / 30,896**, with 33,861 unresolved operations, 30 errors and no violation. Standard logs took 85 / 193.
The simulated 28 / 47 above is of the first 13 s, in which few tables move, and of a store without a limit on its throughput.

**The hot spot is no longer one key, but the logs of one machine.** The sharded emulator keeps all four copies of a segment on the store machine of its writer. Its statistics cover only the standard bucket:

| Standard bucket | The saturated store machine | The other 29 |
|---|---|---|
| Sent MB/s, of all four buckets | 258 | 28 at the median |
| GETs of logs in the whole run; MiB read | 49,541; 838 | At most 25,184; 515, and otherwise at most 110 |
| GETs of bindings, of which each has about 100 | 68,129 | At most 1,144 |
| PUTs a second while measured | 4 to 43 | About 430, on the three that were inspected |

So other nodes kept reading its segments, while its ten leaders could hardly write. The lookups of their tables' bindings waited in the same queue, which explains the leader searches that timed out. The nodes received 198 MB/s from zonal buckets,
which a hot identity, read with a range of one byte, cannot explain. On four inspected machines, the p99 of a window had fallen to 110 to 130 after 7 s, which is when logs begin to merge. It was about 300 to 1,400 for the next 14 s, and then seconds.
The counters do not show which readers dominated: moves, takeovers, or reads from the store. This is [a known failure](bugs/saturated_store_machine_does_not_recover.md), which zonal logs reach without a fault.

**A load of a zonal log is expensive.** It reads each slot from three buckets, and from the standard bucket too if the slot is empty or they take 50 ms. It reads up to 64 slots beyond the end, and writes to decide the slots that are in flight.
In the simulator, the largest loads take 500 to 680 GETs, 2 to 6 MiB and about 0.6 s, and up to half of the GETs find nothing. On a saturated store they take 1,200 to 1,800 GETs, 7 to 20 MiB and 3 to 8 s, since the log grows meanwhile. Moves continue to start.

`--sharded-store` now gives the simulator a queue for each store machine. The figures are of `deed-load-sim zonal --nodes 40 --machines 4 --part-median-bytes 1024 --part-p99-bytes 1024 --cold-start --warmup 6 --duration 18 --settle-timeout 5
--sharded-store --store-mib 85`. That limit was chosen to be near saturation, and is not calibrated: 30 nodes have a p99 of 137 at 110 MiB/s. It shows a degradation, but no unresolved operation.

| Variant | Publish | Resolve |
|---|---|---|
| Before [the request window](request-window.md) | 97 / 1,415 | 73 / 7,739 |
| The same without merging of logs (`--busy-load 1e9`) | 31 / 359 | 16 / 614 |
| The same with merging, and a read-ahead of 16 slots; rejected | 85 / 1,436 | 65 / 7,699 |
| With the request window | 111 / 880 | 99 / 6,837 |
| **And with the log's priority for slot checks** | 83 / 931 | 70 / 6,613 |
| And for updates of mirrors; rejected | 133 / 1,083 | 117 / 9,415 |
| Standard logs, with the request window | 70 / 150 | 45 / 104 |

A leader's slot checks shared the 128 control connections of a bucket with its loads of other logs. In F4, the p99 was 1.6 s for a connection, and over 5 s for a read proof. They now use the log's connections, as those of standard logs do.
That removes a priority inversion, but has no measured gain. Why some simulated resolves wait until the load ends was not traced.

The emulator exaggerates the hot spot, since AWS would serve the four copies from four buckets. The amplification is the product's, and its effect on AWS is unknown. These designs were not built. The first two change S30 or S50, and need a model:

- Read one copy of each slot below a position that the writer or a mirror reports. A restored process can leave a losing copy in one bucket, so the reader must verify the chain of attempt ids from a decided slot.
- Let a planned move read only up to a position that the leader names. It then neither searches for the end nor decides slots in flight.
- Move a table without a load of its log, by sending its state to the successor.
- Give the emulator an owner for each bucket's copy. That forwards most zonal requests between store machines, which already use 4.3 of their 8 cores.

## Rejected

| Option | Why not |
|---|---|
| Exclude a failed bucket, so that the other two are a quorum | It gave 26 / 43 in `zonal_outage`. But the loss of both then loses the last 100 ms of commits, and it needs two barriers, a return protocol and a second kind of segment. |
| Read each mirror after its own bucket's write | A checkpoint can raise that mirror afterwards, and the collector empty the other two buckets before their writes (`MUTANT_MIRROR_READ_FOLLOWS_ONLY_ITS_OWN_ANSWER`). |
| Several copies of the identity | Existing sets lack them, and a writer would still send twice the GETs. |
| Appends, which notice a deletion without a read | They cannot be pipelined, and single segments could not be collected. |

## Effect on other features

| Feature | Effect |
|---|---|
| Splits, joins, drops, renames, undos, views, unloading | None. They depend on when a record takes effect, and a checked record is one that the later read would have confirmed, or that precedes the sealer's walk. |
| Takeovers and the collector | The mirror is fenced beside the write of the head, and takes less time. A fenced head alone no longer stops a writer, so nobody may infer the end of a log from it. The collector seals each such log before it folds it. |
| Repairs | They fence a mirror too. If they reach no bucket, they need `--nodes-stopped`. |
| Erasures | A checkpoint raises a mirror before the head, as before. Fence objects hold no data, and stay like the mirrors. |
| Backups, and a pool that is restored under a running node | Backups only read. A leader notices a replaced head within 700 ms by its own clock, instead of before its next commit. |
| The change feed | An idle zonal leader confirms its stream with its polls of the head, so a confirmation can be 200 ms older. |

## Limits

- An emptied bucket counts again if delayed copies of both the create and the first overwrite of a mirror arrive in it, the store gives equal bytes equal ETags, and the writer has seen no later revision. The identity has the same limit.
- Read-only nodes that poll the store still read the identity, up to once per round trip and bucket.
- Segments that an earlier release wrote with `zonal-fallback = false` keep their risk until their log is sealed and their parts have moved.
