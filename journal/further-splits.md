# Further splits, and sudden loads

## Problem

On 300 real nodes, the shared table was split up to four times. The first split took 364 to 605 ms, and each further one 1,080 to 1,698 ms. [split-policy.md](split-policy.md) has the policy.

One guess in [fleet-after-packs.md](fleet-after-packs.md) was wrong. The second alternated run had no second split: its counters show no transaction across shards before the third measured second. Its only leader
had kept up for 30 s, then its commits took 1.3 s, and the first split followed about 3 s later. That delay is not fixed.

A published cut also stops a split table every 15 s. Without those three seconds, the third run's shared p99 would have been 362 ms instead of 403.

## One split instead of several

These causes were inferred from the code and the logged shard counts. Each has a unit test, and none was measured on a fleet by itself.

| Cause | Change |
|---|---|
| A shard took the full link of its host for its own, although nine other nodes filled it. Its small load became the table's capacity, and the table was split at once. | In a split table, a full link counts only if the node has most of its host's load. |
| One starved machine had the same effect through its thread. | One shard lowers the stored capacity at most by half. |
| At 32 shards, a tiny stored capacity made the table count as always overloaded. Any two large samples then caused a split, such as from 32 to 45. | The floor of 10,000 also applies to the decision, not only to the size. |
| The backlog of a stall looked like load. | While the leader keeps up, the excess must last four times as long. |

A later fleet run of 400 s had these changes, and one machine that lost five cores. The shared table was split once, but that took 4.5 s, after a try that had timed out. Three ordinary tables were
also split, into 26 to 32 shards, probably on that machine. The faster detection below may have contributed. A namespace now needs a load of 1,000 to be split; no fleet has run with that limit.

## A shorter stop

Each shard stopped its writes as soon as it had its lock, while others still waited for their merges, whose p99 on the fleet is 1 s. Only the first shard flushed, so the resident parts of all others
passed through one node. Now the locks stay queued in a first round, in which each shard drains and flushes. A second round takes them.

`deed-load-sim healthy --nodes 48 --shared-links --link-mib 160 --shared-fraction 1 --rate 2000 --split-load 2500 --part-median-bytes 4000 --part-p99-bytes 20000 --warmup 14 --duration 6 --fault shared_burst --factor 3`:

| Variant | Publish p99.9 with `--busy-load 1e9`, seeds 1 to 4 | Without it, seeds 1 and 2 |
|---|---|---|
| Before | 681, 526, 615, 510 | 708, 692 |
| Queued locks | 556, 497, 638, 531 | |
| And the flush in each shard | 534, 489, 563, 473 | 491, 497 |

On 12 real processes at a load average of 75, three pairs of runs showed no gain: the p99 of 6 s was 533, 565 and 613 ms before, and 495, 628 and 514 ms after. These tables have few shards and short merges.
With 300 simulated nodes, the p99 of the worst second fell from 961 to 674 ms.

Three serial writes remain, two of them as the slowest of all shards: the proof of the moved references (S17d), the intents and the decision. A waiting publish then needs a route, its claim and its own write.

| Rejected | Why |
|---|---|
| The first split also flushes in its queued round | That flush had run beside the placement. In `one_table_killed_during_split_with_log_merges`, the recovery took 6.75 s instead of 4.25. |
| The intents do not wait for the proof | On paper: a deposed leader's parts could refer to deleted objects. |

## A sudden load

Two traces of `ShardPolicy` showed a saturated thread that was not split in time.

| Cause | Change | Result |
|---|---|---|
| The leader lowered the credits, its queue moved to the callers, and the saturation seemed over. | It lasts while the callers offer twice what is served. | 60 nodes with a shard key, seed 1: the p99 is normal after 8 s, and was still 966 ms after 10 s. Seed 2 and hashed names hardly changed. |
| The thread alternated between intervals with 200 and 7,000 operations a second. The peak counted as its capacity, and the next interval as a stall. | The served load is a mean of two intervals. | `default_split_sudden_load`, seed 1: split in the second second instead of the ninth. Seeds 2 and 3 were not late. |
| An urgent split gives each caller one credit, which lengthens the backlog. | Tried: no such limit for a saturated thread. | Removed. The median of the first second fell in two of four runs, but that of the next rose in all, since the split took longer. |

**The backlog is the bottleneck that remains.** Its ids are older than the newest receipt, so S45 keeps their home in the root, and each needs two phases. The root's thread commits at most a seventh as many of those
as of ordinary publishes, so one second of overload takes up to ten to drain. With a shard key, they also reserve the keys (S142), and new publishes have 300 / 1,300 ms meanwhile. `default_split_sudden_load` marks this as missed.
