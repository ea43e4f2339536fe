# Collector: index, actors and retention

## Problem

At 40,000 parts/s, 300 logs write about 180,000 segments in a 30 s round, and the pool may hold 900 million objects. A
round must find the objects whose count reached zero without reading the pool or the whole index, in bounded memory, on a
node that also serves publishes. Any actor may pause for any time. [docs/collector.md](../docs/collector.md) has the
resulting rules and the current figures.

## Index

This leveled index was replaced; see [index-slices.md](index-slices.md).

**Chosen: one leveled tree of additive deltas, in range-partitioned runs.** Count, referenced bytes and size all add, and
an object without references is the zero element. So the index has no tombstones, tiers merge in any order, and a segment
that is added and removed within four rounds vanishes in the first merge. Unreferenced objects are on separate lists.

These alternatives were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Hash shards, each with its own runs | A round touches every shard, so its PUTs grow with the pool: 900 shards of a million objects. Hashing also scatters the new segments of a log, which are adjacent in key order. |
| Absolute values, newest first | A tombstone lives until it reaches the last level, and most objects are short-lived. A lookup of a new key visits every level anyway. |
| Finding zeros only during compaction | It needs no lookups, but a cold object would be reclaimed only when its deltas meet, which may be never. |
| Bloom filters in all levels | 1.1 GB for 900 million blobs, on every node that deduplicates. |

The first version missed the goal that ten times the cold data costs at most 1.5 times the round time. Once the index
outgrew the cache, 1,000 cold removals cost 3,000 GETs. Each row adds to the one before, except the indented options.
The figures are means of `collector_benchmark --objects N --rounds 12`; the last row has 40 rounds.

| Change | Store time at 0.9 million | At 9 million | Requests at 9 million | Ratio |
|---|---|---|---|---|
| First version | 1,281 ms | 2,451 ms | 4,004 | 1.91 |
| No second lookup of a candidate that the parent round found at zero | 1,276 ms | 1,983 ms | 2,945 | 1.55 |
| &nbsp;&nbsp;with 8 KiB blocks instead of 32 KiB (rejected) | 1,468 ms | 2,158 ms | 3,323 | 1.47 |
| &nbsp;&nbsp;with no cache (rejected) | 1,857 ms | 2,245 ms | 3,437 | 1.21 |
| &nbsp;&nbsp;with no cold removals (for comparison) | 1,219 ms | 1,186 ms | 1,248 | 0.97 |
| Blocks that were read do not evict blocks that were written | 1,276 ms | 1,802 ms | 2,458 | 1.41 |
| &nbsp;&nbsp;with a cache of 96 MiB instead of 64 MiB (rejected) | 1,276 ms | 1,788 ms | 2,447 | 1.40 |
| 128 reads in flight instead of 64 | 1,240 ms | 1,548 ms | 2,507 | 1.25 |

Smaller blocks were a wrong guess: they were slower at both sizes, with more requests. The two rejected rows with a better
ratio get it by slowing the small pool. What remains is about one GET per cold removal, and two at 900 million objects,
where the block indexes exceed the cache. At that size the first version took 2,996 ms and 5,162 requests, and the final
one takes 1,820 ms and 3,579.

Not measured: compaction into the last level of the largest index, which takes more rounds than the benchmark runs, and
900 million blobs, whose index would be about 40 GB. With 45 million blobs among 90 million objects, a round took 1,639 ms
of store time and 1,300 ms of CPU.

## Actors

**Chosen: one actor folds a whole round, and one overwrite commits the cut, the runs and the marker.** The
alternative fixes the cut in `gc/state` first, so that several actors can fold shards of it. A round at full load needs about
1 s of CPU and 2 s of store time in 30 s, so that parallelism would gain nothing. It would cost a phase, and a read of
every checkpoint by every actor or a shuffle. The claim is a hint, and `deed gc run` ignores it.

A backlog after a long pause does not fit in memory. Rounds that stop early and condemn nothing solve this, because the
safety argument needs only the cut of the condemning round to be past its announcement.

Idle pools lengthen the interval instead of probing the logs. A probe would miss the release of a hold, which waits in a
writer's open batch until the next checkpoint.

## Retention

A wall-clock time in the marker fails when a clock jumps forward. A timer in the actor alone starts again with each
actor, so a fleet that restarts often would never delete. The pool clock sums disjoint monotonic intervals, and survives
both. Alone, it was too slow: a test that ran a new actor every few seconds had not deleted after 150 s with a retention of
100 s, because the time between one actor's write and another's read is lost. An actor now uses the greater of the pool
clock's age and its own timer. Both are lower bounds.

Servers register their retention periods in `members/`, which each round reads anyway. Taking the maximum with the actor's
own option would let `deed gc run` with default flags lengthen a short period.

## Found by review

- A count above zero does not prove that a blob exists, because an upload holds a blob before writing it. Deduplication
  also requires referenced bytes.
- A fixed delay of 8 s before sealing an unreachable log was too short: a healthy writer with the default interval needs
  up to 10 s to answer a round. Each log now registers its own delay.
- The sweep listed the objects of a backlog again, and could lengthen it without bound. It now waits for the backlog.

## Checks

Twelve single-line mutants each fail a test in `tests/gc`. They ignore a brief reference, condemn a young generation,
condemn in an incomplete round, keep the holds of a sealed log, retire a log that a binding lists, deduplicate against a
held blob, commit over another parent, cut before the announcement, sweep the objects of a running round, ignore the
registered delay, count an outage as silence, and trust the zero of an old candidate list.

Real processes, one run each, with one-second rounds:

- 32 nodes for 60 s under every fault, with 17 kills, 17 pauses, no retention and two loops of `deed gc run`: no
  violation, no problem from `fsck --verify-data`, over 12,000 deletions and 4 contested markers. Only 16 rounds
  committed; every round waits for each paused or killed node.
- 8 nodes for 10 minutes at 600 parts/s, with a part lifetime of 30 s and a retention of 10 s, sampled every 20 s from
  150 s on: 480 rounds of 0.85 to 1.34 s, a backlog of 2,816 to 3,274 objects, and 0.070 requests per part. The mean stored
  bytes were 1.24 times the live bytes plus 10 s of deletions. Node memory was not flat: the largest node grew from 401 to
  583 MiB, and the smallest from 138 to 415 MiB. Only one node ran the collector, so the cause lies elsewhere. Receipts,
  which are kept for 15 minutes, are the likely one; that was not verified.

## Replacing a failed actor

With a fault every 11 s, few rounds ran. A standby actor read the claim about once a minute, and then had to see it unchanged for 67 s, which is longer than
many nodes lived. The pool clock also lost the time until that first read. Now the claim lasts 11 s while rounds have work, and the standbys
use the polls that their nodes make anyway. A ping of the actor was rejected, since both sides of a partition would keep taking the claim from each other.

| `deed-load-sim reclaim_churn --nodes 6 --rate-per-node 0.5 --gc-interval 30 --gc-retention 480 --warmup 10 --duration 1500` | Rounds of 50 | Deleted objects | The collector's PUT/s |
|---|---|---|---|
| Before, seed 1 | 16 | 3,954 | 0.13 |
| After, seeds 1 and 2 | 27 and 34 | About 8,100 and 8,200 | 0.40 and 0.45 |

Half of these nodes are faulty at any time. The two builds also differ in other ways.
