# When to split a namespace

## Problem

Version 0.4.0 split at a fixed load of 1,500, which is about 500 reference parts a second. One leader serves several times that. So a
table with 1,600 parts/s on 12 nodes had 142 / 224 ms (p50 / p99) and cost $2.45 per million parts, and guarded inserts collapsed at
2,400 a second, although one leader commits 8,000. No constant suits both a link of 20 MiB/s and one of 3 GiB/s.

## Design

`ShardPolicy` keeps the arithmetic of 0.4.0, with a measured capacity in place of the constant. A positive `split-load` supplies that
number instead, which is how tests and simulators force splits.

- The thread and the outgoing link use signals that existed: the standing queue of `RequestScheduler`, and `IsBandwidthScarce`. The
  incoming link had none that the leader could see, so requests carry their send time.
- `RequestMix` predicts the work of the busiest shard from up to 512 sampled requests. Each share of a transaction across shards counts
  as 8 operations. That fits the simulated capacities of 4, 16 and 64 shards in [shards.md](shards.md#capacity). It was not calibrated on real machines.
- The shard map stores the capacity, because a link that has no queue does not show how much room it has.

## Gains

`bench/targets/measure_targets.py OLD NEW --warmup 4 --duration 8` ran real processes on a quiet virtual machine with 32 AMD EPYC cores,
with seeds 11 to 13 and plain ids. No run had a violation or an unresolved operation.

| Case | 0.4.0 | Measured policy | Target |
|---|---|---|---|
| `one-table`: publish | 141 / 220, 141 / 220, 141 / 222 | 87 / 137, 85 / 170, 89 / 156 | 85 / 150 |
| Its merge p50; its cost | 397 to 412; $2.38 to $2.44 | 135 to 139; $0.43 to $0.44 | 300; $0.70 |
| `guarded-8000` | Not run | The full rate at 114 / 305, 100 / 402, 112 / 468 | p99 200 |
| `300-writers`, one run of 6 s after 12 s | 8,282 parts/s on 45 shards | 12,042 parts/s on 14 shards | |

The first three rows were not split, so their remaining misses are those of one leader. In the last row, both runs were invalid and had
latencies of seconds: the generator fell behind beside 300 node processes.

In one run of `guarded-2400`, the default had 65 / 117 and $0.27. With `--split-load 1500` it had 216 / 309 and $2.75, and did not collapse as
0.4.0 does. That difference to 0.4.0 comes from the index of shared locks and from the faster claims, which were not measured apart.

The next figures are simulated, with seed 1. The claims of plain ids were still serial in all of them, except in the last column's brackets.

| Case | Fixed load of 1,500 | One leader | Measured |
|---|---|---|---|
| `target_one_table` | 141 / 223, merge p50 413, $2.44 | | Not split: 89 / 137, 131, $0.43 |
| `target_guarded_inserts` | 13% of the rate | | Not split: the full rate at 81 / 147 |
| `one_table`, 2,400 parts/s | 138 / 229, $1.73 | | Not split: 99 / 165, $0.35 |
| 400 parts/s on 6 links of 30 MiB/s | Not split | 125 / 954, $1.37 | 165 / 291, $3.84 (88 / 190) |
| 600 parts/s on the same | 206 / 3,577 | 277 / 1,263, $0.92 | 191 / 723, $2.27 (106 / 706) |
| 100 parts of 800 KB a second on 6 links of 160 MiB/s | 175 / 309 | 168 / 409, $6.36 | 176 / 320, $15 |
| The shared table of 150 nodes on 15 links of 160 MiB/s, 4,000 parts/s after a ramp* | 197 / 394 on 32 shards | | 193 / 369 on 34 shards |
| 300 writers, parts of 1 KiB, from 200 to 20,000 a second at once* | p99 4,599 in the first second, then 124 / 192 | Does not keep up | 6,517, then 126 / 195 |
| `one_table_congested_link`, committed fraction in seeds 1 to 5* | 0.25 to 0.94 | | 0.72 to 0.89 |

\* Before the last refinements below.

So a split at a full link lowers the publish p99, but doubles or triples the cost, and about doubles the median of merges. By those two
measures, the default is still more than 10% worse than `max-shards` 1 there.

The last row gained most from [a separate fix](bugs/flood_degrades_each_leader.md).

## What failed

| Attempt | Result |
|---|---|
| The thread's utilization, with a limit of 85% or 92% | Batches grow with the load, so guarded inserts had a p99 of 147 ms at 100%. It split `one_table_burst`, whose one leader had 92 / 170, into 139 / 218. A truly overloaded simulated leader showed only 60% to 90%. |
| `IsBandwidthScarce` alone | It is the median of 64 writes. In a flood, the leader was replaced before it became true. |
| The callers report their last transit time | In a flood, the reports wait in the same queue, and showed 0 to 1 ms. The one-way delay showed 123 ms in the first interval. |
| A full link must last for 1 s | Bypassed payloads, or a full log, hide it again in that time. The table with 400 parts/s oscillated with a period of 6 s, and was never split. |
| The offered load exceeds the served one | It does so for ever once payloads bypass the leader, also at a good latency. It now only makes a split urgent. |
| A split at a full link is sized like any other | During the ramp of 150 nodes, that gave 13 shards and 294 / 1,588 ms. Twice as many fixed it, together with a fix of the simulator, whose addresses had hidden the machines from placement. The two were not measured apart. |
| Sampling the first 64 requests of each interval | The flood of 300 writers got 188 shards, probably because merges arrive in bursts. |
| Acting on one interval | A leader with a tenth of its CPU split its table before it declared itself degraded, and that capacity would have kept the table split. Two equal intervals did not suffice either. Ignoring a leader that serves less than half of its recent peak prevents it in two of three seeds. |

## Open

- A capacity that is too low is never raised. Trying fewer shards from time to time would find that, but overload a table that needs them.
- If every transaction starts with the same name, the first shard may see none of them. It then joins only after `join-delay`.
- The split policy does not know whether the other nodes have room.

## A step to 40,000 parts a second

`target_many_writers --warmup 14 --aligned-id-fraction 1`, seed 1; the first row has a warm-up of 16 s. Its target is a p99 of 500 ms.

| Variant | Shards | Rate | Publish p50 / p99 | Cause |
|---|---|---|---|---|
| Names are hashed | 100 | 90% | 572 / timeouts | Each merge crosses 11 shards. Its locks outlast `inquiry_delay`, and up to 9,700 inquiries a second slow the homes further. |
| Inquiries start after 3 s | 100 | 98% | 167 / 1,019 | The merges still fill the threads. |
| The partition is the shard key | 13 | 91% | 135 / timeouts | It has 101 / 188 before the step, and is not split again. Probably a shard with many keys saturates, and only the first shard can start a split. |

The scenarios `default_table*` and `default_split*` repeat those with a fixed `--split-load` under the default policy. `default_split_killed_during_split` misses its
5 s: the kill aborts a split that the flood has already delayed by 3 s, the next one ends after 10 s, and the backlog after 15 s.

## On 300 nodes

| Finding | Cause | Change |
|---|---|---|
| 4,000 parts/s got 126 shards. | The offered load counted the bytes of bypassed payloads, and the served one did not. A starved leader also measures a tiny capacity. | Both count these bytes. Beyond 32 shards, the capacity counts as at least 10,000. |
| The table was never split, and had 207 / 810 ms instead of 122 / 350. | The leader's uplink was full, and its commits alternated between 115 and 400 ms. The state of the link compares large writes with small ones, and the bypass hid the rest. | A link is also full if a tenth of the operations bypass it, or if most commits of 2 s take 250 ms. |

These causes were inferred from counters. The simulator did not reproduce the missing split, so the signal of late commits was tested there with the other signals off. The bypass alone first needed a quarter of the operations, which that fleet did not reach.

| Signal of late commits | A full link | `target_one_table --fault brownout`, seeds 1 to 4 |
|---|---|---|
| The oldest write in flight is older than 150 ms and 5 or 6 reads, in 5 of 8 samples | Split | Split in all, in vain |
| The same with 4 reads, in 11 of 12 samples | Not split at 166 / 422 ms | Split in all |
| A commit takes a whole interval of 250 ms, in 5 of 8 samples (chosen) | Not split at 166 / 422, split at 272 / 537 | Split in none |

The oldest write is a bad measure, since a later segment may already have committed its copy.

## Splits by any shard, and after a failure

Every shard now runs the policy, and proposes its plan to the first one. `RequestMix` had also compared the load of a key with that of its own shard, so a shard with five busy keys predicted no gain.

A new shard keeps the plan of a split, and proposes it again if that split is abandoned. In `default_split_killed_during_split`, with seeds 1 to 3, the split then ends about 1 s earlier, which is about 3 s after the kill.
The target of 2 s is missed: the takeover takes 1 s, and the split as long again while the successor's link is flooded. Publishes wait up to 5 to 10 s, of which 3 s precede the kill.

## The step at full size

`target_many_writers --nodes 300 --cpu-slowdown 1 --rate 20000 --warmup 8 --ramp 3 --duration 8`, simulated with seed 1. With slower cores, each log's own store requests weigh far too much, so the scenario itself still misses its targets.

| Variant | At 40,000 parts/s | During the further split |
|---|---|---|
| Hashed names and plain ids | 65 / 122 ms, on 33 and then 106 shards | A p99 of 961 ms for one second; the target is 500 |
| `--properties 1 --aligned-id-fraction 1` | 294 ms, and timeouts at the p99 | |

A split waits for the running merges, and then takes four serial steps at the store. In the second row, the first split left a backlog of about 25,000 operations with old ids. Each needs two phases, so the root
drained only 1,900 a second. Meanwhile they reserved every shard key (S142), and new operations waited for them. Two remedies failed in a smaller model of that run, and were removed:

| Attempt | Result |
|---|---|
| From the start of an urgent split, the leader holds the operations with newer ids, so that these get a new home | The p50 afterwards was 250 instead of 270 ms, with as many operations in two phases. |
| It also delays the split by up to 2 s, until the older ones are done | Worse: no commits for 2 s, and the backlog stayed. Callers with a backlog send their new operations first. |

An old home could instead log a claim, and pass the operation to the shard of its names. That needs new rules for waits and aborts.

## Guarded inserts

A schema part prevents a split, so one leader must serve 8,000 inserts a second. Its thread is the limit.

- On real processes, it used 0.61 of a core at 4,000 a second, with 66 / 124 ms. The profile is flat: planning and appending take about a third.
- At 8,000 a second, three runs on a machine with a load average of 53 were invalid, since the generator fell behind. Their p99 was about 4 s.
- In `target_guarded_inserts`, the modelled costs add up to the whole thread: 70% for forwarded calls, 14% for its own callers and over 20% for store requests. So each further request of the leader raises the p99 steeply.
  With hedged read proofs, seeds 1 to 3 had 547, 241 and 712 ms, and exactly the same with `--max-shards 1`. Without them, seeds 1 to 5 have 154, 427, 220, 251 and 277 ms.

The target of 200 ms is missed. A schema in the [properties](../docs/tables.md), with a shard key, allows a split.

## One table at 1,600 parts/s

Simulated seeds 1 to 5 have a p50 of 84.5 to 89 ms and a p99 of 142 to 157, merges of 137 to 153 ms, and $0.48 to $0.55. Three real runs at a load average of 53 had 90 to 99 / 152 to 165 ms.
The latency is that of one large segment. `--repeat-distance 1` gives 84 / 162 to 188 ms, and 0 gives 106 to 110 / 194 to 205.

## Short faults

A fault of one second split a table that its leader could serve, for at least the `join-delay`. The fault itself, or the backlog after it, looks like a full link or a saturated thread.

`SaturationFilter` remembers the load that the leader has served for 4 s without saturation. Unless the mean offered load exceeds that by a quarter, a saturation counts only once it has lasted 4 s. So a sudden
load is split as early as before, and a slowly growing one 4 s later.

These runs are simulated, with seed 1: `default_table --nodes 12 --rate 2400 --shared-links --cold-start --duration 12`. Without a fault, the table has one shard, a merge p50 of 176 ms, and costs $0.46 per million parts.

| Fault | Before: shards; publish p99; merge p50; cost | With the filter |
|---|---|---|
| The store stalls for 1 s | 12; 1,523; 377; $1.68 | 1; 1,286; 213; $0.76 |
| A sixth of the link for 1 s | 12; 1,908; 401; $1.70 | 1; 1,681; 224; $0.78 |
| A quarter of the link for 2 s | 12; 1,476; 370; $1.79 | 1; 881; 203; $0.66 |
| A quarter of the CPU for 1 s | 12; 2,226; 383; $1.78 | 1; 693; 194; $0.80 |
| A third of the CPU for 2 s | 12; 1,336; 386; $1.66 | 12; 485; 322; $1.45 |
| A sixth of one link for 2 s, with 22 shards on 36 nodes | 32; 483; 379; $5.14 | 22; 169; 359; $3.91 |

The fifth row still splits, which was not traced. A leader that has just adopted a shard has no reference, and splits as before.

| Attempt | Result |
|---|---|
| Compare the current offered load with the reference | The first five rows still split. The callers' nodes hold requests back during the fault, and then report up to twice the load. The mean since the reference includes both. |
| Take the offered load as the reference | A leader that serves a third of it behind low credits would count as sustaining it. `CreditsDoNotHideASaturatedThread` caught that. The table above precedes this fix. |

Whether such a split caused the stall in the fleet's first run of 0.6.0 is unknown, since that run was not traced.
