# The targets of busy tables and of 1,000 nodes

[The later runs of the real fleet](fleet-release.md) supersede the simulated and the fleet's figures on this page.

Latencies are p50 / p99 in ms. Real processes shared 32 AMD EPYC cores with other work, at the stated load average. No real run had a violation.

| Target | Figure and method | State | Measured bottleneck | Remedies |
|---|---|---|---|---|
| One table, 300 writers: 40,000 parts/s at a p99 of 250 | 68 / 122 with plain ids and 59 / 110 with aligned ones, simulated (1) | Met in the simulator | | |
| A p99 of 500 during its split | 674 and 620 in the worst second, 594 and 546 in its 5 s (1) | Missed | Three serial writes, two as the slowest of 124 shards | [Queued locks and a flush in each shard](further-splits.md#a-shorter-stop), from 961 |
| A sudden load that needs a split | A split after 1 to 2 s, and a backlog for up to 10 s; `default_split_sudden_load` | Missed | The root's thread, which commits the backlog in two phases | [Three](further-splits.md#a-sudden-load), and [two earlier ones](split-policy.md#the-step-at-full-size) |
| One leader: 26,000 parts/s, or 38 us of its thread for a part | 67 to 69 us at 5,000 parts/s from 40 nodes, and 72 for `5868c0e5`, at a load average of 53 to 81. 53 to 59 us in batches from 4 writers (2), at 70. | Missed on a busy machine | Its thread, with a flat profile; see below | [Six changes](node-cost.md#the-leaders-thread), from 54 to about 30 us in batches; [I/O threads](io-threads.md), from 91 to 76 |
| Plain ids within 1.2 times the latency of aligned ones | 85 / 154, 86 / 153 and 87 / 161 against 77 / 150, 76 / 150 and 78 / 162, on real processes at 70 (3). At most 1.15 in (1). | Met, unless the shards are saturated | There, the claims' messages: 116 / 764 against 77 / 160 in the last row below | |
| No workload more than 10% worse than with `max-shards` 1 | The table below, simulated | Met for publishes; missed for merges and cost | A merge across shards takes three writes, and each shard has a log | [A measured policy](split-policy.md#gains), [deferred locks](combined-prepare.md) and shard keys |
| 1,000 nodes: 200,000 parts/s at a p99 of 250 | 68 / 138, simulated (4) | Met in the simulator | | |
| Its collector keeps up | That simulation ended before a round. A rehearsal on 9 nodes had a flat backlog (5). | Not shown at that size | | |

1. `deed-load-sim target_many_writers --nodes 300 --cpu-slowdown 1 --rate 20000 --warmup 8 --ramp 3 --duration 7`, seed 1. The ramp's first split gave one second a p99 of 3.5 s.
2. `bench/library/run.sh s3 'forward --parts 200000 --part-bytes 1024 --writers 4 --concurrency 6000 --merge-sources 8'`
3. `deed bench --nodes 12 --split-load 600 --rate 1200 --warmup 10 --duration 8` with `shared_table.json`, seeds 1 to 3
4. `deed-load-sim healthy --nodes 1000 --machines 100 --rate 200000 --shared-fraction 0.02 --shared-links --link-mib 160 --part-median-bytes 256 --part-p99-bytes 1024 --files-per-part 2 --cold-start --warmup 7 --ramp 5 --duration 5`
   at `5868c0e5`. It takes 17 minutes and 8 GB.
5. `bench/fleet/run_local.py --node-host-count 3 --nodes-per-host 3 --store-host-count 2 --warmup 20 --duration 60 '--bench-arguments=--workload bench/workloads/headroom_small_parts.json' '--node-arguments=--gc-interval 10 --gc-retention 10'`

## The leader's thread

With 40 writers, planning and appending take 24% of the thread, system calls and context switches 12%, and the allocator about 10%. The searches for names, which are part of the first figure, take 4%.
No function of ours has more than 2%. The best remaining candidates were each worth less than the 3% by which equal runs differ, so none was built.

## Defaults against one leader

`deed-load-sim healthy --shared-links --cold-start --shared-fraction 1 --warmup 12 --ramp 4 --duration 6`, seed 1. Each cell has the publish latency, the median merge and the cost.

| Workload | `--max-shards 1` | Default | Shards |
|---|---|---|---|
| 1,600 parts/s on 12 links of 600 MiB/s | 86 / 171, 139, $0.48 | The same | 1 |
| `limited_links` | 100 / 219, 220, $1.93 | The same | 1 |
| 2,000 guarded inserts a second on 24 cores of a quarter of the speed | 109 / 230, 173, $0.24 | The same | 1 |
| 1,400 parts of 1 KiB a second on 6 such cores | 183 / 400, 261, $0.24 | The same | 1 |
| 100 parts of 800 KB a second on 6 links of 160 MiB/s, without merges | 185 / 345, $3.45 | 186 / 345, $3.72 | 5 |
| 400 parts/s on 6 links of 30 MiB/s | 213 / 697, 287, $1.24 | 86 / 170, **408**, **$4.32** | 6 |
| 600 parts/s on the same | 262 / 772, 325, $1.28 | 92 / 184, **428**, **$3.20** | 6 |
| 1,600 parts/s on 12 links of 40 MiB/s | 310 / 1,176, 425, $0.93 | 87 / 168, 418, **$2.90** | 12 |
| 2,200 parts of 1 KiB a second on 24 slow cores | 153 / 589, 207, $0.19; 95% commit | 101 / 411, **422**, **$3.17** | 24 |
| 2,700 of them | 616 / 5,357, 595, $0.08 | 116 / 764, 461, **$2.75** | 24 |

One real case was worse in throughput too. The closed loop of (2) was split over its five nodes, and committed 7,800 and 5,200 parts/s instead of 8,800 and 8,300. The runs were not concurrent,
and the machine had no idle core. That benchmark now sets `max-shards` 1, since it is meant to measure one leader.

## What grows with the square of the nodes

| Item | At 1,000 nodes |
|---|---|
| Gossip, with the routes | Under a tenth of a short profile of the simulator. A node's CPU time for a part is 1.2 ms there. |
| Shard maps and claims | Nothing: one leader served the shared table, and a map has one entry for each split. |
| Peer connections | The workload reads through random nodes, so it opens up to 22,000 a second until the mesh is complete. The simulator does not charge them. One connection now serves both directions. |

The store requests grow only linearly, but are the larger cost: 324,000 a second until the logs are merged, most of them the reads of 1,000 busy logs.
